#!/usr/bin/env python3
"""A sound check of 6 s, off the record. Later the hall's sender starts, and its first calls fail for 7 s.

CONTROL=1 lets its first call through. The arguments after the program are the seconds between the two senders,
until recording is turned on, and until the end.
"""
import contextlib
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../annals"))
import rig  # noqa: E402


def body(folder):
    gap, early, length = map(float, sys.argv[2:] or [40, 5, 30])
    campus = rig.Campus(folder, recorder=1)
    lecture = campus.book("physics", record="no")
    url = lecture["keys"]["presenter_urls"][0]
    rig.until("the encoders", lambda: {"ready", "leads"} & {
        each["state"] for each in campus.api(f"/lectures/{lecture['id']}")["encoders"]})
    time.sleep(3)
    check = campus.present(url)
    time.sleep(6)
    check.terminate()
    time.sleep(gap)
    with contextlib.nullcontext() if rig.CONTROL else campus.cut("ingest-1", ["clients"]):
        campus.present(url, colour="red", redials=True)
        time.sleep(7)
    time.sleep(early)
    visit = campus.seat("relay-1", lecture["ticket"], "physics")
    campus.switch(lecture, "yes")
    began = time.time()
    time.sleep(length)
    seen = sum(each[0] > began for each in visit.frames)
    campus.api(f"/lectures/{lecture['id']}/end", "")
    time.sleep(8)
    kept = campus.archive("recorder-1", lecture)
    sound = len(kept["sound"]) / 50
    print(campus.command("recording", "list")[1])
    return sound > length - 5, (f"expected about {length:.0f} s of sound and the {seen} frames that a student got; "
                                f"the archive has {sound:.0f} s and {len(kept['frames'])}")


rig.main(body)
