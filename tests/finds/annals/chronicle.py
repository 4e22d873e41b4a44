#!/usr/bin/env python3
"""chronicle.py HOLDFAST SEED SECONDS FAULTS [lone]: a campus's clients under faults, judged by `audit.py`.

FAULTS lists, with commas: calm, kill, restart, pause, cut, fill, fillkill (a start with a full disk), empty, restore
(of a whole disk) and folders (a new disk with a backup's recordings). Each may end in `:ROLE`.
Lists that `+` joins run at once.
"""
import contextlib
import csv
import itertools
import json
import os
import secrets
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random, choice, uniform

import audit
from rig import Campus, comes_true, iso, main, numbers_seen, option, student

SEED, SECONDS = int(sys.argv[2]), int(sys.argv[3])


class Play:
    def __init__(self, campus, pool):
        self.campus, self.pool, self.record, self.closing = campus, pool, [], threading.Event()
        self.relays, self.recorders = campus.roles["relay"], campus.roles["recorder"]
        self.lectures, self.links, self.jobs, self.snapshots = [], {}, [], {}
        self.busy = {name: threading.Lock() for name in campus.names}

    def note(self, kind, **fields):
        self.record.append({"kind": kind, "at": time.time()} | fields)

    def rounds(self, pause, stop=None):
        return itertools.takewhile(lambda _: not (stop or self.closing).wait(pause), itertools.count())

    def start(self, job, *arguments):
        self.jobs.append(self.pool.submit(job, *arguments))

    def api(self, path, body=None):
        headers = self.campus.tokens | {"Idempotency-Key": secrets.token_hex(8), "X-Holdfast-Timeout": "5"}
        began = time.time()
        while (answer := self.campus.ask("control-1", path, body, headers, 5))["status"] in (0, 202, 503):
            if time.time() > began + 90:
                break
            time.sleep(0.3)
        self.note("api", at=began, until=time.time(), path=path, body=body, status=answer["status"],
                  text=answer.get("text", "")[:200])
        return answer | {"at": began, "until_s": time.time()}

    def change(self, kind, path, body, **fields):
        answer = self.api(path, body)
        if answer["status"] == 200:
            self.note(kind, **{"at": answer["at"], "until": answer["until_s"], "id": answer.get("lecture")} | fields)
        return answer

    def list_bookings(self):
        answer = self.api("/lectures?stream=later")
        self.note("list", at=answer["at"], until=answer["until_s"],
                  got={each["lecture"]: each["title"] for each in answer["lectures"]})

    def book(self):
        start, known = int(time.time()) + 86400, {}
        for count in self.rounds(0.4):
            slot = choice(list(known)) if known and count % 2 else count
            fields = {"stream": "later", "from": iso(start + 600 * slot), "until": iso(start + 600 * slot + 60)}
            if slot in known and count % 4 == 1:
                self.change("removal", f"/lectures/{known.pop(slot)}/remove", "")
            else:
                known[slot] = self.change("booking", "/lectures", fields | {"title": f"t{count}"},
                                          title=f"t{count}").get("lecture")
            self.list_bookings()

    def try_doors(self, who):
        for host in self.relays + self.recorders:
            began, path = time.time(), "/join" if host in self.relays else "/recordings"
            status = self.campus.ask(host, f"{path}?ticket={self.links[who]}", timeout_s=1)["status"]
            self.note("door", at=began, who=who, host=host, status=status)

    def revoke(self):
        for count in self.rounds(1):
            who, undoes = (choice(list(self.links)), True) if count % 3 == 2 else (f"r{count}", False)
            if link := self.api("/tickets", {"lecture": self.lectures[0]["id"], "for": who}).get("ticket"):
                self.links[who], began = link, time.time()
                code, text = self.campus.command("revoke", "--student", who, *["--undo"] * undoes)
                self.note("revocation", at=began, until=time.time(), who=who, undoes=undoes, code=code, text=text)
                self.try_doors(who)
                self.try_doors(choice(list(self.links)))

    def attend(self, lecture):
        for _ in self.rounds(0.2, lecture["over"]):
            who = lecture["people"].pop() if lecture["people"] else (None, lecture["ticket"])
            visit = student.Student(self.campus, choice(self.relays), who[1], lecture["stream"])
            visit.watch(uniform(6, 18), lecture["over"].is_set)
            self.start(lambda visit=visit, who=who[0], at=time.time(): self.note(
                "visit", at=at, id=lecture["id"], who=who, relay=visit.host, status=visit.status, seated=visit.seated,
                heard=visit.heard, faults=visit.faults, sources=visit.sources, frames=visit.frames,
                refusal=visit.refusal, lines=[each[2] for each in visit.lines.values()],
                pictures=numbers_seen(visit) if visit.film else []))

    def caption(self, lecture):
        after = ""
        for count in self.rounds(0.7, lecture["over"]):
            began, text = time.time(), f"{lecture['id']} {count}"
            headers = {"Authorization": f"Bearer {lecture['keys']['caption_token']}",
                       "Idempotency-Key": secrets.token_hex(8)}
            for _ in self.rounds(0.05, lecture["over"]):
                done = self.campus.ask(choice(self.relays), f"/captions?after={after}", text, headers, 1)
                if done["status"] == 200:
                    after = done["id"]
                    self.note("caption", at=began, until=time.time(), id=lecture["id"], text=text)
                if done["status"] in (200, 409):
                    break

    def pause_recording(self, lecture):
        for _ in self.rounds(uniform(15, 50), lecture["over"]):
            for wanted in ("no", "yes"):
                with lecture["lock"]:
                    if not lecture["over"].is_set():
                        self.change("switch", "/lectures", lecture["fields"] | {"record": wanted}, to=wanted,
                                    of=lecture["id"])
                lecture["over"].wait(uniform(6, 12))

    def open_lecture(self, stream):
        def insist(path, body):
            return comes_true(lambda: (answer := self.api(path, body))["status"] == 200 and answer, 4) or {}

        start = int(time.time())
        fields = {"stream": stream, "from": iso(start), "until": iso(start + 3600), "class_size": 5, "title": stream}
        name = self.change("opening", "/lectures", fields | {"record": "yes"}).get("lecture")
        keys, ticket = insist(f"/lectures/{name}/keys", ""), insist("/tickets", {"lecture": name}).get("ticket")
        if not keys or not ticket:
            return self.open_lecture(stream + "x")
        lecture = {"id": name, "stream": stream, "fields": fields, "keys": keys, "ticket": ticket,
                   "over": threading.Event(), "lock": threading.Lock(), "people": [
                       (f"u{n}", insist("/tickets", {"lecture": name, "for": f"u{n}"})["ticket"]) for n in range(60)]}
        first, second = ([url for url in keys[kind] if url.startswith("srt:")]
                         for kind in ("presenter_urls", "backup_urls"))
        lecture["presenter"] = self.campus.present(*first[:1], *second[1:], redials=True)
        self.lectures.append(lecture)
        for job in self.attend, self.attend, self.caption, self.pause_recording:
            self.start(job, lecture)
        return lecture

    def end(self, lecture):
        with lecture["lock"]:
            comes_true(lambda: self.change("end", f"/lectures/{lecture['id']}/end", "")["status"] == 200, 5)
            lecture["over"].set()
        lecture["presenter"].kill()

    def hold_seminars(self):
        for count in self.rounds(1):
            lecture = self.open_lecture(f"seminar{count % 2}")
            self.closing.wait(uniform(25, 40))
            self.end(lecture)
            if count % 3 == 1:
                began, name = time.time(), choice(self.lectures[1:-1])["id"]
                code, text = self.campus.command("recording", "delete", name)
                self.note("deletion", at=began, until=time.time(), id=name, text=text,
                          is_confirmed=code == 0 or "will delete" in text)

    def try_ended(self):
        for _ in self.rounds(0.5):
            lecture, relay, began = choice(self.lectures), choice(self.relays), time.time()
            self.note("join", at=began, id=lecture["id"], host=relay,
                      status=self.campus.ask(relay, f"/join?ticket={lecture['ticket']}", timeout_s=1)["status"])

    def strike(self, how, name, seconds, way):
        host, since = self.campus.hosts[name], None
        if how in ("restore", "folders"):
            since, snapshot = self.snapshots[name]
        began = time.time()
        if how == "cut":
            with self.campus.cut(name, None, way):
                time.sleep(seconds)
        elif how == "restart":
            host.restart()
        else:
            before, after = {
                "pause": ([lambda: host.signal(signal.SIGSTOP)], [lambda: host.signal(signal.SIGCONT)]),
                "kill": ([host.kill], [host.start]), "fill": ([host.fill], [host.free]),
                "fillkill": ([host.fill, lambda: time.sleep(3), host.kill, host.start], [host.free]),
                "empty": ([host.kill, host.wipe], [host.start]),
                "restore": ([host.kill, lambda: host.wipe(snapshot)], [host.start]),
                "folders": ([host.kill, lambda: host.wipe(snapshot), lambda: subprocess.call(
                    ["find", host.disk, *"-maxdepth 2 -type f -delete".split()])], [host.start])}[how]
            for step in [*before, lambda: time.sleep(seconds), *after]:
                step()
        self.note("fault", at=began, until=time.time(), host=name, how=how, since=0 if how == "empty" else since)

    def back_up(self, name):
        if name.startswith(("recorder", "control")):
            self.snapshots[name] = time.time(), self.campus.hosts[name].snapshot()

    def make_trouble(self, faults, seed, deadline):
        random = Random(seed)
        while not time.sleep(random.uniform(4, 7)) and time.time() < deadline:
            how, _, role = random.choice(faults.split(",")).partition(":")
            name = random.choice([each for each in self.campus.names if each.startswith(tuple(role.split("/")))])
            if how != "calm":
                with self.busy[name]:
                    self.strike(how, name, random.choice((1, 2, 7, 14)), random.choice(("both", "in", "out")))
                    time.sleep(6 * name.startswith("recorder"))
                    if random.random() < 0.4:
                        self.back_up(name)

    def harvest(self):
        campus, first = self.campus, self.lectures[0]
        self.note("status", answer=campus.command("status", "--wait", "40"))
        for who in self.links:
            self.try_doors(who)
        self.note("transcript", at=time.time(), id=first["id"], lines=list(
            student.Student(campus, "relay-1", first["ticket"], "physics").watch(6).transcript.values()))
        self.end(first)
        self.list_bookings()
        time.sleep(25)
        comes_true(lambda: all(note.get("deleted") or note.get("copy_state") for lecture in self.lectures
                               for host in self.recorders if (note := campus.note_of(host, lecture))), 40)
        self.note("library", answer=campus.command("recording", "list"))
        for lecture in self.lectures:
            text = self.api(f"/attendance?lecture={lecture['id']}")["text"]
            self.note("attendance", id=lecture["id"],
                      rows={each["student"]: int(each["seconds"]) for each in csv.DictReader(text.splitlines())})
            for host in self.recorders:
                self.note("archive", id=lecture["id"], host=host, note=campus.note_of(host, lecture),
                          **campus.archive(host, lecture), **campus.served(host, lecture))


def body(folder):
    campus = Campus(folder, {"control": "attendance_days = 30"}, 1 if option("lone") else 2, 2, keeps_records=True)
    play = Play(campus, ThreadPoolExecutor(64))
    play.note("start")
    lecture = play.open_lecture("physics")
    campus.until_live(lecture)
    campus.swarm(lecture["ticket"], "physics", 20)
    time.sleep(5)
    for name in campus.names:
        play.back_up(name)
    jobs = list(map(play.pool.submit, [play.book, play.revoke, play.hold_seminars, play.try_ended]))
    list(play.pool.map(play.make_trouble, sys.argv[4].split("+"), itertools.count(SEED, 1000),
                       itertools.repeat(time.time() + SECONDS)))
    play.closing.set()
    for job in jobs:
        job.result()
    for path in Path("/proc").glob("[0-9]*/cmdline"):  # only this run's processes are in sight
        with contextlib.suppress(OSError):
            if b"\0swarm\0" in path.read_bytes():
                os.kill(int(path.parent.name), signal.SIGINT)
    time.sleep(3)
    subprocess.check_call("cp -a records judged; cp -a swarm-*/ judged", shell=True, cwd=folder)
    play.harvest()
    for job in play.jobs:
        job.result()
    (folder / "record.json").write_text(json.dumps(play.record))
    for name in play.recorders:
        campus.hosts[name].snapshot().rename(folder / f"last-{name}")
    done = subprocess.run([campus.program, *"check judged --safety-only --report report.json".split()], cwd=folder,
                          capture_output=True, text=True)
    print("holdfast check:", done.stderr if done.returncode == 2 else
          json.loads((folder / "report.json").read_text())["violations"])
    return audit.report(json.loads(json.dumps(play.record)))


main(body)
