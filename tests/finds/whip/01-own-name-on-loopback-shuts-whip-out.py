#!/usr/bin/env python3
"""The ingest host's /etc/hosts has its own name at 127.0.1.1, as Debian writes it. No browser can present by WHIP.

CONTROL=1 gives the name the host's outer address.
"""
import re

from whip_kit import CONTROL, Student, comes_true, main, open_campus, open_lecture, present, until


def body(folder):
    lecture = open_lecture(open_campus(folder, "10.99.0.1" if CONTROL else "127.0.1.1"))
    student = Student(lecture.ticket, lecture.stream)
    browser = present(lecture)
    until("the answer", lambda: "page: answered" in browser.log.read_text())
    is_live = comes_true(lambda: "live" in [state for _, state in student.sources], 20)
    told = re.findall(r'"page: ([^"]*)', browser.log.read_text())
    return is_live, f"expected the call to go live; the browser says {told}, and a student is told {student.sources}"


main(body)
