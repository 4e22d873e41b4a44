#!/usr/bin/env python3
"""A campus has one pool host, and a lecture waits for its presenter.

CONTROL=1 has two.
"""
import time

from rig import NEW, Campus, Prometheus, kit


def body(folder):
    campus = Campus(folder, NEW, agent=2 if kit.CONTROL else 1)
    prometheus = Prometheus(campus)
    lecture = campus.book("law")
    time.sleep(45)
    card = next(" ".join(line.split()) for line in campus.command("status")[1].splitlines()
                if line.startswith("capacity"))
    pages = ("HoldfastCampusTrouble", "firing") in prometheus.alerts()
    student = campus.seat("relay-1", lecture["ticket"], "law")
    campus.present(lecture["keys"]["presenter_urls"][0])
    kit.until("the student's pictures", lambda: len(student.frames) > 60)
    return "cannot join" not in card and not pages, (
        f"expected no word that students cannot join, since one joined and watched; paged: {pages}; {card}")


kit.main(body)
