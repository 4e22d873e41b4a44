#!/usr/bin/python3
"""What a student sees of a dense lecture that is lent nothing. It makes fresh clips, codes them at the guaranteed
rate with av1_floor_bench, and exits with 1 if a figure misses its target.

Build the whole project, and run `tools/install.sh test bench`, first. Tesseract reads the words.
"""

import argparse
import csv
import difflib
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean

HERE = Path(__file__).resolve().parent
FPS = 30
# The first slide is at rest by then.
TURN, READABLE, SHARP = 150, 9, 54
# The page of `reading` comes at capture 255, and scrolls from 285 to 303.
READING = [f"slide:{TURN}", "dense_slide:105", "reading:105"]
SCROLLING = list(range(287, 306, 3))
CLIPS = {"page": ["--only", *READING], "camera": ["--camera", "--only", *READING],
         "film": ["--only", f"slide:{TURN}", "full_film:180", "slide:30"],
         "hard": ["--only", "slide:15", "hard_scroll:90", "noise:45", "typing:30", "film:60"]}
Frames = list[dict[str, float]]


def words(picture: bytes) -> list[bytes]:
    return subprocess.run(["tesseract", "-", "-", "--psm", "6"], input=picture, check=True, capture_output=True,
                          env=os.environ | {"OMP_THREAD_LIMIT": "1"}).stdout.split()


def share_read(folder: Path, capture: int) -> float:
    """Of the words that it reads in the lossless picture, in percent."""
    true = words(subprocess.run(["ffmpeg", "-v", "error", "-i", folder / "clip.mkv", "-vf",
                                 f"select=eq(n\\,{capture}),extractplanes=y", "-frames:v", "1", "-c:v", "pgm",
                                 "-f", "image2pipe", "-"], check=True, capture_output=True).stdout)
    seen = words((folder / f"{capture}.pgm").read_bytes())
    same = difflib.SequenceMatcher(None, true, seen, autojunk=False).get_matching_blocks()
    return 100 * sum(block.size for block in same) / len(true)


def code(folder: Path, options: argparse.Namespace) -> Frames:
    folder.mkdir(parents=True, exist_ok=True)
    if not (folder / "clip.scenes").exists():
        subprocess.run([HERE / "make_lecture.py", folder / "clip", "--seed", str(options.seed), "--seconds", "12",
                        *CLIPS[folder.name]], check=True)
    saved = [TURN, TURN + READABLE, TURN + SHARP, *SCROLLING]
    table = subprocess.run([HERE.parents[1] / "build/av1_floor_bench", "clip.ts", "clip.mkv", str(options.mbps),
                            *map(str, saved)], cwd=folder, check=True, stdout=subprocess.PIPE, text=True).stdout
    (folder / "frames.txt").write_text(table)
    return [{name: float(value) for name, value in row.items()}
            for row in csv.DictReader(table.splitlines(), delimiter=" ")]


def worst_second(frames: Frames) -> int:
    return min(sum(frame["bytes"] > 0 for frame in frames[at:at + FPS]) for at in range(len(frames) - FPS + 1))


def seconds_to(frames: Frames, decibels: float) -> float:
    return next((at / FPS for at, frame in enumerate(frames) if frame["decibels"] >= decibels), float("inf"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="keeps the clips, each frame's figures and some pictures")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--mbps", type=float, default=0.85)
    options = parser.parse_args()
    top = options.folder.resolve() / str(options.seed)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        clips = dict(zip(CLIPS, pool.map(lambda name: code(top / name, options), CLIPS)))
        reading = {name: pool.map(share_read, [top / name] * 8, [TURN + READABLE, *SCROLLING])
                   for name in ("page", "camera")}
        (page, *scroll), (camera_page, *camera_scroll) = reading["page"], reading["camera"]
    film = clips["film"][TURN:TURN + 180]
    frames = [frame for clip in clips.values() for frame in clip[1:]]
    inf = float("inf")
    # Each has the least and the most that it may be.
    figures = [("a dense page: words at 0.3 s, %", page, 98, inf),
               ("  45 dB after, s", seconds_to(clips["page"][TURN:255], 45), 0, SHARP / FPS),
               ("  the same beside a camera: words", camera_page, 0, inf),
               ("  45 dB after, s", seconds_to(clips["camera"][TURN:255], 45), 0, SHARP / FPS),
               ("a scroll: words, %", mean(scroll), 85, inf),
               ("  in its worst picture", min(scroll), 0, inf),
               ("  beside a camera", mean(camera_scroll), 0, inf),
               ("full-screen film: dB", mean(frame["decibels"] for frame in film), 40, inf),
               ("frames in any clip's worst second", min(map(worst_second, clips.values())), 29, inf),
               ("frames over their room", sum(frame["bytes"] > frame["room"] for frame in frames), 0, 0),
               ("the largest join key, kB", max(frame["join_bytes"] for frame in frames) / 1000, 0, inf),
               *((f"CPU ms a frame: {name}", mean(frame["cpu_ms"] for frame in clip[1:]), 0, inf)
                 for name, clip in clips.items())]
    for name, value, least, most in figures:
        print(f"{name:40}{value:8.1f}{'' if least <= value <= most else '   MISS'}")
    sys.exit(any(not least <= value <= most for _, value, least, most in figures))


if __name__ == "__main__":
    main()
