#!/usr/bin/env python3
"""A timetable has ditto marks: two in different columns of neighbouring rows, or two side by side.

CONTROL=1 writes the words out.
"""
from kit import CONTROL, Campus, at, main

FILES = {"law-b": 'stream,title,from,until,record,room,notes,term,code,staff\nlaw-a,Law,H,yes,"\nlaw-b,",H,yes\n',
         "art-b": 'stream,from,until,title,lecturer,record\nart-a,H,Art,Cy,yes\nart-b,H,",",yes\n'}


def play(campus):
    campus.open()
    hour, lost = f"{at(campus.zero + 86400)},{at(campus.zero + 90000)}", []
    for stream, text in FILES.items():
        (campus.folder / "term.csv").write_text(text.replace("H", hour).replace('"', "same" if CONTROL else '"'))
        code = campus.run("lecture", "add", "--csv", campus.folder / "term.csv")[0]
        booked = [each for each in campus.api("/lectures")["lectures"] if each["stream"] == stream]
        if code == 0 and not any(each.get("record") for each in booked):
            lost.append(f"{stream} is {'not to be recorded' if booked else 'not booked'}")
    return not lost, f"expected each row to be booked as written, or refused; with exit 0, these are wrong: {lost}"


main(Campus, play)
