#!/usr/bin/env python3
"""All hosts are upgraded but the ingest, whose 0.6.0 FORMER names. Five lectures are booked five minutes after their
start, and each one's hall calls as soon as it is open.

CONTROL=1 has the ingest upgraded too.
"""
import os

from rig import Campus, kit


def play(campus):
    campus.open()
    campus.program = kit.HOLDFAST if kit.CONTROL else os.environ["FORMER"]
    campus.serve("ingest", "--id", 1, "--listen", "127.0.0.1:9000")
    campus.program = kit.HOLDFAST
    campus.until_up("ingest-1")
    states = []
    for number in range(5):
        lecture = campus.book(f"law-{number}", start=-300)
        url = campus.api(f"/lectures/{lecture}/keys", b"")["presenter_urls"][0]
        while campus.state(lecture) == "planned":
            pass
        hall = campus.start("hall", "ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", "testsrc=s=320x180", "-c:v",
                            "libx264", "-tune", "zerolatency", "-g", 25, "-pix_fmt", "yuv420p", "-f", "mpegts", url)
        kit.wait(lambda: hall.poll() is not None or campus.state(lecture) == "live", 15)
        states.append(campus.state(lecture) if hall.poll() is None else "refused")
        hall.kill()
        campus.do("lecture", "end", lecture)
    return states == ["live"] * 5, f"expected each call to go live; came {states}"


kit.main(Campus, play)
