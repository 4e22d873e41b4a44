"""What two finds share: a deletion in a pause that only recorder 1 hears of, whose clock may be wrong."""
import os
import subprocess
import time

from kit import upkeep as kit

RED, BLUE = (f"lavfi:color={colour}:s=320x180" for colour in ("red", "blue"))


def start_first(campus, ahead):
    right = dict(campus.environment)
    if ahead:
        campus.later(0)
        campus.environment["FAKETIME"] = f"{ahead:+}"
    campus.recorder(1)
    campus.environment = right
    campus.until_up("recorder-1")


def delete_in_a_pause(campus, ahead):
    campus.open()
    start_first(campus, ahead)
    campus.start_recorders((2,))
    lecture = campus.book("physics", "--record", "--input", RED)
    campus.grow(2, lecture, 8)
    campus.book("physics", "--no-record")
    kit.until("the pause", lambda: "paused" in campus.row(lecture))
    time.sleep(3)
    kit.stop(campus.recorders[2])
    told = campus.run("recording", "delete", lecture)[1]
    assert "Deleted on recorder-1." in told and not kit.frames_in(campus.disk(1) / lecture), told
    return lecture, campus.ticket("--stream", "physics")


def offset(usual):
    return 0 if kit.CONTROL else int(os.environ.get("AHEAD", usual))


def colours(campus, *folders):
    file = campus.folder / f"{time.monotonic_ns()}.mp4"
    code, _ = campus.run("export", *folders, "-o", file, config=False)
    if not file.exists():
        return code, ""
    pixels = subprocess.check_output(["ffmpeg", "-v", "error", "-nostdin", "-i", file, "-vf", "fps=1,scale=1:1",
                                      "-f", "rawvideo", "-pix_fmt", "rgb24", "-"])
    return code, "".join("B" if blue > 128 else "R" for blue in pixels[2::3])
