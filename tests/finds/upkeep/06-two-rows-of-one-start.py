#!/usr/bin/env python3
"""A timetable has a course's lecture and its tutorial at the same start.

CONTROL=1 starts the tutorial a minute later, so that they still clash.
"""
from kit import CONTROL, Campus, at, main


def play(campus):
    campus.open()
    start, file = campus.zero + 86400, campus.folder / "term.csv"
    file.write_text("stream,from,until,title,class_size,record\n"
                    f"physics,{at(start)},{at(start + 7200)},Lecture,120,yes\n"
                    f"physics,{at(start + 60 * CONTROL)},{at(start + 2700)},Tutorial,12,no\n")
    first, again = (campus.run("lecture", "add", "--csv", file) for _ in range(2))
    stored = [(each["title"], each["class_size"], each.get("record", False))
              for each in campus.api("/lectures")["lectures"]]
    return first[0] != 0 and "line" in first[1], (
        f"expected the clash to be named; came {first}, then {again} for the same file, and the timetable has {stored}")


main(Campus, play)
