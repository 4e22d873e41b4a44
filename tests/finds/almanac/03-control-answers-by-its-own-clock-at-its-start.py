#!/usr/bin/env python3
"""Control restarts with a clock that is 40 days fast, while seven other machines have the right time."""
import threading
import time
from collections import Counter

from one_lecture import Lecture
from sites import CONTROL, main, student, tally


def body(folder):
    lecture = Lecture(folder, False)
    site, control, wrong, done = lecture.site, lecture.site.hosts["control-1"], Counter(), threading.Event()
    student.Student(site, "relay-1", site.link("physics", "ann"), "physics").watch(5)
    time.sleep(7)

    def ask(what, path, body, is_right):
        while not done.wait(0.02):
            answer = site.ask("control-1", path, body, site.tokens)
            if answer["status"] not in (0, 503) and not is_right(answer):
                wrong[f"{what}: {answer['status']} {answer.get('state') or answer.get('text', '')[:40]!r}"] += 1

    for question in (
            ("its state", f"/lectures/{lecture.id}", None, lambda answer: answer.get("state") in ("open", "live")),
            ("the list", "/lectures", None, lambda answer: answer.get("lectures")),
            ("attendance", f"/attendance?lecture={lecture.id}", None, lambda answer: '"ann"' in answer["text"]),
            ("a ticket", "/tickets", {"lecture": lecture.id}, lambda answer: answer["status"] == 200)):
        threading.Thread(target=ask, args=question).start()
    for _ in range(3):
        control.kill()
        tally.set_clock("control-1", 0 if CONTROL else 40 * 86400)
        control.start()
        time.sleep(4)
    done.set()
    return not wrong, f"expected no wrong answer about a live lecture in three starts; got {dict(wrong)}"


main(body)
