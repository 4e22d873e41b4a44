"""Clients of the timetable. They ask either control host, and repeat no change that got no answer."""

import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from campus import Campus, iso
from doors import Tickets
from record import Entry

HOUR = 3600


def booking(stream: str, start: float, length_s: float = HOUR, **more: object) -> Entry:
    return {"stream": stream, "from": iso(start), "until": iso(start + length_s), "class_size": 5} | more


def keep_a_booking(campus: Campus, random: Random, desk: int) -> None:
    """Books a later lecture, retitles it and perhaps removes it, and reads it back after each step."""
    controls = campus.controls
    for number in campus.rounds(0.1):
        stream, start = f"desk{desk}-{number}", time.time() + (24 + 8 * number + 2 * desk) * HOUR
        lecture = None
        for title in ("first", "second", "third", *random.choice([(), (None,)])):
            if title:
                done = campus.ask("write", random.choice(controls), "/lectures", booking(stream, start, title=title),
                                  stream=stream, title=title)
                lecture = done["answer"].get("lecture", lecture)
            elif lecture:
                campus.ask("write", random.choice(controls), f"/lectures/{lecture}/remove", "", stream=stream,
                           title=None)
            campus.ask("read", random.choice(controls), f"/lectures?stream={stream}", stream=stream)


def race_for_an_hour(campus: Campus) -> None:
    """Asks both control hosts at once for times of one stream that overlap."""
    both = campus.controls[0], campus.controls[-1]
    with ThreadPoolExecutor() as pool:
        for number in campus.rounds(0.3):
            stream, start = f"race-{number}", time.time() + (30 + 8 * number) * HOUR
            for asked in [pool.submit(campus.ask, "race", host, "/lectures", booking(stream, start + 600 * place),
                                      stream=stream) for place, host in enumerate(both)]:
                asked.result()


def give_brief_lectures(campus: Campus, random: Random, tickets: Tickets) -> None:
    """Opens a recorded lecture, ends it early, and deletes the recording of every other one."""
    last, controls = None, campus.controls
    for number in campus.rounds(1):
        stream = f"brief-{number}"
        lecture = campus.ask("open", random.choice(controls), "/lectures",
                             booking(stream, time.time(), input="test", record="yes", max_mbps=1),
                             who=stream)["answer"].get("lecture")
        if not lecture:
            continue
        made = campus.ask("ticket", random.choice(controls), "/tickets", {"lecture": lecture})
        if made["status"] == 200:
            tickets.add(stream, lecture, made["answer"]["ticket"])
        campus.closing.wait(8)
        if last and number % 2:
            campus.command("delete", "recording", "delete", last, lecture=last)
        while campus.ask("end", random.choice(controls), f"/lectures/{lecture}/end", "", who=stream,
                         lecture=lecture)["status"] != 200 and not campus.closing.wait(1):
            pass
        last = lecture


def read_everything(campus: Campus) -> None:
    for host in campus.controls:
        assert "after" not in campus.ask("timetable", host, "/lectures")["answer"]
