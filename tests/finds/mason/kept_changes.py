#!/usr/bin/env python3
"""kept_changes.py HOLDFAST: four operators change a campus while control is killed, paused and short of disk.

Each repeats a request by its key until it is answered. Then the catalogue, and each backup that was made
meanwhile by the manual's command, must hold all that had been confirmed.
"""
import os
import random
import secrets
import signal
import sqlite3
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent / "../ledger"))
import kit  # noqa: E402


def body(folder):
    campus = kit.Campus(folder, agent=2, relay=3)
    control, start, end = campus.hosts["control-1"], int(time.time()), time.time() + 90
    control.stop()
    kit.shell(f"cp -a {control.disk} /run/was; mount -t tmpfs -o size=24m tmpfs {control.disk};"
              f"cp -a /run/was/. {control.disk}")
    control.start()
    bookings, revoked, courses, ever, counts, wrong = {}, {}, {}, [], Counter(), []

    def send(path, fields):
        headers = campus.tokens | {"Idempotency-Key": secrets.token_hex(8), "X-Holdfast-Timeout": "3"}
        while (answer := campus.ask("control-1", path, fields, headers, 4))["status"] in (0, 202, 503, 504):
            counts[answer["status"]] += 1
            time.sleep(0.1)
        counts[answer["status"]] += 1
        return answer["status"] == 200 and answer

    def operate(me):
        while time.time() < end:
            stream, dice = f"s{me}", random.random()
            own = [each for each in list(bookings.values()) if each["stream"] == stream and each["state"] == "on"]
            if dice < 0.3 or not own:
                begins = start + random.choice((0, 7200 * random.randrange(1, 400)))
                fields = {"stream": stream, "from": kit.iso(begins), "until": kit.iso(begins + 3600), "class_size": 1,
                          "title": secrets.token_hex(4), "record": "no"}
                if answer := send("/lectures", fields):
                    bookings[answer["lecture"]] = fields | {"id": answer["lecture"], "state": "on"}
                    ever.append(answer["lecture"])
            elif dice < 0.6:
                one = random.choice(own)
                change = random.choice(({"title": secrets.token_hex(4)}, {"class_size": random.randrange(1, 9)}))
                if send("/lectures", {name: one[name] for name in ("stream", "from", "until")} | change):
                    one |= change
            elif dice < 0.75:
                one = random.choice((min(own, key=lambda each: each["from"]), random.choice(own)))
                if send(f"/lectures/{one['id']}/remove", ""):
                    one["state"] = "removed"
            elif dice < 0.92:
                student, revokes = f"{stream}-{random.randrange(30)}", random.random() < 0.6
                if send("/revocations" if revokes else "/revocations/undo", {"students": [student]}):
                    revoked[student] = revokes
            elif send("/courses", {"course": (course := f"{stream}-{random.randrange(99)}"), "stream": stream}):
                courses[course] = stream
            time.sleep(0.02)

    def back_up():
        while time.time() < end:
            owed, copy = set(ever), f"/run/{secrets.token_hex(4)}.sqlite"
            code = subprocess.call(["sqlite3", "-cmd", ".timeout 30000", control.disk / "catalogue.sqlite",
                                    f"VACUUM INTO '{copy}'"])
            counts[f"backups that gave {code}"] += 1
            if code == 0 and owed - {row[0] for row in sqlite3.connect(copy).execute("SELECT id FROM bookings")}:
                wrong.append("a backup lacks a booking")
            time.sleep(2)

    workers = [threading.Thread(target=operate, args=(n,)) for n in range(4)] + [threading.Thread(target=back_up)]
    for worker in workers:
        worker.start()
    while time.time() < end:
        time.sleep(random.uniform(1, 4))
        counts[fault := random.choice(("kill", "kill", "pause", "full"))] += 1
        if fault == "kill":
            control.kill()
            control.start()
        elif fault == "pause":
            control.signal(signal.SIGSTOP)
            time.sleep(random.uniform(0.5, 5))
            control.signal(signal.SIGCONT)
        else:
            room = os.statvfs(control.disk).f_bavail * 4096
            (control.disk / "filler").write_bytes(bytes(room - 4096 * random.randrange(14)))
            time.sleep(3)
            (control.disk / "filler").unlink()
    for worker in workers:
        worker.join()

    def judge(when):
        rows = {row["lecture"]: row for row in campus.api("/lectures?removed=yes")["lectures"]}
        for lecture in rows.keys() | bookings.keys():
            row, own = rows.get(lecture, {}), bookings.get(lecture, {})
            is_gone = row.get("state") in ("removed", "ended", "ending")
            if any(row.get(name) != own.get(name) for name in ("title", "class_size")) or (
                    is_gone != (own["state"] == "removed")):
                wrong.append((when, row, own))
        if {each["student"] for each in campus.api("/revocations")["revocations"]} != {
                student for student in revoked if revoked[student]}:
            wrong.append((when, "revocations"))
        if {each["course"]: each["stream"] for each in campus.api("/courses")["courses"]} != courses:
            wrong.append((when, "courses"))

    campus.output("status", "--wait", "60")
    judge("at the end")
    control.kill()
    control.start()
    campus.output("status", "--wait", "60")
    judge("after a restart")
    return not wrong, f"expected every confirmed change; {dict(counts)}; wrong: {len(wrong)} {wrong[:3]}"


kit.main(body)
