#!/usr/bin/env python3
"""Many rooms change lectures in one second, as a server is killed. Checks all that each lecture got.

usage: [ROOMS=100] [FAULT=ingest|control|both|none] [LATE=0] [RELAYS=N] change.py

Each room sends 128x64 at 10 pictures a second, with sound, to both ingest hosts. Their key intervals are 1 to 10 s.
A student waits for each next lecture, which is live once that student has its first frame.
The first LATE rooms fall behind by up to 8 s around the hour. Their lectures must begin late, so they are not timed.
There is a relay for each 7 rooms, which gives it about 42 of their lectures, and never fewer than 3.
"""

import collections
import math
import multiprocessing
import os
import random
import statistics
import sys
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/operations"))
from classes import Door, attend_all  # noqa: E402
from rig import until  # noqa: E402
from room_rig import HIGH_HZ, LOW_HZ, SRT, RoomRig, SrtOutput, at, got_from, make_clip, send_clips  # noqa: E402

ROOMS = int(os.environ.get("ROOMS", 100))
FAULT = os.environ.get("FAULT", "both")
LATE = int(os.environ.get("LATE", 0))
BEFORE_S, AFTER_S = 70, 22 if LATE else 12
PROMISED_S = 4
ROOMS_OF_A_PROCESS = 8
SPAWN = multiprocessing.get_context("spawn")

Room = tuple[int, list[tuple[float, bytes]], list[str]]  # its number, clip and addresses


def busy_seconds() -> float:
    """Of the cores that it may use."""
    cores = {f"cpu{each}" for each in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(row[each]) for row in rows if row[0] in cores for each in (1, 3, 6, 7)) / os.sysconf("SC_CLK_TCK")


def lateness_of(room: int) -> Callable[[float], float]:
    """A queue that grows slowly, or a stall that is not made up for."""
    since, rate, most = random.uniform(-15, 0), random.choice((0.2, 0.5, 1, 100)), random.uniform(0.5, 8)
    return lambda made: min(max(made - since, 0) * rate, most) if room < LATE else 0


def send_rooms(hour: int, rooms: list[Room]) -> tuple[int, float]:
    """In a process of its own. Gives how many calls it made, and the most that it fell behind."""
    SRT.srt_startup()
    SRT.srt_setloglevel(0)
    sent = [(clip, [SrtOutput(url) for url in urls], lateness_of(number)) for number, clip, urls in rooms]
    behind = send_clips(hour, sent, threading.Event())
    return sum(each.calls for _, outputs, _ in sent for each in outputs), behind


def crossings(room: int, early: Any, late: Any) -> dict[str, list[str]]:
    """What each of a room's two lectures has of the other, or of another room."""
    return {"pictures": [f"{each:.1f} s in the early one" for each in early.pictures if each >= 0]
            + [f"{each:.1f} s in the late one" for each in late.pictures if each < 0]
            + [f"of room {each}" for each in (early.rooms | late.rooms) - {room}],
            "sounds": ["in the early one"] * (HIGH_HZ in early.tones) + ["in the late one"] * (LOW_HZ in late.tones)}


class Change(RoomRig):  # type: ignore[misc]
    AGENTS = 2 + ROOMS // 24
    RELAYS = int(os.environ.get("RELAYS", max(3, ROOMS // 7)))

    def door_of(self, lecture: str) -> Door:
        booking = until("its plan", lambda: "plan" in (told := self.api(f"/lectures/{lecture}")) and told)
        relay, ticket = random.choice(booking["plan"]["relays"]), self.api("/tickets", {"lecture": lecture})["ticket"]
        until("its door", lambda: self.door(ticket, relay) != "no_lecture")
        token = self.api(f"/lectures/{lecture}/keys", "")["caption_token"]
        return Door(self.place(relay), booking["stream"], ticket, token)

    def choose_hour(self) -> int:
        return int(time.time()) + BEFORE_S + 2

    def victims(self) -> dict[str, Any]:
        return {"ingest": self.ingests[1], "control": self.control}

    def kill_before(self, hour: int) -> float:
        """Gives when that was done, from the hour."""
        time.sleep(hour - 0.2 - time.time())
        for name, server in self.victims().items():
            if FAULT in (name, "both"):
                server.kill()
        return time.time() - hour

    def test_change(self) -> None:
        with ProcessPoolExecutor(len(os.sched_getaffinity(0)), SPAWN) as pool:
            making = [pool.submit(make_clip, room, BEFORE_S, AFTER_S, 1 + room % 10) for room in range(ROOMS)]
        names = [f"Hall {room}" for room in range(ROOMS)]
        callers = self.enterContext(ThreadPoolExecutor(16))
        rooms = [(room, making[room].result(), [keys[way][0] for way in ("presenter_urls", "backup_urls")])
                 for room, keys in enumerate(callers.map(self.add_room, names))]
        hour = self.choose_hour()
        count = math.ceil(ROOMS / ROOMS_OF_A_PROCESS)
        helpers = self.enterContext(ProcessPoolExecutor(2 * count, SPAWN))
        sending = [helpers.submit(send_rooms, hour, rooms[first::count]) for first in range(count)]
        turns = list(callers.map(self.book_turn, names, range(ROOMS), [hour] * ROOMS))
        doors = list(callers.map(lambda turn: [self.door_of(each) for each in turn], turns))
        attending = [helpers.submit(attend_all, hour, AFTER_S - 2, doors[first:first + ROOMS_OF_A_PROCESS])
                     for first in range(0, ROOMS, ROOMS_OF_A_PROCESS)]
        print(f"set up {hour - time.time():.0f} s before the hour, which is at {at(hour)}")
        killed_s, busy = self.kill_before(hour), busy_seconds()
        seen = [each for part in attending for each in part.result()]
        cores = (busy_seconds() - busy) / (AFTER_S - 2)
        calls, behind = zip(*(each.result() for each in sending))
        time.sleep(6)
        for agent in self.agents.values():
            self.kill_host(agent)
        time.sleep(2)  # for the recorder to write
        with ProcessPoolExecutor(len(os.sched_getaffinity(0)), SPAWN) as pool:
            reading = [[pool.submit(got_from, self.archive(1, each), self.folder / f"{each}.mp4", BEFORE_S)
                        for each in turn] for turn in turns]
        got = [[each.result() for each in turn] for turn in reading]
        answers = collections.Counter(answer for each in seen for answer in each.answers)
        crossed = {"pictures": 0, "sounds": 0, "captions": answers[202]}
        for room, turn in enumerate(got):
            for kind, found in crossings(room, *turn).items():
                crossed[kind] += len(found)
                if found:
                    print(f"room {room}, lectures {turns[room]}, {kind}: {', '.join(found[:20])}")
        empty = sum(not each.pictures or not each.tones for turn in got for each in turn)
        ends = [max(early.pictures, default=-BEFORE_S) for early, _ in got[LATE:]]
        times = sorted(each.live_s for each in seen[LATE:])
        print(f"\n{ROOMS} rooms, {LATE} late, {self.RELAYS} relays, fault {FAULT}, "
              f"{cores:.1f} of {len(os.sched_getaffinity(0))} cores, "
              f"{sum(calls)} calls from senders at most {max(behind):.2f} s behind\n"
              f"crossed: {crossed}, among {sum(len(each.pictures) for turn in got for each in turn)} pictures; "
              f"{empty} lectures with no picture or sound\n"
              f"{sum(each.was_seated for each in seen)} students had seats; captions were answered {dict(answers)}\n"
              f"the kills came at {killed_s:.1f} s, and the last caption that should be too soon at "
              f"{max(each.too_soon_s for each in seen):.1f} s\n"
              f"the early ones ended at {min(ends):.1f} to {max(ends):.1f} s\n"
              f"live after {times[0]:.2f} s at the least, {statistics.median(times):.2f} at the median, "
              f"{times[len(times) * 9 // 10]:.2f} for 90%, and {times[-1]:.2f} s at the most")
        self.assertEqual((sum(crossed.values()), empty), (0, 0))
        self.assertLessEqual(set(answers), {401, 409})  # the first once control has ended the lecture
        self.assertLess(times[-1], PROMISED_S)


if __name__ == "__main__":
    unittest.main(defaultTest="Change.test_change")
