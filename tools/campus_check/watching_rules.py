"""What students see: no gap through a fault that has a spare or through an upgrade, and a quick return from others."""

from itertools import pairwise
from math import inf

from hearing import Hearing
from hosts import ROLES
from record import Entry, Record

CARRIERS = ROLES["relay"] + ROLES["agent"] + ROLES["ingest"]
GAP_S = 0.5
JOIN_S = 2.5 + 3 * 0.14 + 0.12  # J on the worst of the links
RETURN_S = JOIN_S + 1.5
RETRY_S = 4
BRIEF_S = 1.3


def severe(faults: list[Entry]) -> list[Entry]:
    return [each for each in faults if each["how"] not in ("pause", "cut") or each["at"] - each["sent"] > BRIEF_S]


def check_gaps(hearing: Hearing, record: Record, promise: str, who: str, times: list[float]) -> None:
    finish = record.all("finish")[0]["at"]
    for start, end in pairwise([*(at for at in times if at < finish), finish]):
        faults = record.faults(CARRIERS, start - GAP_S, end) if end - start > GAP_S else []
        what = f"{who} stands for {end - start:.2f} s"
        if len(faults) <= 1:
            hearing.expect(f"{promise}.masked", end - start <= GAP_S, start, what)
        elif len(severe(faults)) <= 1:
            blocked = sum(each["at"] - each["sent"] for each in faults if not severe([each]))
            hearing.expect(f"{promise}.masked", end - start - blocked <= GAP_S, start, what)
        else:
            hearing.expect(f"{promise}.returns", end <= max(each["at"] for each in faults) + RETURN_S + RETRY_S, start,
                           what)


def check_viewers(hearing: Hearing, record: Record) -> None:
    for viewer in record.all("viewer"):
        who = f"{viewer['who']} of {viewer['stream']}"
        asked, shown, refused, told = ([at for at, *_ in viewer[name]]
                                       for name in ("asked", "displayed", "refused", "told_ended"))
        [end] = record.all("end", lecture=viewer["lecture"])
        if not asked or asked[0] > end["sent"] - JOIN_S:
            continue
        check_gaps(hearing, record, "viewers", who, shown)
        answered = min(shown[:1] + refused, default=inf)
        due = [each["at"] + RETURN_S for each in record.faults(CARRIERS, asked[0], asked[0] + JOIN_S)]
        hearing.expect("viewers.join", answered <= max([asked[0] + JOIN_S, *due]), asked[0],
                       f"{who} waits {answered - asked[0]:.2f} s")
        for at in refused:
            faults = record.faults(ROLES["relay"] + ROLES["agent"], at - RETURN_S - RETRY_S, at)
            hearing.expect("viewers.refused", len(severe(faults)) > 1, at, who)
        hearing.expect("viewers.told_the_end", end["sent"] <= min(told, default=inf) <= end["at"] + JOIN_S,
                       min(told, default=end["at"]), who)


def check_pages(hearing: Hearing, record: Record) -> None:
    finish = record.all("finish")[0]["at"]
    looks = record.all("page", who="ada")
    ticks = [tick for look in looks for tick in look["ticks"] if tick[0] > record.start]
    hearing.expect("page.plays", bool(ticks), finish, "no picture")
    check_gaps(hearing, record, "page", "the presenter's clock", [at for at, _ in ticks])
    # Chromium's own encoder leaves a square of the clock stale for one picture now and then, so it takes two.
    drawn = [at - age_ms / 1000 for at, age_ms in ticks]
    for (at, _), before, *after in zip(ticks, drawn, drawn[1:], drawn[2:]):
        hearing.expect("page.forward", max(after) > before - 0.001, at,
                       f"the presenter's clock goes back {before - max(after):.2f} s")
    hearing.expect("page.told_the_end", looks[-1]["states"][-1] == "ended", finish, looks[-1]["states"])
    for look in looks:
        hearing.expect("page.no_reload", look["loaded"] == looks[0]["loaded"], look["at"], look["states"])
        hearing.expect_of("page.no_error", not look["errors"] and not look["checksum_failures"], look)
    for look in record.all("presenter"):
        if look["at"] < finish and len(record.faults(CARRIERS, look["at"] - RETURN_S - RETRY_S, look["at"])) <= 1:
            hearing.expect("page.presenter_live", look["state"] == "live", look["at"], look)


def check_captions(hearing: Hearing, record: Record) -> None:
    shown = [text for look in record.all("page", who="ada") for text in look["captions"]]
    posts = record.all("caption", status=202, lecture=record.all("start")[0]["lectures"][0])
    [transcript] = record.all("transcript")
    for post in posts:
        times = shown.count(post["body"])
        hearing.expect("captions.once", times == 1, post["at"], f"{post['body']} is shown {times} times")
        hearing.expect("captions.transcript", transcript["lines"].count(post["body"]) == 1, post["at"], post["body"])
    for earlier, later in pairwise(each for each in posts if each["body"] in shown):
        hearing.expect("captions.in_order", shown.index(earlier["body"]) < shown.index(later["body"]), later["at"],
                       later["body"])


def check(hearing: Hearing, record: Record) -> None:
    check_viewers(hearing, record)
    check_pages(hearing, record)
    check_captions(hearing, record)
