#!/usr/bin/env python3
"""Both recorders die in mid-lecture. One is started again next day, and the other's disk is read where it lies.

Each folder alone makes `export` warn, and advise naming the other too. CONTROL=1 lets recorder 1 live.
FAULT=backup has one recorder, whose only archive file loses its second half, and a backup made in mid-lecture.
"""
import os
import shutil
import signal
import subprocess
import time

from kit import upkeep as kit


def play(campus):
    campus.open()
    is_backup = kit.FAULT == "backup"
    campus.start_recorders((1,) if is_backup else (1, 2))
    lecture = campus.book("physics", "--record", "--input", kit.PICTURE)
    folders = [campus.disk(number) / lecture for number in (1, 2)]
    kit.until("its start", lambda: kit.frames_in(folders[0]))
    began = time.monotonic()
    time.sleep(8)
    if is_backup:
        shutil.copytree(folders[0], folders[1], ignore=shutil.ignore_patterns("copy-*"))
    else:
        for number in (2,) if kit.CONTROL else (1, 2):
            kit.stop(campus.recorders[number], signal.SIGKILL)
    time.sleep(20)
    given = time.monotonic() - began
    campus.do("lecture", "end", lecture)
    if not is_backup and not kit.CONTROL:
        time.sleep(45)  # relays keep the end for 30 s
        campus.start_recorders((1,))
    kit.until("its end", (folders[0] / "ended").exists)
    time.sleep(3)
    if is_backup and not kit.CONTROL:
        os.truncate(folders[0] / "1.hfa", (folders[0] / "1.hfa").stat().st_size // 2)
    row, results = campus.row(lecture), []
    for place, named in enumerate((folders[:1], folders[1:], folders)):
        file = campus.folder / f"{place}.mp4"
        code, text = campus.run("export", *named, "-o", file, config=False)
        length = subprocess.check_output(["ffprobe", "-v", "error", "-show_entries", "format=duration", "-of",
                                          "csv=p=0", file], text=True)
        results.append((code, round(float(length))))
        print([each.parent.name for each in named], results[-1], text)
    code, length = results[-1]
    return code == (0 if length > given - 4 else 3), (
        f"expected all {given:.0f} s or exit 3; (exit, seconds) are {results[0]} and {results[1]} for each folder, "
        f"and {results[2]} for both; the list has {row!r}")


kit.main(kit.Campus, play)
