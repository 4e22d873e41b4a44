"""No class sees, hears or records another, and a recording has what was on the record and nothing else."""

from bisect import bisect_left
from itertools import pairwise
from math import ceil, floor, inf

from hearing import Hearing
from hosts import NAMES, ROLES
from record import Entry, Record
from recording_rules import was_unrecorded
from timetable_rules import was_restored
from watching_rules import CARRIERS

Span = tuple[float, float]
TURN_S = 2.5 + 2 + 3.5  # a room's margin, its next key, and J
BEGINS_S = 2 + 3  # from an order to record until its first picture
NEAR_S = 1  # a copy has fewer pictures than the lecture
PICTURE_S, TONE_S = 0.07, 0.1
LONGEST_HOLE = 25  # packets of 20 ms


def made(entry: Entry) -> list[float]:
    return [each[-1] for each in entry["pictures"]]


def check_own(hearing: Hearing, course: Entry, got: Entry, rule: str) -> None:
    for sense, marks in (("picture", got["pictures"]), ("sound", got["tones"])):
        for *_, room, at in marks:
            is_own = room == course["room"] and course["from"] <= at < course["until"]
            hearing.expect(f"{rule}_{sense}", is_own, at, is_own or
                           f"{course['stream']} has room {room} of {at - course['from']:+.2f} s at {got['host']}")
    for earlier, later in pairwise(made(got)):
        hearing.expect("takeover.forward", later >= earlier, earlier, later >= earlier or
                       f"{got['what']} of {course['stream']} at {got['host']} goes back {earlier - later:.2f} s")


def check_unserved(hearing: Hearing, rule: str, play: Entry, span: Span, seconds: set[int]) -> None:
    pictures = [at for at in made(play) if span[0] <= at <= span[1]]
    tones = seconds & {at for *_, at in play["tones"]}
    hearing.expect(rule, not pictures and not tones, span[0],
                   f"{play['host']} serves {len(pictures)} pictures and {len(tones)} s of sound of {play['lecture']}, "
                   f"{play['sent'] - span[0]:.1f} s later")


def spans_after(orders: list[Entry], word: str) -> list[Span]:
    """From each confirmed order with that word until the next order was sent."""
    return [(order["at"], later["sent"]) for order, later in pairwise([*orders, {"sent": inf}])
            if order["word"] == word and order["status"] == 200]


def cut_span(cut: Entry, margin_s: float) -> Span:
    """When the pictures were made that the instructor's player had in the span, with a margin around it."""
    start, end = cut["span"]["from"] - margin_s, cut["span"]["until"] + margin_s
    before = max((at for shown, _, at in cut["pictures"] if shown < start), default=0)
    inside = [at for shown, _, at in cut["pictures"] if start <= shown <= end and at > before]
    return min(inside, default=inf), max(inside, default=-inf)


def cut_seconds(cut: Entry) -> set[int]:
    """Those whose whole tone the instructor's player had in the span. A sender's sound may lag its picture."""
    start, end = cut["span"]["from"] - TONE_S + PICTURE_S, cut["span"]["until"] - PICTURE_S
    heard = [second for at, _, second in cut["tones"] if start <= at <= end]
    return set(range(min(heard, default=0) + 1, max(heard, default=0)))


def binds(order: Entry, play: Entry) -> bool:
    """A recorder that has not confirmed an order follows when it is back."""
    confirmed = order["answer"].get("confirmed", [])
    return bool(order["at"] < play["sent"] and (order["status"] == 200 or play["host"] in confirmed or
                                                (confirmed and play["what"] == "last play")))


def check_left_out(hearing: Hearing, record: Record, lecture: str, play: Entry) -> None:
    resumed = [each["sent"] for each in record.all("switch", lecture=lecture, word="record")]
    for off in record.all("off", lecture=lecture):
        end = min(at for at in [*resumed, off["at"] + 100] if at > off["at"])
        check_unserved(hearing, "record.off", play, (off["at"], end), set(range(ceil(off["at"]), floor(end))))
    for cut in record.all("cut", lecture=lecture):
        first, last = cut_span(cut, -PICTURE_S)
        # The last picture is still on the screen when the cut ends.
        if binds(cut, play) and first < last:
            check_unserved(hearing, "record.cut", play, (first, last - 0.005), cut_seconds(cut))
    for order, later in pairwise([*record.all("hiding", lecture=lecture), {"sent": inf}]):
        if order["word"] == "hide" and binds(order, play) and play["at"] < later["sent"]:
            hearing.expect_of("record.hidden", not play["listed"], play)


def check_kept(hearing: Hearing, record: Record, course: Entry, play: Entry) -> None:
    lecture = course["lecture"]
    if any(order["status"] not in (200, 202) for order in record.all("hiding", lecture=lecture)[-1:]):
        return
    booked = {"word": "record", "status": 200, "at": course["from"] - BEGINS_S}
    on = spans_after([booked, *record.all("switch", lecture=lecture)], "record")
    cuts = [cut_span(cut, NEAR_S) for cut in record.all("cut", lecture=lecture) if cut["status"] not in (400, 409)]
    kept = [*sorted(made(play)), inf]
    for at in {round(at) for visit in record.all("visit", lecture=lecture) for at in made(visit)}:
        if (any(start + BEGINS_S + NEAR_S < at < end - NEAR_S for start, end in on) and not was_unrecorded(record, at)
                and not any(start - NEAR_S <= at <= end + NEAR_S for start, end in cuts)):
            hearing.expect("record.on", kept[bisect_left(kept, at - NEAR_S)] <= at + NEAR_S, at,
                           f"{play['host']} lacks second {at - course['from']} of {course['stream']}")


def check_course(hearing: Hearing, record: Record, course: Entry) -> None:
    lecture = course["lecture"]
    visits = record.all("visit", lecture=lecture)
    for visit in visits:
        check_own(hearing, course, visit, "rooms.own")
    for play in record.all("played", lecture=lecture) + record.all("last play", lecture=lecture):
        check_own(hearing, course, play, "rooms.recorded")
        hearing.expect_of("rooms.own_recording", set(play["listed"]) <= {lecture}, play)
        check_left_out(hearing, record, lecture, play)
    for play in record.all("last play", lecture=lecture):
        check_kept(hearing, record, course, play)
    for clash in record.all("clash", lecture=lecture):
        if clash["at"] < course["until"] and not was_restored(record, course["at"] - 10, clash["at"]):
            hearing.expect_of("rooms.one_at_a_time", clash["status"] != 200, clash)
    due = course["from"] + TURN_S
    if due < record.all("status")[-1]["sent"] and not record.faults(NAMES, course["at"], due):
        first = min((at for visit in visits for at in made(visit)), default=inf)
        hearing.expect("rooms.turn", first <= due, due, f"{course['stream']} begins at {first - course['from']:.1f} s")


def check_sound_of_takeovers(hearing: Hearing, record: Record) -> None:
    for fault in record.faults(ROLES["agent"], record.start, inf):
        start, end = fault["sent"] - 1, fault["at"] + 2
        if record.all("viewer") and len(record.faults(CARRIERS, start - 2, end)) == 1:
            heard = sorted({number for viewer in record.all("viewer", stream="hall")
                            for at, _, number in viewer["played"] if start <= at <= end})
            hole = max((later - earlier - 1 for earlier, later in pairwise(heard)), default=inf)
            hearing.expect("takeover.sound", hole <= LONGEST_HOLE, start, f"nobody hears {hole} packets in a row")


def check(hearing: Hearing, record: Record) -> None:
    for course in record.all("course"):
        check_course(hearing, record, course)
    check_sound_of_takeovers(hearing, record)
    for each in record.all("trespass"):
        hearing.expect_of("instructor.own_course", each["status"] in (0, 401, 403) or each["status"] >= 500, each)
    for what in ("switch", "cut", "hiding", "poll", "moderation"):
        for each in record.all(what):
            hearing.expect_of("instructor.let_in", each["status"] not in (401, 403), each)
    for each in record.all("status in a fault"):
        if each["at"] < each["down_until"]:
            hearing.expect_of("limits.not_green", each["code"] != 0, each)
