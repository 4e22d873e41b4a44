"""The campus of ../podium/campus_kit.py, from the checkout of the program that is tested."""
import contextlib
import os
import sys
from pathlib import Path

sys.path.append(str(Path(sys.argv[1]).resolve().parents[1] / "tests/finds/podium"))
import campus_kit as kit  # noqa: E402,F401

RED, GREEN = (f"lavfi:color=c={colour}:s=320x180:r=30" for colour in ("red", "lime"))


def signal_host(campus, name, number):
    """The server, and the encoders that it has started."""
    pid = campus.servers[name].pid
    tasks = Path(f"/proc/{pid}/task").iterdir()
    children = [each for task in tasks for each in (task / "children").read_text().split()]
    for each in [pid, *children]:
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(each), number)


def change(lecture, *flags):
    booking = lecture.booking
    return lecture.campus.holdfast("lecture", "add", "--stream", lecture.stream, "--from", booking["from"],
                                   "--until", booking["until"], *flags)
