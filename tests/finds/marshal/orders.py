#!/usr/bin/env python3
"""orders.py HOLDFAST [seed=1] [rounds=14]

Random orders and files. After each few, control comes back with its disk, an old one or none, beside a keeper's fault.
Its first answers must have all that it confirmed.
"""
import random
import time

from campus import OPTIONS, Campus, iso, main, sites, until

FIELDS = {"record": ["yes", "no"], "title": ["A", "B", "C"], "class_size": [3, 4, 5]}


class Office:
    def __init__(self, site):
        self.site, now = site, int(time.time())
        self.rows = {f"s{n}": {"stream": f"s{n}", "from": iso(now + wait), "until": iso(now + wait + 3000),
                               "record": "yes", "title": "A", "class_size": 3}
                     for n, wait in enumerate([0, 0, 600, 600, 5000, 5000, 90000, 90000])}
        self.lectures, self.ordered, self.revoked, self.courses = {}, {name: set() for name in self.rows}, set(), {}
        self.ids = {}
        self.read_file()

    def ask(self, path, body=None):
        def answer():
            found = self.site.ask("control-1", path, body, self.site.tokens | {"Idempotency-Key": key}, 15)
            if found["status"] != 200:
                print("   ", path, found)
            return found["status"] in (200, 409) and found

        key = str(time.time())
        return until(path, answer, 60, 0.5)

    def read_file(self):
        row, field = random.choice(list(self.rows.values())), random.choice(list(FIELDS))
        row[field] = random.choice(FIELDS[field])
        self.ask("/timetable", "".join(",".join(map(str, each)) + "\n"
                                       for each in [row, *(each.values() for each in self.rows.values())]))
        for name, row in self.rows.items():
            if (own := self.lectures.setdefault(name, {})) is not None:
                own |= {field: row[field] for field in FIELDS if field not in self.ordered[name]}
        self.ids |= {each["stream"]: each["lecture"] for each in self.ask("/lectures")["lectures"]}

    def order(self):
        name = random.choice(list(self.rows))
        is_new = self.lectures[name] is None
        given = {field: random.choice(FIELDS[field]) for field in random.sample(list(FIELDS), 3 if is_new else 1)}
        answer = self.ask("/lectures", {key: self.rows[name][key] for key in ("stream", "from", "until")} | given)
        if answer["status"] == 200:
            self.lectures[name], self.ids[name] = (self.lectures[name] or {}) | given, answer["lecture"]
            self.ordered[name] |= set(given)
        return name, given

    def remove(self):
        name = random.choice(list(self.rows))
        self.ask(f"/lectures/{self.ids[name]}/remove", "")
        self.lectures[name] = None
        return name

    def revoke(self):
        who = random.choice("xyz")
        self.ask("/revocations" + "/undo" * (who in self.revoked), {"students": [who]})
        self.revoked ^= {who}
        return who

    def link(self):
        course, stream = random.choice("12"), random.choice(["s1", "s2", ""])
        if self.ask("/courses", {"course": course, "stream": stream})["status"] == 200:
            self.courses[course] = stream
        return course, stream

    def differences(self):
        got = sorted((each["stream"], "yes" if each.get("record") else "no", each["title"], each["class_size"])
                     for each in self.ask("/lectures")["lectures"])
        got += sorted(each["student"] for each in self.ask("/revocations")["revocations"])
        got += sorted((each["course"], each["stream"]) for each in self.ask("/courses")["courses"] if each["stream"])
        wanted = sorted((name, *(own[field] for field in FIELDS)) for name, own in self.lectures.items() if own)
        wanted += sorted(self.revoked) + sorted(each for each in self.courses.items() if each[1])
        return got != wanted and ([each for each in got if each not in wanted],
                                  [each for each in wanted if each not in got])


def body(folder):
    random.seed(int(OPTIONS.get("seed", 1)))
    site = Campus(folder, recorder=1)
    platform = sites.lms.Platform(site)
    for course in "12":
        claims = {sites.lms.lti_platform.LTI + "context": {"id": course, "title": course}}
        until("a launch", lambda: platform.launch("relay-1", claims).status < 500 and any(
            each["course"] == course for each in site.api("/courses")["courses"]), pause=2)
    office, control, wrong = Office(site), site.hosts["control-1"], 0
    backups = [None, control.snapshot()]
    for _ in range(int(OPTIONS.get("rounds", 14))):
        keepers = [host for host in site.hosts.values() if list(host.disk.glob("*.catalogue/*"))]
        keeper, fault = random.choice(keepers), random.choice(["none", "wipe", "fill", "stall", "away"])
        if fault == "wipe":
            keeper.kill()
            keeper.wipe()
            keeper.start()
        elif fault in ("fill", "stall"):
            keeper.fill() if fault == "fill" else keeper.stall(True)
        for act in random.choices([office.read_file, office.order, office.remove, office.revoke, office.link],
                                  [2, 5, 1, 2, 2], k=6):
            print(" ", act.__name__, act())
        before = office.differences()
        backups.append(control.snapshot())
        for host in [control, *[keeper] * (fault == "away")]:
            host.kill()
        control.wipe(disk := random.choice([None, *backups]))
        control.start()
        first = office.differences()
        time.sleep(3)
        if fault in ("fill", "stall"):
            keeper.free() if fault == "fill" else keeper.stall(False)
        if fault == "away":
            keeper.start()
        later = office.differences()
        print(f"{fault} at {keeper.name} of {len(keepers)}, disk {disk and disk.name}: {before=}, {first=}, {later=}")
        wrong += bool(before or first or later)
    return not wrong, f"expected all that was confirmed; {wrong} rounds had wrong answers"


main(body)
