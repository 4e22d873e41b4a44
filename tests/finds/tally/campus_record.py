#!/usr/bin/env python3
"""campus_record.py HOLDFAST SEED SECONDS FAULTS [sqlite]: a campus's clients under faults, judged by `rules.py`.

FAULTS lists, with commas: calm, kill, restart, pause, cut, door (a cut from the clients), disk, clock,
reboot (with a wrong clock), failover, and blackout (a failover whose old primary stays silent).
Each may end in `:ROLE`. Lists that `+` joins run at once.
The campus has a lone recorder, sign-in, attendance and a hall with two RTMP outputs.
"""
import csv
import importlib
import itertools
import json
import secrets
import signal
import struct
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random, choice, uniform

import rules
from rig import Campus, PairedCampus, comes_true, iso, main, pictures, present_by_rtmp, set_clock, sql, student

lms = importlib.import_module("lms")
SEED, SECONDS = int(sys.argv[2]), int(sys.argv[3])


def sound_dates(folder):
    dates, head = set(), struct.Struct("<BBIIQQQI")
    for data, at in ((path.read_bytes(), 20) for path in folder.glob("*.hfa")):
        while at + head.size <= len(data):
            _, kind, size, _, _, date, _, _ = head.unpack_from(data, at)
            at += head.size + size
            dates |= {date / 1e6} if kind == 2 else set()
    return sorted(dates)


class Play:
    def __init__(self, campus):
        self.campus, self.record, self.closing = campus, [], threading.Event()
        self.relays, self.lecture = campus.roles["relay"], campus.book("physics", record="yes")
        present_by_rtmp(campus, self.lecture["keys"])
        campus.until_live(self.lecture)
        campus.output("course", "link", "7", "--stream", "physics")
        self.platform = lms.Platform(campus)
        campus.output("status", "--wait", "40")

    def note(self, kind, **fields):
        self.record.append({"kind": kind, "at": time.time()} | fields)

    def rounds(self, pause):
        return itertools.takewhile(lambda _: not self.closing.wait(pause), itertools.count())

    def api(self, path, body=None):
        """Repeats one request at any control host until it is answered."""
        headers = self.campus.tokens | {"Idempotency-Key": secrets.token_hex(8), "X-Holdfast-Timeout": "5"}
        began = time.time()
        while time.time() < began + 90:
            answer = self.campus.ask(choice(self.campus.roles["control"]), path, body, headers, 5)
            if answer["status"] not in (0, 202, 503):
                break
            time.sleep(0.2)
        self.note("api", at=began, path=path, status=answer["status"], until=time.time(), text=answer.get("text"))
        return answer

    def book(self):
        start, known = int(time.time()) + 86400, {}
        for count in self.rounds(0.2):
            slot = choice(range(12))
            if slot in known and count % 3 == 0:
                self.api(f"/lectures/{known.pop(slot)[0]}/remove", "")
            else:
                fields = {"stream": "later", "from": iso(start + 600 * slot), "until": iso(start + 600 * slot + 60)}
                known[slot] = [self.api("/lectures", fields | {"title": f"t{count}"}).get("lecture"), f"t{count}"]
            self.note("list", expected=sorted(known.values()), got=sorted(
                [each["lecture"], each["title"]] for each in self.api("/lectures?stream=later")["lectures"]))

    def revoke(self):
        ticket = self.api("/tickets", {"lecture": self.lecture["id"], "for": "mallory"})["ticket"]
        for count in self.rounds(1):
            self.api("/revocations" + "/undo" * (count % 2), {"students": ["mallory"]})
            if comes_true(lambda: not any(map(self.api("/revocations/pending").get, ("hosts", "lost"))), 30):
                for relay in self.relays:
                    self.note("door", revoked=count % 2 == 0, relay=relay,
                              answer=self.campus.ask(relay, f"/join?ticket={ticket}"))

    def hold_seminars(self):
        for count in self.rounds(1):
            start = int(time.time())
            lecture = self.api("/lectures", {"stream": f"s{count}", "from": iso(start - 40), "until": iso(start + 25),
                                             "input": "test", "max_mbps": 0.3, "class_size": 1}).get("lecture")
            ticket = lecture and self.api("/tickets", {"lecture": lecture}).get("ticket")
            while ticket and time.time() < start + 32 and not self.closing.wait(0.5):
                relay = choice(self.relays)
                self.note("seminar", ends=start + 25, relay=relay,
                          status=self.campus.ask(relay, f"/join?ticket={ticket}")["status"])

    def attend(self):
        for _ in self.rounds(0.3):
            who, relay = "u" + secrets.token_hex(4), choice(self.relays)
            try:
                form = self.platform.login(relay, {"sub": who, "name": f"N {who}"})
            except (KeyError, AttributeError, TypeError):
                self.note("launch", who=who, first=0, second=0)
                continue
            first, second = (self.platform.request(choice(self.relays), "/lti/launch", *form) for _ in range(2))
            self.note("launch", who=who, first=first.status, second=second.status, text=first.text[-200:])
            if first.status == 303:
                visit = student.Student(self.campus, relay, first.headers["Location"].partition("=")[2], "physics")
                visit.watch(uniform(4, 16), self.closing.is_set)
                self.note("visit", who=who, relay=relay, status=visit.status, seated=visit.seated, heard=visit.heard,
                          faults=visit.faults, sources=visit.sources, lines=[each[2] for each in visit.lines.values()],
                          frames=[each[:2] for each in visit.frames if each[2] < 3], pictures=pictures(visit))

    def caption(self):
        after = ""
        for count in self.rounds(0.7):
            began, headers = time.time(), {"Authorization": f"Bearer {self.lecture['keys']['caption_token']}",
                                           "Idempotency-Key": secrets.token_hex(8)}
            for _ in range(200):
                done = self.campus.ask(choice(self.relays), f"/captions?after={after}", f"line {count}", headers)
                if done["status"] == 200:
                    after = done["id"]
                    self.note("caption", at=began, until=time.time(), text=f"line {count}")
                if done["status"] in (200, 409):
                    break
                time.sleep(0.1)

    def pause_recording(self):
        for _ in self.rounds(35):
            times = []
            for wanted in ("no", "yes"):
                times.append(time.time())
                self.api("/lectures", self.lecture["fields"] | {"record": wanted})
                times.append(time.time())
                time.sleep(8)
            self.note("pause", times=times)

    def require_standbys(self, names):
        sql(self.campus.primary, f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
        sql(self.campus.primary, "SELECT pg_reload_conf()")

    def strike(self, how, name, seconds, off):
        campus, host, began = self.campus, self.campus.hosts[name], time.time()
        if how in ("cut", "door"):
            with campus.cut(name, campus.names if how == "cut" else ["clients"], choice(("both", "in", "out"))):
                time.sleep(seconds)
        elif how == "blackout":
            with campus.cut(name):
                campus.fail_over()
                self.require_standbys("")
                time.sleep(40)
            campus.make_standby(lambda: self.require_standbys("*"))
        elif how == "restart":
            host.restart()
        else:
            begin, end = {
                "pause": (lambda: host.signal(signal.SIGSTOP), lambda: host.signal(signal.SIGCONT)),
                "disk": (lambda: host.sync_takes(seconds / 2), lambda: host.sync_takes(0)),
                "clock": (lambda: set_clock(name, off), lambda: set_clock(name, 0)),
                "reboot": (lambda: (host.kill(), set_clock(name, off), host.start()), lambda: set_clock(name, 0)),
                "failover": (lambda: campus.fail_over(), lambda: campus.make_standby()),
                "kill": (host.kill, host.start)}[how]
            begin()
            time.sleep(seconds)
            end()
        self.note("fault", at=began, until=began + 5 if how == "blackout" else time.time(), host=name,
                  how=how.replace("blackout", "failover"), off=off * (how in ("clock", "reboot")))

    def make_trouble(self, faults, seed):
        random = Random(seed)
        while not time.sleep(4) and time.time() < self.record[0]["at"] + SECONDS:
            how, _, role = random.choice(faults.split(",")).partition(":")
            names = [each for each in self.campus.names if each.startswith(role)
                     and not (each.startswith("database") and how in ("restart", "clock", "reboot"))]
            if how != "calm":
                self.strike(how, self.campus.primary if how in ("failover", "blackout") else random.choice(names),
                            random.choice((1, 2, 7, 12)), random.choice((-7200, -40, -20, 20, 40, 7200)))

    def harvest(self):
        campus, lecture = self.campus, self.lecture
        self.note("status", answer=campus.command("status", "--wait", "30"))
        self.note("transcript", lines=list(
            student.Student(campus, "relay-1", lecture["ticket"], "physics").watch(6).transcript.values()))
        self.api(f"/lectures/{lecture['id']}/end", "")
        comes_true(lambda: " ready " in campus.command("recording", "list")[1], 40)
        self.note("attendance", rows={each["student"]: [int(each["seconds"]), each["name"]] for each in csv.DictReader(
            self.api(f"/attendance?lecture={lecture['id']}")["text"].splitlines())})
        held = student.read_archive(place := campus.hosts["recorder-1"].disk / "recorder-1" / lecture["id"])
        copy = campus.recordings("recorder-1", lecture["ticket"])
        self.note("archive", frames=list(held["frames"]), captions=held["captions"], sound=sound_dates(place),
                  numbers=[number for each in copy for number, _ in campus.play_copy("recorder-1", each)],
                  played=[line for each in copy for line in campus.fetch(
                      "recorder-1", each["url"] + "captions.vtt")[1].decode().splitlines()])


def body(folder):
    settings = lms.SETTINGS | {"control": "attendance_days = 30", "ingest": 'rtmp_listen = "0.0.0.0:1935"'}
    campus = (Campus(folder, settings, recorder=1) if "sqlite" in sys.argv
              else PairedCampus(folder, settings, ingest=2, recorder=1))
    play = Play(campus)
    play.note("start")
    with ThreadPoolExecutor(16) as pool:
        jobs = list(map(pool.submit, [play.book, play.revoke, play.hold_seminars, play.caption, play.pause_recording,
                                      *[play.attend] * 5]))
        try:
            list(pool.map(play.make_trouble, sys.argv[4].split("+"), itertools.count(SEED, 1000)))
        finally:
            play.closing.set()
        for job in jobs:
            job.result()
    play.harvest()
    (folder / "record.json").write_text(json.dumps(play.record))
    return rules.report(play.record)


main(body)
