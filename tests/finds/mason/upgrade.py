#!/usr/bin/env python3
"""upgrade.py OLD NEW [campus|hall] [--roots FOLDER]

Upgrades a running campus, and then a running hall, from the packages in the folder OLD to those in NEW.
It exits 0 if all that was stored opens whole, 1 if not, and 2 if it could not run. See README.md.
"""
import argparse
import hashlib
import secrets
import subprocess
import sys
import threading
import time
from pathlib import Path

from machines import CONFIG, HERE, STATE, Campus, Hall, Machine, each, furnish, kit
from student import read_archive

parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("old", type=Path)
parser.add_argument("new", type=Path)
parser.add_argument("site", nargs="?", choices=("campus", "hall"))
parser.add_argument("--roots", type=Path)
ARGS = parser.parse_args()
TESTS = next(tests for tests in (HERE.parents[1], ARGS.new.resolve().parent / "tests") if (tests / "kits").exists())
sys.path.append(str(TESTS / "operations"))
import lms  # noqa: E402

BEGAN, RIGHT, WRONG = time.time(), [], []


def check(what, is_right, seen=""):
    (RIGHT if is_right else WRONG).append(what)
    print(f"{time.time() - BEGAN:4.0f} s {'ok   ' if is_right else 'WRONG'} {what}", "" if is_right else seen)


def passes(site, when, *words, host=None):
    code, text = site.command(*words, host=host)
    check(f"{when}: {' '.join(words)}", code == 0, text)


def caption(site, token, text):
    headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": secrets.token_hex(8)}
    return kit.comes_true(
        lambda: site.ask(secrets.choice(site.roles["relay"]), "/captions", text, headers)["status"] == 200, 30)


class Lesson:
    """A presenter and a captioner."""

    def __init__(self, site, url, token, ticket, stream, lecture):
        self.site, self.ticket, self.id, self.lines, self.is_over = site, ticket, lecture, [], False
        self.presenter = site.present(url)
        self.student = kit.until("a picture", lambda: self.visit(stream))

        def write():
            while not self.is_over:
                if caption(site, token, text := f"línea {len(self.lines)} {secrets.token_hex(2)}"):
                    self.lines.append(text)
                time.sleep(1)

        self.captioner = threading.Thread(target=write, daemon=True)
        self.captioner.start()

    def visit(self, stream):
        student = self.site.seat("relay-1", self.ticket, stream)
        kit.comes_true(lambda: student.frames or student.refusal is not None or student.ending != "left", 20)
        return student.frames and student

    def end(self, *words):
        self.is_over = True
        self.captioner.join()
        time.sleep(1.5)
        self.presenter.terminate()
        self.presenter.wait()
        time.sleep(1.5)
        self.site.output("lecture", "end", *words)


def holding(site, host, lecture, ticket):
    """All that a recorder has of a lecture, once it serves its whole copy."""
    for listed in site.recordings(host, ticket):
        if listed["lecture"] == lecture and b"ENDLIST" in site.fetch(host, listed["url"] + "index.m3u8")[1]:
            held = read_archive(site.hosts[host].state / host / lecture)
            text = site.fetch(host, listed["url"] + "captions.vtt")[1].decode()
            return held | {"captions": set(held["captions"]), "title": listed["title"], "started": listed["started"],
                           "pictures": [number for number, _ in site.play_copy(host, listed)],
                           "subtitles": [line for line in text.splitlines() if line.startswith("línea")]}


def brief(value):
    return f"{len(value)} of them" if len(str(value)) > 600 else value


def compare(what, before, now):
    differences = {key: (brief(before[key]), brief(now[key])) for key in before if now and before[key] != now[key]}
    check(what, now and not differences, differences or "nothing is served")


def both_hold(site, when, shelf):
    for name, (lesson, before) in shelf.items():
        for host in site.roles["recorder"]:
            now = kit.comes_true(lambda: holding(site, host, lesson.id, lesson.ticket), 45)
            if now and abs(now["started"] - before["started"]) <= 2:  # 0.6.0 dated entries by their arrival
                now["started"] = before["started"]
            compare(f"{when}: {host} has the {name} recording, of {len(before['pictures'])} pictures", before, now)


def shelve(site, lesson, host="recorder-1"):
    held = kit.until("a copy", lambda: holding(site, host, lesson.id, lesson.ticket))
    assert len(held["pictures"]) > 30 and held["sound"] and held["subtitles"]
    return lesson, held


def is_whole(site, what, lesson, most_back=0):
    """Gives it as `shelve` does."""
    held = shelve(site, lesson)[1]
    numbers = held["pictures"]
    steps = [b - a for a, b in zip(numbers, numbers[1:])]
    check(f"{what} plays {len(numbers)} pictures, in steps of {min(steps)} to {max(steps)}",
          -most_back <= min(steps) and max(steps) <= 20,
          [numbers[max(0, at - 3):at + 5] for at, step in enumerate(steps) if not 0 <= step <= 3])
    check(f"{what} has its {len(lesson.lines)} captions once and in order", held["subtitles"] == lesson.lines,
          (held["subtitles"], lesson.lines))
    missed = [frame for frame in lesson.student.frames if frame[2] < 3 and frame[1] not in held["frames"]]
    check(f"{what} has the {len(lesson.student.frames)} frames that a student verified",
          not missed and not lesson.student.faults, (missed[:5], lesson.student.faults[:5]))
    return lesson, held


def files(site):
    return {name: hashlib.sha256(host.sh(f"cat {CONFIG}").encode()).hexdigest() for name, host in site.hosts.items()}


def admissions(site, tickets):
    return {f"{name} at {host}": (answer := site.ask(host, f"{path}?ticket={ticket}")).get("code", answer["status"])
            for name, ticket in tickets.items()
            for role, path in (("relay", "/join"), ("recorder", "/recordings")) for host in site.roles[role]}


def open_to_group(host):
    host.run("chmod", "-R", "g+r", STATE)  # once, as the changelog says. A draft may vanish meanwhile.


def finish(site, shelf, deleted, stored):
    before = stored()
    each(Machine.kill, site.hosts.values())
    each(Machine.start, site.hosts.values())
    time.sleep(5)
    compare("after all servers were killed: all that is stored", before, stored())
    both_hold(site, "after all servers were killed", shelf)
    listed = site.output("recording", "list")
    check("the list has each recording as ready", listed.count(" ready ") == len(shelf), listed)
    check("the deleted recording stays away", deleted not in listed and not any(
        list((host.state / name / deleted).glob("*.hfa")) for name, host in site.hosts.items()), listed)
    for name, (lesson, _) in shelf.items():
        passes(site, name, "export", f"{STATE}/recorder-2/{lesson.id}", "-o", f"/tmp/{name}.mp4", host="recorder-2")
    for name, host in site.hosts.items():
        copy = f"tar --exclude agent-*.encoders -cf /tmp/all.tar {STATE}"  # only sockets are there; see find 04
        codes = [host.run(*f"setpriv --reuid nobody --regid nogroup {groups} {copy}".split())
                 for groups in ("--clear-groups", "--groups holdfast")]
        stale = [server.pid for server in host.servers.values()
                 if "deleted" in str(Path(f"/proc/{server.pid}/exe").readlink())]
        changed = host.sh(f"dpkg --verify {host.package} | grep -v /doc/ || true")
        check(f"{name} runs the new package", not stale and not changed, (stale, changed))
        check(f"only the group can copy the state of {name}", "denied" in codes[0][1] and "denied" not in codes[1][1],
              codes)
    return not WRONG, f"expected all to hold; {len(RIGHT)} checks held, and {len(WRONG)} did not: {WRONG}"


def upgrade_campus(folder):
    campus = Campus(folder, lms.SETTINGS | {"control": "attendance_days = 30"}, ARGS.roots)
    platform, office = lms.Platform(campus), campus.hosts["control-1"]
    passes(campus, "old", "doctor")

    def begin(lecture):
        keys = lecture["keys"]
        return Lesson(campus, keys["presenter_urls"][0], keys["caption_token"], lecture["ticket"], lecture["stream"],
                      lecture["id"])

    def book(stream, **more):
        return campus.book(stream, **{"record": "yes", "title": f"Über {stream}, \"I\"", "max_mbps": 1} | more)

    def sign_in(who):
        answer = platform.launch("relay-2", {"sub": who, "name": f"Zoë {who}", "email": f"{who}@example.edu"})
        return answer.headers["Location"].partition("ticket=")[2].partition("&")[0]

    now = int(time.time())
    (folder / "term.csv").write_text("stream,from,until,title,class_size,record,input\n" + "".join(
        f"course{n % 7},{kit.iso(now + 7200 * n)},{kit.iso(now + 7200 * n + 3600)},\"Teil {n}, 数学\",{5 + n},"
        f"{'yes' if n % 2 else 'no'},{'' if n % 3 else f'rtsp://user:pass{n}@{kit.dns(kit.CLIENTS)}/hall'}\n"
        for n in range(1, 61)))
    campus.output("lecture", "add", "--csv", "/srv/kit/term.csv")
    term = [row["lecture"] for row in campus.api("/lectures")["lectures"]]
    campus.output("lecture", "remove", term[0])
    campus.output("lecture", "end", term[1])
    booked = [book(stream) for stream in ("physics", "paused", "deleted")]
    campus.output("course", "link", "7", "--stream", "physics")
    plain, paused, deleted = each(begin, booked)
    tickets = {who: sign_in(who) for who in ("ada", "bob", "cyd", "dee")}
    tickets |= {who: campus.link("physics", who) for who in ("eve", "fay")}
    tickets["course"] = campus.output("ticket", "--bare", "--stream", "physics", "--valid", "120d")
    for who in ("ada", "bob", "eve"):
        campus.seat("relay-2", tickets[who], "physics")
    for record, seconds in (("yes", 2), ("no", 3), ("yes", 4), ("no", 4)):
        campus.api("/lectures", booked[1]["fields"] | {"record": record})
        time.sleep(seconds)
    each(lambda lesson: lesson.end(lesson.id), (plain, paused, deleted))
    for words in (["--student", "bob"], ["--student", "cyd", "--stream", "physics"], ["--link", tickets["eve"]],
                  ["--student", "dee"], ["--undo", "--student", "dee"]):
        campus.output("revoke", *words)
    shelve(campus, deleted)
    campus.output("recording", "delete", deleted.id)
    shelf = {"plain": shelve(campus, plain), "paused": shelve(campus, paused)}
    both_hold(campus, "old", shelf)
    campus.hosts["recorder-2"].stop()
    time.sleep(7)
    lone = begin(book("lone"))
    time.sleep(6)
    lone.end(lone.id)
    shelf["lone"] = shelve(campus, lone)
    campus.hosts["recorder-2"].start()
    campus.output("status", "--wait", "60")
    live = begin(book("physics"))
    later = book("later", **{"from": kit.iso(now + 3000)})
    campus.seat("relay-1", tickets["ada"], "physics")
    seated_at = time.time()
    gaps = campus.crowd(tickets["course"], "physics", 900)
    assert not holding(campus, "recorder-2", lone.id, lone.ticket), "the old version has made a second copy"

    def stored():
        rows = campus.api("/lectures")["lectures"]
        fields = "lecture stream from until title class_size record max_mbps site".split()
        keys = [campus.ask("control-1", f"/lectures/{lecture}/keys", "", campus.tokens)
                for lecture in (*term[2:], later["id"])]
        return {"files": files(campus), "bookings": [[row.get(field) for field in fields] for row in rows],
                "states": [row["state"] for row in rows if row["lecture"] in (*term, plain.id, lone.id)],
                "keys": [[key[field] for field in ("presenter_key", "caption_token")] + [key.get("input")]
                         for key in keys],
                "courses": campus.api("/courses")["courses"], "students": campus.api("/students?find=Zo")["students"],
                "revocations": campus.api("/revocations")["revocations"],
                "attendance": campus.output("attendance", "--lecture", plain.id)} | admissions(campus, tickets)

    before = stored()
    assert before["attendance"].count("\n") == 3 and before["bob at recorder-2"] == "revoked", before
    each(lambda host: host.install("new"), campus.hosts.values())
    passes(campus, "installed", "status")
    for name in ("control-1", *campus.roles["recorder"], *campus.roles["agent"], *reversed(campus.roles["relay"])):
        seated_for = time.time() - seated_at
        campus.hosts[name].restart(campus.hosts[name].units[0])
        passes(campus, f"{name} restarted", "status", "--wait", "60")
        compare(f"{name} restarted: all that is stored", before, stored())
    passes(campus, "all but the ingest", "doctor")
    check("the removed lecture stays so", campus.api(f"/lectures/{term[0]}")["state"] == "removed")
    check(f"the pages' longest gaps are {(worst := gaps())} s", len(worst) == 6 and worst[-1] < 0.5)
    live.end(live.id)
    office.restart("ingest@1")
    passes(campus, "ingest restarted", "status", "--wait", "60")
    shelf["live"] = is_whole(campus, "the live lecture", live)
    row = campus.output("attendance", "--lecture", live.id).splitlines()[-1]
    check(f"a student who sat {seated_for:.0f} s has that attendance", '"ada"' in row
          and -6 < int(row.split(",")[-3]) - seated_for < 30, row)
    both_hold(campus, "upgraded", shelf)
    each(open_to_group, campus.hosts.values())
    check("a sign-in gives a ticket that the recorders take", campus.recordings("recorder-2", sign_in("ada")))

    # The changelog's optional step. A lecture that the old version booked then gets its new key.
    secret = office.sh("holdfast secret")
    for name in ("control-1", *campus.roles["agent"]):
        campus.hosts[name].sh(f"sed -i '/^\\[control\\]/a input_secret = \"{secret}\"' {CONFIG}")
    each(Machine.restart, campus.hosts.values())
    passes(campus, "with an input secret", "status", "--wait", "60")
    check("the inputs are as they were", [key[1:] for key in stored()["keys"]] == [key[1:] for key in before["keys"]])
    fresh = begin(book("course1"))
    time.sleep(6)
    fresh.end(fresh.id)
    shelf["next"] = is_whole(campus, "the next lecture", fresh)
    passes(campus, "new", "doctor")
    time.sleep(3)
    return finish(campus, shelf, deleted.id, stored)


def upgrade_hall(folder):
    hall = Hall(folder, ARGS.roots)
    tickets = {who: hall.output("ticket", "--bare", "--valid", "120d", "--for", who) for who in ("ada", "bob", "eve")}
    tickets["course"] = hall.output("ticket", "--bare", "--valid", "120d")
    revoked = hall.command("revoke", "--student", "bob", "--link", tickets["eve"])[1]
    line = next(line.strip() for line in revoked.splitlines() if line.strip().startswith("revoked ="))
    for name, host in hall.hosts.items():
        host.sh(f"sed -i '/^\\[access\\]/a {line}' {CONFIG}")
        if kit.role_of(name) != "encoder":
            host.reload()

    def begin():
        ticket = kit.until("a link", lambda: (made := hall.command("ticket", "--bare", "--lecture", "next"))[0] == 0
                           and made[1])
        lesson = Lesson(hall, hall.url, hall.config["access"]["caption_token"], ticket, "lecture", None)
        lesson.id = hall.ask("relay-1", f"/join?ticket={ticket}")["lecture"]
        return lesson

    def give():
        lesson = begin()
        time.sleep(7)
        lesson.end()
        time.sleep(3)
        return lesson

    # The first lecture is given before the second recorder is added.
    hall.hosts["recorder-2"].stop()
    first = hall.hosts["recorder-1"]
    first.sh(f"cp {CONFIG} /tmp/whole; sed -i '/^\\[recorders.2\\]/,/^$/d' {CONFIG}")
    first.restart()
    shelf = {"lone": shelve(hall, give())}
    first.sh(f"cat /tmp/whole >{CONFIG}")
    first.restart()
    time.sleep(5)
    hall.hosts["recorder-2"].start()
    shelf["plain"] = shelve(hall, give())
    deleted = shelve(hall, give())[0]
    hall.output("recording", "delete", deleted.id)
    live = begin()
    passes(hall, "old", "status", "--wait", "60")
    gaps = hall.crowd(tickets["course"], "lecture", 900)
    lone = shelf["lone"][0]
    assert not holding(hall, "recorder-2", lone.id, lone.ticket), "the old version has made a second copy"
    tickets |= {name: lesson.ticket for name, (lesson, _) in shelf.items()}

    def stored():
        return {"files": files(hall), "lecture": hall.ask("relay-2", f"/join?ticket={tickets['ada']}").get("lecture"),
                "lists": {name: [each["lecture"] for each in hall.recordings("recorder-1", ticket)]
                          for name, ticket in tickets.items()}} | admissions(hall, tickets)

    before = stored()
    assert before["bob at recorder-2"] == before["eve at relay-3"] == "revoked", before
    for name in (*hall.roles["recorder"], "relay-3", *hall.roles["encoder"], "relay-2"):
        hall.hosts[name].install("new")
        hall.hosts[name].restart()
        passes(hall, f"{name} restarted", "status", "--wait", "60")
        time.sleep(1)
        compare(f"{name} restarted: all that is stored", before, stored())
    check(f"the pages' longest gaps are {(worst := gaps())} s", len(worst) == 6 and worst[-1] < 0.5)
    live.end()
    hall.hosts["relay-1"].install("new")  # it copies the call, so it waits for the lecture's end
    hall.hosts["relay-1"].restart()
    # A relay of 0.6.0 gives an encoder that joins 500 ms of old bytes, so a takeover can repeat as much.
    shelf["live"] = is_whole(hall, "the live lecture", live, most_back=15)
    both_hold(hall, "upgraded", shelf)
    each(open_to_group, hall.hosts.values())
    fresh = begin()
    passes(hall, "new", "status", "--wait", "60")
    passes(hall, "new", "doctor")
    time.sleep(3)
    fresh.end()
    shelf["next"] = is_whole(hall, "the next lecture", fresh)
    check("no id is used again", len({lesson.id for lesson, _ in shelf.values()} | {deleted.id}) == 5)
    return finish(hall, shelf, deleted.id, stored)


def body(folder):
    furnish(folder, ARGS.old.resolve(), ARGS.new.resolve(), TESTS)
    return {"campus": upgrade_campus, "hall": upgrade_hall}[ARGS.site](folder)


if __name__ == "__main__":
    if ARGS.site:
        kit.main(body)
    roots = ["--roots", ARGS.roots] if ARGS.roots else []
    codes = {site: subprocess.call(["timeout", "-s", "KILL", "295", sys.executable, "-B", __file__, ARGS.old, ARGS.new,
                                    site, *roots]) for site in ("campus", "hall")}
    print("expected 0 of both; they gave", codes)
    sys.exit(1 if 1 in codes.values() else 2 if any(codes.values()) else 0)
