#!/usr/bin/env python3
"""The control host is replaced, and the calendar then gives Law's hour in Hall A to Art. CONTROL=1 only restarts it."""
import shutil
import subprocess

import kit

at, event = kit.calendars.at, kit.calendars.event


class Campus(kit.control_rig.ControlTest):
    def database(self):
        (self.folder / "control").mkdir()
        return str(self.folder / "control/catalogue.sqlite")


def play(campus):
    def read(*events):
        (file := campus.folder / "term.ics").write_text(kit.calendars.calendar(*events))
        return subprocess.run([kit.rig.HOLDFAST, "lecture", "add", "--calendar", file, "--record", "--config",
                               campus.config], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
    control = campus.serve_control()
    for number in (1, 2):
        campus.serve_relay(number)
    campus.offer_encoders(4)
    campus.until_hosts(3)
    read(event("l", "Law", at(0), "LOCATION:Hall A"))
    kit.time.sleep(5)
    campus.kill(control)
    if not kit.CONTROL:
        shutil.rmtree(campus.folder / "control")
        campus.database()
    campus.serve_control()
    kit.rig.until("the timetable", lambda: "Law" in campus.call("/lectures")[1])
    campus.until_hosts(3)
    said = read(event("l", "Law", at(0), "LOCATION:Hall A", "STATUS:CANCELLED"),
                event("a", "Art", at(0), "LOCATION:Hall A"))
    booked = [each["stream"] for each in campus.api("/lectures")["lectures"]]
    return booked == ["Art"], f"Hall A has {booked}; the command said {said!r}"


kit.main(Campus, play)
