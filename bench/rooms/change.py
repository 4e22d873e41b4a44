#!/usr/bin/env python3
"""Many rooms change lectures in one second, as a server is killed. Checks all that each lecture got.

usage: [ROOMS=100] [FAULT=ingest|control|both|none] change.py

Each room sends 128x64 at 10 pictures a second, with sound, to both ingest hosts. Their key intervals are 1 to 10 s.
A student waits for each next lecture, which is live once that student has its first frame.
"""

import os
import statistics
import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/operations"))
from room_rig import HIGH_HZ, LOW_HZ, RoomRig, SrtOutput, make_clip  # noqa: E402

ROOMS = int(os.environ.get("ROOMS", 100))
FAULT = os.environ.get("FAULT", "both")
BEFORE_S, AFTER_S = 70, 12
PROMISED_S = 4


def busy_seconds() -> float:
    """Of the cores that it may use."""
    cores = {f"cpu{each}" for each in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(row[each]) for row in rows if row[0] in cores for each in (1, 3, 6, 7)) / os.sysconf("SC_CLK_TCK")


class Change(RoomRig):  # type: ignore[misc]
    AGENTS = 2 + ROOMS // 24

    def test_change(self) -> None:
        with ThreadPoolExecutor() as pool:
            making = [pool.submit(make_clip, room, BEFORE_S, AFTER_S, 1 + room % 10) for room in range(ROOMS)]
        clips = [each.result() for each in making]
        names = [f"Hall {room}" for room in range(ROOMS)]
        callers = self.enterContext(ThreadPoolExecutor(16))
        keys = list(callers.map(self.add_room, names))
        outputs = [[SrtOutput(each[way][0]) for way in ("presenter_urls", "backup_urls")] for each in keys]
        hour = int(time.time()) + BEFORE_S + 2
        self.send(hour, [(clip, own, lambda _: 0) for clip, own in zip(clips, outputs)])
        turns = list(callers.map(self.book_turn, names, range(ROOMS), [hour] * ROOMS))
        tokens = [[self.api(f"/lectures/{each}/keys", "")["caption_token"] for each in turn] for turn in turns]
        students = [self.seat(late, room) for room, (_, late) in enumerate(turns)]
        print(f"set up {hour - time.time():.0f} s before the hour")
        time.sleep(hour - 3 - time.time())
        crossed = sum(self.caption(late, "Of the early class.") == 202 for _, late in tokens)
        time.sleep(max(hour - 0.2 - time.time(), 0))
        for name, server in (("ingest", self.ingests[1]), ("control", self.control)):
            if FAULT in (name, "both"):
                server.kill()

        live_s: dict[int, float] = {}
        busy = busy_seconds()
        while (now := time.time() - hour) < AFTER_S - 2:
            live_s |= {room: now for room, each in enumerate(students) if each.client.confirmed and room not in live_s}
            time.sleep(0.02)
        cores = (busy_seconds() - busy) / (AFTER_S - 2)
        crossed += sum(self.caption(early, "Of the late class.") == 202 for early, _ in tokens)
        time.sleep(8)

        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            got = list(pool.map(lambda turn: [self.got(each, BEFORE_S) for each in turn], turns))
        empty = sum(not each.pictures or not each.tones for turn in got for each in turn)
        for room, (early, late) in enumerate(got):
            crossed += sum(each >= 0 for each in early.pictures) + sum(each < 0 for each in late.pictures)
            crossed += len((early.rooms | late.rooms) - {room}) + (HIGH_HZ in early.tones) + (LOW_HZ in late.tones)
        times = sorted(live_s.get(room, float("inf")) for room in range(ROOMS))
        calls = sum(each.calls for own in outputs for each in own)
        print(f"\n{ROOMS} rooms, fault {FAULT}, {cores:.1f} of {len(os.sched_getaffinity(0))} cores, {calls} calls: "
              f"{crossed} crossed among {sum(len(each.pictures) for turn in got for each in turn)} pictures, "
              f"{empty} lectures with no picture or sound; the early ones ended at "
              f"{min(max(early.pictures, default=-BEFORE_S) for early, _ in got):.1f} s at the soonest; "
              f"live after {times[0]:.2f} s at the least, {statistics.median(times):.2f} at the median, "
              f"{times[len(times) * 9 // 10]:.2f} for 90%, and {times[-1]:.2f} s at the most")
        self.assertEqual((crossed, empty), (0, 0))
        self.assertLess(times[-1], PROMISED_S)


if __name__ == "__main__":
    unittest.main(defaultTest="Change.test_change")
