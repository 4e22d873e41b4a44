#!/usr/bin/env python3
"""One of three pool hosts dies with its encoder, which is replaced. Then the lecture's camera is changed.
Later the lecture is made longer, and a timetable with one other lecture, for tomorrow, is read.

CONTROL=1 kills no host.
"""
import signal
import time

from rig import GREEN, RED, change, kit, signal_host


def body(folder):
    campus = kit.Campus(folder, agents=3)
    lecture = campus.book("law", input=RED)
    lecture.until_encoders_run()
    campus.must("status", "--wait", 60)
    if not kit.CONTROL:
        number = lecture.news()["plan"]["agents"][0]
        signal_host(campus, f"agent-{number}", signal.SIGKILL)
        kit.until("a successor", lambda: number not in lecture.news()["plan"]["agents"])
    time.sleep(8)
    kit.say("the new camera:", change(lecture, "--input", GREEN))
    time.sleep(15)
    lecture.booking["until"] = kit.in_seconds(4000)
    code, _ = change(lecture)
    row = f"stream,from,until\nart,{kit.in_seconds(86400)},{kit.in_seconds(90000)}\n"
    status, text = kit.ask(7404, "/timetable", row, kit.WRITER)
    return (code, status) == (0, 200), (f"expected exit 0 for the extension and 200 for the timetable; came {code} "
                                        f"and {status}: {text.strip()}")


kit.main(body)
