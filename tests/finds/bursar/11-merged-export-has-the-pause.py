#!/usr/bin/env python3
"""Recorder 1 hears nobody in a pause, and then dies. Recorder 2 was down meanwhile, and knows of the pause.

Both folders are exported together. The picture is blue only in the pause. CONTROL=1 leaves control in reach.
"""
import signal
import subprocess
import time

from kit import upkeep as kit

RED, BLUE = (f"lavfi:color={colour}:s=320x180" for colour in ("red", "blue"))
CUT = """table inet cut {
  chain out { type filter hook output priority 0; meta skgid 4242 tcp dport 7404 drop; }
}
"""


def play(campus):
    campus.open()
    campus.start_recorders((2,))
    # Its group tells its packets from the others'.
    campus.recorders[1] = campus.start(
        "recorder-1", "setpriv", "--regid=4242", "--clear-groups", kit.HOLDFAST, "recorder", "--config", campus.hosts,
        "--id", 1, "--dir", campus.disk(1), "--address", "127.0.0.1:7451", "--listen", "127.0.0.1:8441")
    campus.until_up("recorder-1")
    lecture = campus.book("physics", "--record", "--input", RED)
    folders = [campus.disk(number) / lecture for number in (1, 2)]
    kit.until("its start", lambda: all(map(kit.frames_in, folders)))
    time.sleep(5)
    kit.stop(campus.recorders[2])
    if not kit.CONTROL:
        subprocess.run(["nft", "-f", "-"], input=CUT, text=True, check=True)
    time.sleep(2)
    campus.book("physics", "--no-record")
    time.sleep(2)
    campus.book("physics", "--input", BLUE)
    time.sleep(12)
    kit.stop(campus.recorders[1], signal.SIGKILL)
    campus.book("physics", "--input", RED)
    campus.start_recorders((2,))
    time.sleep(5)
    campus.book("physics", "--record")
    time.sleep(12)
    campus.do("lecture", "end", lecture)
    kit.until("its end", (folders[1] / "ended").exists)
    results = []
    for place, named in enumerate((folders[1:], folders)):
        file = campus.folder / f"{place}.mp4"
        code, _ = campus.run("export", *named, "-o", file, config=False)
        pixels = subprocess.check_output(["ffmpeg", "-v", "error", "-nostdin", "-i", file, "-vf", "fps=1,scale=1:1",
                                          "-f", "rawvideo", "-pix_fmt", "rgb24", "-"])
        results.append((code, "".join("B" if blue > 128 else "R" for blue in pixels[2::3])))
    return "B" not in results[0][1] + results[1][1], (
        f"expected no blue second; (exit, seconds) are {results[0]} for recorder 2's folder, and {results[1]} for both")


kit.main(kit.Campus, play)
