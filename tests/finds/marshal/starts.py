#!/usr/bin/env python3
"""starts.py HOLDFAST [ways=srt,rtmp,srt-4s,playlist] [fault=stall|pause|leave|sleep|HOST,...]

Halls send early by several ways, and all their lectures begin at once. None may show or record what came before.
"""
import contextlib
import signal
import subprocess
import sys
import time

from campus import OPTIONS, Campus, hall, main, seen, sleep_until, spans, urls

WAYS = {"srt": ("srt:", ""), "rtmp": ("rtmp:", ""), "srt-4s": ("srt:", "&latency=4000000")}


def body(folder):
    site, fault, start = Campus(folder, recorder=1), OPTIONS.get("fault"), int(time.time()) + 25
    lectures, halls = {}, []
    for way in OPTIONS.get("ways", ",".join(WAYS)).split(","):
        if way == "playlist":
            subprocess.Popen([sys.executable, "-m", "http.server", "8001", "-d", "/run"], stderr=subprocess.DEVNULL)
            lectures[way] = site.book_at(way, start, record="yes", input="http://clients.example.edu:8001/hall.m3u8")
            halls.append(hall(site, ["/run/hall.m3u8"], [(0, start - 0.2)]))
        else:
            lectures[way] = site.book_at(way, start, record="yes")
            site.until_ready(lectures[way])
            halls.append(hall(site, urls(lectures[way], WAYS[way][0]), [(0, start - 0.2)], WAYS[way][1]))
    students = {way: site.seat("relay-3", lectures[way]["ticket"], way) for way in lectures if way in WAYS}
    print("an early caption gives", [site.caption(lecture, "early") for lecture in lectures.values()])
    sleep_until(start - 2)
    with contextlib.ExitStack() as faults:
        if fault == "stall":
            for name in site.roles["ingest"]:
                faults.enter_context(site.cut(name, ["clients"]))
        elif fault in ("pause", "sleep", "leave"):
            for send in ([site.hosts[name].signal for name in site.roles["agent"]] if fault == "pause"
                         else [each.send_signal for each in halls]):
                send(signal.SIGSTOP)
                faults.callback(send, signal.SIGKILL if fault == "leave" else signal.SIGCONT)
        elif fault:
            for name in fault.split(","):
                site.hosts[name].kill()
                faults.callback(site.hosts[name].start)
        sleep_until(start + 1.5)
    students |= {way: site.seat("relay-3", lectures[way]["ticket"], way) for way in lectures if way not in WAYS}
    sleep_until(start + (45 if "playlist" in lectures else 22))
    is_right = True
    for way, lecture in lectures.items():
        live, (kept, loud, captions) = seen(students[way]), site.replay(lecture, "recorder-1")
        print(f"{way}: shown {spans(live, start)}, recorded {spans(kept, start)}, {loud} s of early sound, {captions}")
        is_right &= (bool(live and kept) != (fault == "leave") and min([start, *live, *kept]) > start - 0.5
                     and loud < 0.3 and not captions)
    return is_right, "expected all to begin at 0 or later"


main(body)
