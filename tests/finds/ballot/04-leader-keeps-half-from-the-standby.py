#!/usr/bin/env python3
"""The leader reaches only relay 1, which neither relay 2 nor the students reach. The standby reaches both relays."""
import time

from ballot import campus, kit


def body(folder):
    site, lecture = campus(folder)
    watching = site.swarm(lecture["ticket"], "maths", 5)
    kit.until("a class", lambda: watching() == 5)
    site.output("status", "--wait", "40")
    leader, = (f"agent-{each['agent']}" for each in site.api(f"/lectures/{lecture['id']}")["encoders"]
               if each["state"] == "leads")
    with site.cut("relay-2", ["relay-1", *([] if kit.CONTROL else [leader])]), site.cut("relay-1", [kit.CLIENTS]):
        time.sleep(10)
        for _ in range(10):
            time.sleep(2)
            student = kit.Student(site, "relay-2", lecture["ticket"], "maths").watch(3)
            print(f"{watching()} watching; a joiner got {len(student.frames)} frames, refusal {student.refusal}")
        print("status:", *site.command("status"))
        return bool(student.frames), (f"expected the standby to feed relay 2; at the end {watching()} of 5 watch, "
                                      f"and a joiner there gets {len(student.frames)} frames")


kit.main(body)
