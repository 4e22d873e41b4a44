#!/usr/bin/env python3
"""Records one real lecture on two recorders, or uses such a recording, and prints what it costs.

usage: INPUT=lecture.ts KEEP=folder library.py Library.test_record
       KEEP=folder [COPIES=40] [TIMES=10] library.py Library.test_refill
       KEEP=folder VIEWERS=2000 [CACHE=1] library.py Library.test_replay

bench/av1/make_lecture.py makes an input. Replay needs the target replay_viewers, whose CPU is not counted.
The recorder then has three cores, and the load the others, if there are two more.
HOLDFAST names the program of another release.
"""

import json
import os
import shutil
import sys
import time
import unittest
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/operations"))
from archive_file import HEAD, checksum  # noqa: E402
from replay_cache_test import WithTls  # noqa: E402
from rig import HOLDFAST, SOURCE, until  # noqa: E402

KEEP = Path(os.environ["KEEP"])
SPAN_S = 30
LOADS = 4
VIEWERS_PROGRAM = SOURCE / "build/replay_viewers"


def cpu_of(pid: int) -> float:
    """With that of its children, dead or alive."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    children = " ".join(path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children")).split()
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK") + sum(cpu_of(int(each)) for each in children)


def read_by(pid: int) -> int:
    return int(Path(f"/proc/{pid}/io").read_text().split()[1])


def size_of(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())


def write_again(folder: Path, times: int) -> tuple[int, int]:
    """The kept archive as another lecture's, so many times in a row. Gives its digest and its size."""
    lecture, data, identities = int(folder.name, 16), bytearray(), set()
    for path in KEEP.glob("*.hfa"):
        old, at = path.read_bytes(), 20
        while at + HEAD.size <= len(old):
            _, kind, size, epoch, captured, date, _, _ = HEAD.unpack_from(old, at)
            body = old[at + HEAD.size:at + HEAD.size + size]
            at += HEAD.size + size
            for turn in range(times):
                own = (epoch + turn) % 2**32
                head = HEAD.pack(0xff, kind, size, own, captured, date + turn * 10**9, checksum(body, lecture), 0)[:-4]
                data += head + (checksum(head, lecture) % 2**32).to_bytes(4, "little") + body
                identities.add(checksum(body, ((own << 32) + captured) % 2**64))
    (folder / "1.hfa").write_bytes(b"HFARCH\r\n\1\0\0\0" + lecture.to_bytes(8, "little") + data)
    return sum(identities) % 2**64, len(data)


class Library(WithTls):  # type: ignore[misc]
    def shelve(self, count: int, times: int) -> None:
        [note] = json.loads((KEEP / "recording.json").read_text())
        copy = KEEP / f"copy-{note['copy']}"
        start, _, segments = (copy / "index.m3u8").read_text().removesuffix("#EXT-X-ENDLIST\n").partition("#EXTINF")
        names = sorted(path.name for path in copy.glob("*.m4s"))
        for number in range(count):
            folder = self.archive(1, f"{int(note['lecture'], 16) + number:016x}")
            own = shutil.copytree(copy, folder / copy.name, ignore=shutil.ignore_patterns("checksum"))
            playlist = start + "#EXTINF" + segments
            for turn in range(1, times):
                for name in names:
                    os.link(own / name, own / f"{turn}-{name}")
                playlist += ("#EXTINF" + segments).replace(",\n", f",\n{turn}-")
            (own / "index.m3u8").write_text(playlist + "#EXT-X-ENDLIST\n")
            digest, size = write_again(folder, times)
            (folder / "ended").touch()
            (folder / "recording.json").write_text(json.dumps(
                [note | {"lecture": folder.name, "digest": digest, "bytes": size, "age": 86400}]))

    def test_record(self) -> None:
        for number in (1, 2):
            self.serve_recorder(number)
        self.until_hosts(9)
        lecture = self.record_input(os.environ["INPUT"])
        until("its start", lambda: (self.archive(1, lecture) / "1.hfa").exists())
        before = [cpu_of(each.pid) for each in self.recorders.values()]
        began = time.monotonic()
        time.sleep(90)
        self.holdfast("lecture", "end", lecture)
        seconds = time.monotonic() - began
        for number in (1, 2):
            self.until_whole(number, lecture)
        cores = [(cpu_of(each.pid) - cpu) / seconds for each, cpu in zip(self.recorders.values(), before)]
        print(f"{HOLDFAST}: {cores[0]:.3f} + {cores[1]:.3f} = {sum(cores):.3f} cores, for {seconds:.0f} s")
        shutil.copytree(self.archive(1, lecture), KEEP, dirs_exist_ok=True)

    def test_refill(self) -> None:
        count = int(os.environ.get("COPIES", 40))
        self.shelve(count, int(os.environ.get("TIMES", 10)))
        self.serve_recorder(1)
        self.serve_recorder(2)
        began = time.monotonic()
        while count > sum('"copy_state":1' in path.read_text() for path in self.folder.glob("disk-2/*/recording.json")):
            time.sleep(0.5)
        seconds, size = time.monotonic() - began, size_of(self.folder / "disk-2")
        coded = self.recorders[2].log.read_text().count("copy begun")
        print(f"{size / 1e6:.0f} MB in {seconds:.1f} s, or {size / 1e6 / seconds:.0f} MB/s; {coded} coded again;",
              "CPU seconds:", [cpu_of(each.pid) for each in self.recorders.values()])

    def test_replay(self) -> None:
        self.shelve(1, 1)
        self.record_input("test")  # so that the stream is known
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[-3:])
        self.serve_recorder(1, "--config", self.tls, "--egress-mbps", 100000)
        cache = self.serve_cache(workers=3) if "CACHE" in os.environ else None
        os.sched_setaffinity(0, cores[:-3] if len(cores) > 4 else cores)
        port, link = self.cache_port if cache else self.ports[1][1], self.link_for("ada")
        [lecture] = (each.name for each in self.folder.glob("disk-1/*") if (each / "ended").exists())
        url = until("the copy", lambda: self.found(port, f"{link}&lecture={lecture}").get("url"))
        files = sorted(self.archive(1, lecture).glob("copy-*/*.m4s"), key=lambda path: int(path.stem))
        segments, viewers = len(files) - 1, int(os.environ["VIEWERS"])
        pid = self.recorders[1].pid
        loads = [self.start(VIEWERS_PROGRAM, port, url, files[0].parent, segments, viewers // LOADS, SPAN_S)
                 for _ in range(LOADS)]
        for load in loads:
            self.assertEqual(load.stdout.readline(), "joined\n", load.log.read_text())
        cpu, read = cpu_of(pid), read_by(pid)
        time.sleep(SPAN_S - 1)
        cpu, read = cpu_of(pid) - cpu, read_by(pid) - read
        is_told = any("too slowly" in host["text"] for host in self.api("/status")["hosts"])
        sents, medians, slowests, *counts = zip(*(map(int, load.stdout.readline().split()) for load in loads))
        sent, median, slowest = sum(sents), max(medians), max(slowests)
        stalls, early_stalls, errors = map(sum, counts)
        wanted = viewers * sum(each.stat().st_size for each in files[:-1]) / segments / 2
        print(f"{viewers} viewers: {sent * 8e-9 / SPAN_S:.2f} Gbit/s of {wanted * 8e-9:.2f} wanted, on "
              f"{cpu / (SPAN_S - 1):.2f} of the recorder's cores; a segment took {median} ms, and {slowest} for the "
              f"slowest 1%; {stalls} stalls, and {early_stalls} while they joined; {errors} errors; the recorder read "
              f"{read / (SPAN_S - 1) * SPAN_S / sent:.1%} of all bytes; status {'tells of' if is_told else 'has no'} "
              "overload")


if __name__ == "__main__":
    unittest.main()
