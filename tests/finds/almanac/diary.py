#!/usr/bin/env python3
"""diary.py HOLDFAST SEED SECONDS FAULTS [OPTION...]: records clients' requests under faults, for `verdict.py`.

FAULTS lists, with commas: calm, kill, restart, pause, cut, fill, fillkill (a start with a full disk), empty, restore,
disk (slow syncs), stall (writes hang), clock (a step), reboot (with a wrong clock), retire, power (all hosts at once),
failover, and blackout (a failover whose old primary stays silent).
Each may end in `:ROLE/ROLE`. Lists that `+` joins run at once.
OPTIONs: hall, sync or async (PostgreSQL), lone (one recorder), rtmp, spare (one more relay, agent and recorder).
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

import sites
import verdict
from sites import comes_true, iso, lms, student, tally

SEED, SECONDS, FAULTS, OPTIONS = int(sys.argv[2]), int(sys.argv[3]), sys.argv[4], sys.argv[5:]
SECOND_PRESENTER = 7


class Play:
    """What a hall and a campus share: students, captioners, faults and recordings."""

    def __init__(self, site):
        self.site, self.pool, self.record, self.closing = site, ThreadPoolExecutor(96), [], threading.Event()
        self.relays, self.recorders = site.roles["relay"], site.roles["recorder"]
        self.lectures, self.jobs, self.snapshots, self.secrets = [], [], {}, set()
        self.busy = {name: threading.Lock() for name in site.names}

    def note(self, kind, **fields):
        self.record.append({"kind": kind, "at": time.time(), "until": time.time()} | fields)

    def rounds(self, pause, stop=None):
        return itertools.takewhile(lambda _: not (stop or self.closing).wait(pause), itertools.count())

    def start(self, job, *arguments):
        self.jobs.append(self.pool.submit(job, *arguments))

    def probe(self, what, host, *request, **fields):
        began, answer = time.time(), self.site.ask(host, *request, timeout_s=1.5)
        self.note("probe", at=began, what=what, host=host, status=answer["status"], text=str(answer)[:200], **fields)
        return answer

    def admit(self, lecture):
        return choice(self.relays), None, lecture["ticket"]

    def attend(self, lecture):
        for _ in self.rounds(0.2, lecture["over"]):
            relay, who, ticket = self.admit(lecture)
            began, visit = time.time(), student.Student(self.site, relay, ticket, lecture["stream"], lecture["id"])
            if random_stall := uniform(0, 1) < 0.1:
                visit.stall_at = began + 4
            visit.watch(uniform(7, 18), lecture["over"].is_set)
            self.start(lambda visit=visit, who=who, began=began, left=time.time(), stalls=random_stall: self.note(
                "visit", at=began, until=left, id=lecture["id"], who=who, host=visit.host, status=visit.status,
                seated=visit.seated, heard=visit.heard, faults=visit.faults, sources=visit.sources, stalls=stalls,
                frames=visit.frames, refusal=visit.refusal, ending=visit.ending,
                lines=[each[2] for each in visit.lines.values()], pictures=sites.pictures_of(visit)))

    def caption(self, lecture):
        after = ""
        for count in self.rounds(0.7, lecture["over"]):
            began, text = time.time(), f"{lecture['id']} {count}"
            headers = {"Authorization": f"Bearer {lecture['token']}", "Idempotency-Key": secrets.token_hex(8)}
            for _ in self.rounds(0.05, lecture["over"]):
                done = self.site.ask(choice(self.relays), f"/captions?after={after}&lecture={lecture['id']}", text,
                                     headers, 1)
                if done["status"] == 200:
                    after = done["id"]
                    self.note("caption", at=began, id=lecture["id"], text=text)
                if done["status"] in (200, 409):
                    break

    def begin(self, lecture, urls):
        shade = len(self.lectures) % SECOND_PRESENTER
        lecture |= {"over": threading.Event(), "lock": threading.Lock(), "urls": urls}
        self.secrets |= {lecture["ticket"], lecture["token"]}
        self.note("lecture", id=lecture["id"], shade=shade, stream=lecture["stream"])
        lecture["presenter"] = sites.present(self.site, urls, shade)
        self.lectures.append(lecture)
        for job in self.attend, self.attend, self.caption:
            self.start(job, lecture)

    def read_transcript(self, lecture, relay):
        began, visit = time.time(), student.Student(self.site, relay, lecture["ticket"], lecture["stream"]).watch(4)
        if visit.seated and visit.ending == "left":
            self.note("transcript", at=began, id=lecture["id"], host=relay, lines=list(visit.transcript.values()))

    def knock(self):
        for _ in self.rounds(0.5):
            lecture, relay, recorder = choice(self.lectures), choice(self.relays), choice(self.recorders)
            ticket, token = lecture["ticket"], {"Authorization": f"Bearer {lecture['token']}"}
            self.probe("join", relay, f"/join?ticket={ticket}", id=lecture["id"])
            began, answer = time.time(), self.site.ask(recorder, f"/recordings?ticket={ticket}", timeout_s=1)
            if answer["status"] == 200:
                self.note("shelf", at=began, id=lecture["id"], host=recorder,
                          got=[each["lecture"] for each in answer["recordings"]])
            self.probe(*choice([
                ("no ticket", relay, "/join"), ("no ticket", recorder, "/recordings"),
                ("cut ticket", relay, f"/join?ticket={ticket[:-9]}")]
                + [("wrong token", relay, "/captions", "x", {"Authorization": f"Bearer {'x' * 40}"})]
                + [(what, relay, "/captions", text, token) for what, text in (("bad text", "\a"), ("long", "x" * 1001))
                   if lecture is self.lectures[0] and "hall" not in OPTIONS]))

    def delete(self, lecture):
        began, (code, text) = time.time(), self.site.command("recording", "delete", lecture["id"])
        self.note("deletion", at=began, id=lecture["id"], text=text, is_confirmed=code == 0 or "will delete" in text)

    def strike(self, how, name, seconds, way, off):
        site, host, began = self.site, self.site.hosts[name], time.time()
        since, snapshot = self.snapshots[name] if how == "restore" else (0 if how == "empty" else None, None)
        if how not in ("failover", "blackout") and host.process.poll() is not None:
            self.note("crash", host=name, code=host.process.returncode)
        if how == "cut":
            with site.cut(name, None, way):
                time.sleep(seconds)
        elif how == "blackout":
            with site.cut(name):
                site.fail_over()
                site.require_standbys(False)
                time.sleep(20)
            site.make_standby(lambda: site.require_standbys(True, with_standby=True))
        else:
            everyone = [each for each in site.hosts.values() if not each.name.startswith("database")]
            before, after = {
                "restart": ([host.restart], []),
                "pause": ([lambda: host.signal(signal.SIGSTOP)], [lambda: host.signal(signal.SIGCONT)]),
                "kill": ([host.kill], [host.start]), "fill": ([lambda: host.fill()], [lambda: host.free()]),
                "fillkill": ([lambda: host.fill(), lambda: time.sleep(3), host.kill, host.start],
                             [lambda: host.free()]),
                "empty": ([host.kill, lambda: host.wipe()], [host.start]),
                "restore": ([host.kill, lambda: host.wipe(snapshot)], [host.start]),
                "disk": ([lambda: host.sync_takes(seconds / 2)], [lambda: host.sync_takes(0)]),
                "stall": ([lambda: host.stall(True)], [lambda: host.stall(False)]),
                "clock": ([lambda: tally.set_clock(name, off)], [lambda: tally.set_clock(name, 0)]),
                "reboot": ([host.kill, lambda: tally.set_clock(name, off), host.start],
                           [lambda: tally.set_clock(name, 0)]),
                "retire": ([lambda: self.api(f"/hosts/{name}/retire", "")],
                           [lambda: self.api(f"/hosts/{name}/admit", "")]),
                "power": ([lambda: list(self.pool.map(sites.Host.kill, everyone))],
                          [lambda: list(self.pool.map(sites.Host.start, everyone))]),
                "failover": ([lambda: site.fail_over()], [lambda: site.make_standby()])}[how]
            for step in [*before, lambda: time.sleep(seconds * (how != "restart")), *after]:
                step()
        for each in site.names if how == "power" else [name]:
            self.note("fault", at=began, host=each, how=how, since=since, way=way * (how == "cut"),
                      off=off * (how in ("clock", "reboot")))

    def back_up(self, name):
        if "restore" in FAULTS and not name.startswith("database"):
            self.snapshots[name] = time.time(), self.site.hosts[name].snapshot()

    def make_trouble(self, faults, seed, deadline):
        """Each kind of fault comes once before any comes again."""
        random, deck = Random(seed), []
        while not time.sleep(random.uniform(4, 7)) and time.time() < deadline:
            deck = deck or random.sample(faults.split(","), len(faults.split(",")))
            how, _, role = deck.pop().partition(":")
            name = self.site.primary if how in ("failover", "blackout") else random.choice(
                [each for each in self.site.names if each.startswith(tuple(role.split("/")))
                 and (role or not each.startswith("database"))])
            if how != "calm":
                with contextlib.ExitStack() as stack:
                    for each in self.site.names if how == "power" else [name]:
                        stack.enter_context(self.busy[each])
                    self.strike(how, name, random.choice((1, 2, 7, 14)), random.choice(("both", "in", "out")),
                                random.choice((-86400, -7200, -40, -20, 20, 40, 7200, 86400)))
                    time.sleep(6 * (name.startswith("recorder") and how in ("empty", "restore")))
                    if random.random() < 0.5:
                        self.back_up(name)

    def run(self):
        site = self.site
        self.note("start", options=OPTIONS)
        jobs = self.open()
        time.sleep(5)
        for name in site.names:
            self.back_up(name)
        jobs = list(map(self.pool.submit, [*jobs, self.knock]))
        list(self.pool.map(self.make_trouble, FAULTS.split("+"), itertools.count(SEED, 1000),
                           itertools.repeat(time.time() + SECONDS)))
        time.sleep(5)
        self.closing.set()
        for job in jobs:
            job.result()
        for path in Path("/proc").glob("[0-9]*/cmdline"):  # only this run's processes are in sight
            with contextlib.suppress(OSError):
                if b"\0swarm\0" in path.read_bytes():
                    os.kill(int(path.parent.name), signal.SIGINT)
        self.note("status", answer=site.command("status", "--wait", "45"))
        list(self.pool.map(self.read_transcript, itertools.repeat(self.last_open()), self.relays))
        if list(site.folder.glob("swarm-*/")):
            subprocess.check_call("cp -a records judged; cp -a swarm-*/ judged", shell=True, cwd=site.folder)
        self.close()
        self.harvest()
        for job in self.jobs:
            job.result()

    def harvest(self):
        site = self.site
        time.sleep(15)

        def is_settled():
            text = site.command("recording", "list")[1]
            return not any(f" {word} " in text for word in ("recording", "coding", "paused"))

        comes_true(is_settled, 40)
        for attempt in range(4):  # a recorder may still be fetching, or making its copy again
            got = list(self.pool.map(self.read_recording, *zip(*itertools.product(self.lectures, self.recorders))))
            if attempt == 3 or len({(each["id"], len(each["pictures"]) // 30, len(each["played"]))
                                    for each in got if each["frames"]}) <= len({e["id"] for e in got if e["frames"]}):
                break
            time.sleep(8)
        for each in got:
            self.note("archive", **each)
        self.note("library", answer=site.command("recording", "list"))
        for each in [each for each in got[::-1] if len(each["pictures"]) > 300][:1]:
            done = subprocess.run([site.program, "export", self.place(each["host"], each["id"]), "-o", "export.mp4"],
                                  cwd=site.folder, capture_output=True, text=True)
            self.note("export", id=each["id"], host=each["host"], code=done.returncode, text=done.stderr[-200:],
                      pictures=sites.read_film(b"", "-i", site.folder / "export.mp4"))
        self.secrets |= {site.config["fleet"]["secret"], site.config["fleet"]["admin_token"]}
        for name, host in site.hosts.items():
            if not name.startswith("database"):
                text = host.log()
                self.note("log", host=name, secrets=sum(each in text for each in self.secrets),
                          odd=[line for line in text.splitlines() if not (line[:1] + line[-1:]) == "{}"][:3])
                if host.process.poll() is not None:
                    self.note("crash", host=name, code=host.process.returncode)
                if name.startswith("recorder"):
                    host.snapshot()
        if (site.folder / "judged").exists():
            done = subprocess.run([site.program, *"check judged --safety-only --report report.json".split()],
                                  cwd=site.folder, capture_output=True, text=True)
            (site.folder / "check.log").write_text(done.stdout + done.stderr)
            report = json.loads((site.folder / "report.json").read_text()) if done.returncode < 2 else {}
            self.note("swarm", text=done.stderr[-300:], violations=report.get("violations", {}),
                      judged=report.get("judged", {}))

    def place(self, host, name):
        return self.site.hosts[host].disk / host / name

    def read_recording(self, lecture, host):
        copies = [each for each in self.site.recordings(host, lecture["ticket"]) if each["lecture"] == lecture["id"]]
        return {"id": lecture["id"], "host": host, **sites.read_archive(self.place(host, lecture["id"])),
                **(sites.read_copy(self.site, host, copies[0]) if copies else {"pictures": [], "played": []})}


class HallPlay(Play):
    """One lecture after another, each with its own presenter."""

    def open(self):
        self.open_lecture()
        return [self.hold_lectures]

    def open_lecture(self):
        site, used = self.site, [each["id"] for each in self.lectures]

        def awaited():
            name = site.ask(choice(self.relays), f"/join?ticket={site.ticket}", timeout_s=1).get("lecture")
            return name not in used and name

        name = sites.until("the next lecture", awaited, 90)
        self.begin({"id": name, "stream": "lecture", "token": site.config["access"]["caption_token"],
                    "ticket": site.output("ticket", "--bare", "--lecture", name)},
                   [site.url, site.url.replace("relay-1", "relay-2") + "&streamid=backup"])

        def is_live():
            visit = student.Student(site, choice(self.relays), site.ticket, "lecture", name)
            return visit.watch(3, lambda: visit.frames).frames

        if not comes_true(is_live, 25):  # as docs/lectures.md advises
            self.note("lecture start", answer=self.command("lecture", "start"))
            comes_true(is_live, 25)

    def command(self, *words):
        return self.site.command(*words, host=choice(self.site.roles["encoder"]))

    def end(self, lecture):
        """The presenter hangs up first, and the operator repeats the command until it is confirmed."""
        began = time.time()
        lecture["presenter"].send_signal(signal.SIGINT)
        comes_true(lambda: lecture["presenter"].poll() is not None, 3)
        lecture["presenter"].kill()
        sites.until("the end", lambda: self.command("lecture", "end", lecture["id"])[0] == 0, 90, 1)
        self.note("end", at=began, id=lecture["id"])
        lecture["over"].set()

    def hold_lectures(self):
        for count in self.rounds(32):
            self.read_transcript(self.lectures[-1], choice(self.relays))
            self.end(self.lectures[-1])
            time.sleep(2)
            self.open_lecture()
            if count == 2:
                self.delete(self.lectures[1])

    def last_open(self):
        return self.lectures[-1]

    def close(self):
        self.end(self.lectures[-1])


class CampusPlay(Play):
    """One long lecture with sign-in, seminars in turn, and an office that books and revokes."""

    def api(self, path, body=None, key=None, expects=200):
        """Repeats one request at any control host until it is answered."""
        headers = self.site.tokens | {"Idempotency-Key": key or secrets.token_hex(8), "X-Holdfast-Timeout": "5"}
        began = time.time()
        while (answer := self.site.ask(choice(self.site.roles["control"]), path, body, headers, 5))["status"] in (
                0, 202, 503, 504) and time.time() < began + 90:
            time.sleep(0.3)
        self.note("api", at=began, path=path, body=str(body)[:200], status=answer["status"], expects=expects,
                  text=answer.get("text", "")[:200])
        return answer | {"times": {"at": began, "until": time.time()}}

    def change(self, kind, path, body, key=None, **fields):
        answer = self.api(path, body, key)
        if answer["status"] == 200:
            self.note(kind, **answer["times"] | {"id": answer.get("lecture")} | fields)
        return answer

    def insist(self, path, body):
        return comes_true(lambda: (answer := self.api(path, body))["status"] == 200 and answer, 4) or {}

    def open(self):
        self.links, self.platform = {}, lms.Platform(self.site)
        self.site.book("physics", **{"from": iso(time.time() + 9 * 86400), "until": iso(time.time() + 9 * 86400 + 90)})
        self.site.output("course", "link", "7", "--stream", "physics")
        first = self.open_lecture("physics", 3600)
        self.site.until_live(first)
        self.site.swarm(first["ticket"], "physics", 12)
        return [self.book, self.revoke, self.hold_seminars, self.hold_timed, self.refuse]

    def open_lecture(self, stream, length_s):
        start = int(time.time()) + 1
        fields = {"stream": stream, "from": iso(start), "until": iso(start + length_s)}
        name = self.change("opening", "/lectures", fields | {"record": "yes", "class_size": 5}).get("lecture")
        keys, ticket = self.insist(f"/lectures/{name}/keys", ""), self.insist("/tickets", {"lecture": name})
        if not keys or not ticket:
            return self.open_lecture(stream + "x", length_s)
        first, second = ([url for url in keys[kind] if url.startswith("rtmp:" if "rtmp" in OPTIONS else "srt:")]
                         for kind in ("presenter_urls", "backup_urls"))
        lecture = {"id": name, "stream": stream, "fields": fields, "token": keys["caption_token"],
                   "ticket": ticket["ticket"]}
        self.secrets.add(keys["presenter_key"])
        self.begin(lecture, first[:1] + second[1:])
        self.start(self.pause_recording, lecture)
        return lecture

    def admit(self, lecture):
        who, relay = "u" + secrets.token_hex(4), choice(self.relays)
        if lecture["stream"] != "physics":
            ticket = self.site.ask(choice(self.site.roles["control"]), "/tickets",
                                   {"lecture": lecture["id"], "for": who}, self.site.tokens, 1).get("ticket")
            return (relay, who, ticket) if ticket else super().admit(lecture)
        began = time.time()
        try:
            form = self.platform.login(relay, {"sub": who, "name": f"N {who}"})
        except (KeyError, AttributeError, TypeError):
            self.note("launch", at=began, who=who, first=0, second=0, text="no login")
            return super().admit(lecture)
        first, second = (self.platform.request(choice(self.relays), "/lti/launch", *form) for _ in range(2))
        self.note("launch", at=began, who=who, first=first.status, second=second.status, text=first.text[-300:])
        if first.status != 303:
            return super().admit(lecture)
        return relay, who, first.headers["Location"].partition("=")[2]

    def list_bookings(self):
        answer = self.api("/lectures?stream=later")
        if answer["status"] == 200:
            self.note("list", **answer["times"], order=[each["from"] for each in answer["lectures"]], got={
                each["lecture"]: [each["title"], each["class_size"]] for each in answer["lectures"]})

    def book(self):
        start, known, last = int(time.time()) + 86400, {}, None
        for count in self.rounds(0.5):
            slot = choice(list(known)) if known and count % 2 else count
            fields = {"stream": "later", "from": iso(start + 600 * slot), "until": iso(start + 600 * slot + 60)}
            if slot in known and count % 4 == 1:
                self.change("removal", f"/lectures/{known.pop(slot)}/remove", "")
            else:  # a change leaves the class's size out
                last = fields | {"title": f"t{count}"} | ({} if slot in known else {"class_size": 7}), f"key-{count}"
                known[slot] = self.change("booking", "/lectures", *last, title=f"t{count}", slot=slot,
                                          is_change=slot in known).get("lecture")
            if count % 4 == 1:  # a late repeat changes nothing
                self.change("repeat", "/lectures", *last, title=last[0]["title"])
            self.list_bookings()

    def refuse(self):
        site, start = self.site, int(time.time()) + 5 * 86400
        far = {"stream": "far", "from": iso(start), "until": iso(start + 600)}
        early = self.insist("/tickets", {"lecture": self.api("/lectures", far).get("lecture")}).get("ticket")
        for _ in self.rounds(0.7):
            control, now, first = choice(site.roles["control"]), time.time(), self.lectures[0]
            self.probe(*choice([
                ("no token", control, "/lectures"),
                ("no command token", control, "/lectures", far, {"Authorization": site.tokens["Authorization"]}),
                *((what, control, "/lectures", far | body, site.tokens) for what, body in (
                    ("bad name", {"stream": "a b"}), ("no zone", {"from": iso(start)[:-6]}), ("bad field", {"x": 1}),
                    ("taken", {"stream": "physics", "from": iso(now + 600), "until": iso(now + 700)}),
                    ("too large", {"stream": "vast", "class_size": 90000}))),
                ("unknown", control, "/lectures/0123456789abcdef", None, site.tokens),
                *[("too early", choice(self.relays), f"/join?ticket={early}")] * bool(early)]))
            began, answer = time.time(), site.ask(control, f"/lectures/{first['id']}", None, site.tokens, 1)
            if answer["status"] == 200:
                self.note("state", at=began, state=answer["state"], plan=answer.get("plan"), has="input" in answer)
            began, answer = time.time(), site.ask(control, "/hosts", None, site.tokens, 1)
            if answer["status"] == 200:
                self.note("hosts", at=began, states={each["host"]: each["state"] for each in answer["hosts"]})

    def try_doors(self, who):
        for host in self.relays + self.recorders:
            self.probe("door", host, f"{'/join' if host in self.relays else '/recordings'}?ticket={self.links[who]}",
                       who=who)

    def revoke(self):
        for count in self.rounds(1):
            who, undoes = (choice(list(self.links)), True) if count % 3 == 2 and self.links else (f"r{count}", False)
            if link := self.api("/tickets", {"lecture": self.lectures[0]["id"], "for": who}).get("ticket"):
                self.links[who], began = link, time.time()
                code, text = self.site.command("revoke", "--student", who, *["--undo"] * undoes)
                self.note("revocation", at=began, who=who, undoes=undoes, code=code, text=text)
                self.try_doors(who)
                self.try_doors(choice(list(self.links)))

    def pause_recording(self, lecture):
        for _ in self.rounds(uniform(15, 45), lecture["over"]):
            for wanted in ("no", "yes"):
                with lecture["lock"]:
                    if not lecture["over"].is_set():
                        self.change("switch", "/lectures", lecture["fields"] | {"record": wanted}, to=wanted,
                                    of=lecture["id"])
                lecture["over"].wait(uniform(6, 12))

    def end(self, lecture):
        with lecture["lock"]:
            began = time.time()
            comes_true(lambda: self.change("end", f"/lectures/{lecture['id']}/end", "", at=began)["status"] == 200, 5)
            lecture["over"].set()
        self.start(lambda: (time.sleep(6), lecture["presenter"].kill()))  # stays on into the next lecture

    def hold_seminars(self):
        for count in self.rounds(1):
            lecture = self.open_lecture("seminar", 3600)
            if not self.closing.wait(uniform(15, 25)) and count % 2:
                began, second = time.time(), sites.present(self.site, lecture["urls"][:1], SECOND_PRESENTER)
                time.sleep(4)
                second.kill()
                self.note("second presenter", at=began, id=lecture["id"])
            self.closing.wait(10)
            self.end(lecture)
            if count % 3 == 1:
                self.delete(choice(self.lectures[1:-1]))

    def hold_timed(self):
        """These end by the clock, and every other one is made longer."""
        for count in self.rounds(1):
            start = int(time.time())
            fields, ends = {"stream": f"s{count}", "from": iso(start - 45), "until": iso(start + 20)}, start + 20
            name = self.api("/lectures", fields | {"input": "test", "max_mbps": 0.3, "class_size": 1},
                            expects=None).get("lecture")
            ticket = name and self.api("/tickets", {"lecture": name}).get("ticket")
            booked, least = time.time(), ends
            if ticket and count % 2:
                time.sleep(8)
                answer, ends = self.api("/lectures", fields | {"until": iso(start + 30)}, expects=None), start + 30
                least = ends if answer["status"] == 200 and time.time() < start + 19 else least
            while ticket and time.time() < ends + 7 and not self.closing.wait(0.5):
                self.probe("timed", choice(self.relays), f"/join?ticket={ticket}", least=least, most=ends,
                           booked=booked)

    def last_open(self):
        return self.lectures[0]

    def close(self):
        for who in self.links:
            self.try_doors(who)
        self.end(self.lectures[0])
        self.list_bookings()

    def harvest(self):
        super().harvest()
        self.note("students", rows={each["student"]: each["name"]
                                    for each in self.api("/students?find=N").get("students", [])})
        for lecture in self.lectures:
            text = self.api(f"/attendance?lecture={lecture['id']}")["text"]
            self.note("attendance", id=lecture["id"], has_mark=text.startswith("\ufeff"), rows={
                each["student"]: [int(each["seconds"]), each["name"]] for each in csv.DictReader(text.splitlines())})


def body(folder):
    spare = "spare" in OPTIONS
    recorders = 1 if "lone" in OPTIONS else 2 + spare
    database = next((each for each in OPTIONS if each.endswith("sync")), "sqlite")
    play = (HallPlay(sites.Hall(folder, recorders)) if "hall" in OPTIONS
            else CampusPlay(sites.Campus(folder, database, recorders, 2 + spare, 3 + spare)))
    try:
        play.run()
    finally:
        (folder / "record.json").write_text(json.dumps(play.record))
    return verdict.report(json.loads((folder / "record.json").read_text()))


sites.main(body)
