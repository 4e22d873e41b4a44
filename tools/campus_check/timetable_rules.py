"""A confirmed change of the timetable holds at both control hosts, and no hour is given twice."""

from collections import defaultdict

from hearing import Hearing
from hosts import DATABASE
from record import LOST_DISK, Entry, Record

RECONNECT_S = 5


def by_stream(entries: list[Entry]) -> dict[str, list[Entry]]:
    groups = defaultdict(list)
    for each in entries:
        groups[each["stream"]].append(each)
    return groups


def was_restored(record: Record, start: float, end: float) -> bool:
    return any(each["how"] in LOST_DISK for each in record.faults([DATABASE], start, end))


def booked(read: Entry) -> dict[str, list[Entry]]:
    return by_stream([each for each in read["answer"]["lectures"] if each["state"] != "removed"])


def possible_titles(record: Record, writes: list[Entry], read: Entry) -> set[str | None]:
    """None stands for no booking. A change that got no clear answer may take effect at any later time."""
    settled: set[str | None] = {None}
    unsettled = set()
    for write in writes:
        is_confirmed = write["status"] == 200 and write["at"] < read["sent"]
        if is_confirmed and not was_restored(record, write["sent"], read["at"]):
            settled = {write["title"]}
        elif write["status"] in (0, 200, 503) and write["sent"] < read["at"]:
            unsettled.add(write["title"])
    return settled | unsettled


def check_reads(hearing: Hearing, record: Record) -> None:
    writes = by_stream(record.all("write"))
    for read in record.all("read", status=200) + record.all("timetable", status=200):
        found = booked(read)
        for stream in [read["stream"]] if "stream" in read else writes:
            titles = [each.get("title") for each in found[stream]] or [None]
            is_right = len(titles) == 1 and titles[0] in possible_titles(record, writes[stream], read)
            hearing.expect("timetable.kept", is_right, read["at"], f"{read['host']} has {titles} for {stream}")
    for stream, each in writes.items():
        ids = {write["answer"]["lecture"] for write in each if write["status"] == 200 and write["title"]}
        hearing.expect("timetable.same_id", len(ids) <= 1, each[-1]["at"], stream)


def check_races(hearing: Hearing, record: Record) -> None:
    finals = [booked(each) for each in record.all("timetable", status=200)]
    for stream, pair in by_stream(record.all("race")).items():
        winners = [sum(each["status"] == 200 for each in pair), *(len(final[stream]) for final in finals)]
        hearing.expect("timetable.one_at_a_time", max(winners) <= 1, pair[0]["at"], stream)


def check(hearing: Hearing, record: Record) -> None:
    check_reads(hearing, record)
    check_races(hearing, record)
    for each in record.all("read") + record.all("write") + record.all("timetable"):
        restarts = record.faults([each["host"]], each["sent"], each["at"], "upgrade")
        if not restarts and not record.faults([each["host"], DATABASE], each["sent"] - RECONNECT_S, each["at"]):
            hearing.expect_of("timetable.answers", each["status"] == 200, each)
    for final in record.all("timetable", status=200):
        states = {each["lecture"]: each["state"] for each in final["answer"]["lectures"]}
        for lecture in record.all("start")[0]["lectures"]:
            hearing.expect("timetable.open_lectures", lecture in states, final["at"], lecture)
        for end in record.all("end", status=200):
            hearing.expect_of("timetable.stays_ended", states.get(end["lecture"], "ended") == "ended", end)
    for each in record.all("status") + record.all("upgrade"):
        hearing.expect_of(f"operator.{each['what']}", each["code"] == 0, each)
    for each in record.all("pulse"):
        hearing.expect_of("operator.no_crash", each["code"] is None, each)
