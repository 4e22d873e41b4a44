#!/usr/bin/env python3
"""A lone recorder is down for a pause. It starts with a clock that is a minute fast, and control stalls for 1.7 s.

Captions are posted 2 s before the pause, and just before its end. CONTROL=1 leaves the clock right.
"""
import re
import signal
import time

import clocks
from kit import upkeep as kit


def play(campus):
    campus.open()
    campus.start_recorders((1,))
    lecture = campus.book("physics", "--record", "--input", clocks.RED)
    link = campus.ticket("--stream", "physics")
    token = campus.api(f"/lectures/{lecture}/keys", b"")["caption_token"]

    def say(text):
        assert kit.fetch("http://127.0.0.1:4431/captions", {"Authorization": f"Bearer {token}"}, text)[0] == 202

    campus.grow(1, lecture, 3)
    kit.stop(campus.recorders[1])
    time.sleep(2 + (0.7 - time.time()) % 1)
    say(b"Public")
    time.sleep(2)
    campus.book("physics", "--no-record")
    time.sleep(6 + (0.5 - time.time()) % 1)
    say(b"Private")
    time.sleep(0.2)
    campus.book("physics", "--record")
    time.sleep(5)
    if not kit.CONTROL:
        campus.later(60)
    campus.control.send_signal(signal.SIGSTOP)
    campus.recorders[1] = campus.serve("recorder-1", "--id", 1, "--dir", campus.disk(1), "--address", "127.0.0.1:7451",
                                       "--listen", "127.0.0.1:8441")
    campus.environment.pop("LD_PRELOAD", None)
    time.sleep(1.7)
    campus.control.send_signal(signal.SIGCONT)
    time.sleep(8)
    say(b"Last")
    time.sleep(2)
    campus.do("lecture", "end", lecture)
    kit.until("its copy", lambda: campus.whole(1, link, lecture))
    clocks.colours(campus, campus.disk(1) / lecture)
    kept = re.findall("Public|Private|Last", next(campus.folder.glob("*.vtt")).read_text())
    return kept == ["Public", "Last"], f"expected the captions ['Public', 'Last']; the export has {kept}"


kit.main(kit.Campus, play)
