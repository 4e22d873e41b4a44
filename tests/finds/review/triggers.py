#!/usr/bin/env python3
"""Plays one trigger or lead on a real campus: triggers.py build/holdfast NAME."""
import ctypes
import importlib
import json
import os
import random
import re
import sqlite3
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parents[1] / "tally"))
rig = importlib.import_module("rig")
Campus, comes_true, until = rig.Campus, rig.comes_true, rig.until


def colours(film):
    pixels = subprocess.run(["ffmpeg", "-v", "error", "-i", film, *("-an -fps_mode passthrough -vf scale=1:1 "
                             "-pix_fmt rgb24 -f rawvideo -").split()], capture_output=True).stdout
    letters = "".join("r" if pixels[at] > pixels[at + 2] else "b" for at in range(0, len(pixels), 3))
    return [(run[0], len(run)) for run in re.findall("r+|b+", letters)]


def pictures(campus, host, link):
    [copy] = until("the recording", lambda: campus.recordings(host, link))
    until("its end", lambda: b"ENDLIST" in campus.fetch(host, copy["url"] + "index.m3u8")[1])
    return len(campus.play_copy(host, copy))


def clock_set_back(folder, restarted=("agent", "relay")):
    campus = Campus(folder, recorder=2)
    lecture = campus.book("physics", record="yes")
    presenter = campus.present(lecture["keys"]["presenter_urls"][0], colour="red")
    campus.until_live(lecture)
    time.sleep(12)
    presenter.kill()
    rig.set_clock("recorder-1", -120)
    hosts = [campus.hosts[name] for role in restarted for name in campus.roles[role]]
    for host in hosts:
        host.kill()
    for host in hosts:
        host.start()
    time.sleep(6)
    campus.present(lecture["keys"]["presenter_urls"][0], colour="blue")
    campus.until_live(lecture)
    time.sleep(20)
    campus.output("lecture", "end", lecture["id"])
    time.sleep(15)
    got = []
    for name in campus.roles["recorder"]:
        [kept] = campus.hosts[name].disk.rglob(lecture["id"])
        code = subprocess.call([campus.program, "export", kept, "-o", folder / f"{name}.mp4"])
        got.append((code, colours(folder / f"{name}.mp4")))
    return all(code == 0 and [colour for colour, count in runs if count > 300] == ["r", "b"] for code, runs in got), (
        f"expected over 300 red pictures and then as many blue at each recorder; got {got}")


def clock_set_back_in_a_power_cut(folder):
    return clock_set_back(folder, ("recorder", "agent", "relay", "control"))


def agents_with_a_wrong_key(folder):
    campus = Campus(folder, agent=3)
    right = campus.config["control"]["public_keys"][0]
    pair = subprocess.check_output([campus.program, "secret", "--pair"], text=True)
    wrong = re.search(r'public_keys = \["(.*)"', pair)
    campus.edit(right, wrong[1])
    for name in ("agent-1", "agent-2"):
        campus.hosts[name].restart()
    campus.edit(wrong[1], right)
    lectures = [campus.book(f"s{number}", input="test", max_mbps=0.5) for number in range(4)]
    live = comes_true(lambda: all(campus.api(f"/lectures/{each['id']}")["state"] == "live" for each in lectures), 40)
    code, text = campus.command("status")
    return live and code == 1 and "takes no plan" in text, f"expected live lectures and the cause; got {live}, {text!r}"


def revoke_at_a_stopped_loop(folder):
    campus = Campus(folder)
    campus.book("physics")
    for call in (0x4206, 0x4207):
        assert ctypes.CDLL(None).ptrace(call, campus.hosts["relay-2"].process.pid, None, None) == 0
    code, text = campus.command("revoke", "--student", "ada")
    return code == 1 and "relay-2" in text, f"expected exit 1, and the relay's name; got {code}, {text!r}"


def unfed_recorders(folder):
    campus = Campus(folder, recorder=3)
    with campus.cut("recorder-1", campus.roles["relay"]), campus.cut("recorder-2", campus.roles["relay"]):
        lecture = campus.book("physics", record="yes")
        campus.present(lecture["keys"]["presenter_urls"][0])
        campus.until_live(lecture)
        time.sleep(30)
        code, text = campus.command("status")
        campus.output("lecture", "end", lecture["id"])
        link = campus.link("physics", "ada")
        count = pictures(campus, "recorder-3", link)
    return count > 850 and code == 1, f"expected 900 pictures, and exit 1; got {count} and {code}, {text!r}"


def damaged_attendance(folder):
    campus = Campus(folder, {"control": "attendance_days = 30"})
    lecture = campus.book("physics", input="test", max_mbps=0.5)
    campus.until_live(lecture)
    links = {who: campus.link("physics", who) for who in ("ada", "bob", "cyd")}
    campus.hosts["control-1"].kill()
    for who, link in links.items():
        campus.seat("relay-2" if who == "cyd" else "relay-1", link, "physics", 8)
    time.sleep(12)
    files = {}
    for name in ("relay-1", "relay-2"):
        campus.hosts[name].stop()
        [files[name]] = campus.hosts[name].disk.glob("*.attendance")
    os.truncate(files["relay-1"], files["relay-1"].stat().st_size - 1)
    files["relay-2"].write_bytes(bytes(files["relay-2"].stat().st_size))
    for name in ("relay-1", "relay-2", "control-1"):
        campus.hosts[name].start()
    time.sleep(12)
    got = re.findall("ada|bob|cyd", campus.output("attendance", "--lecture", lecture["id"]))
    aside = [each.name for file in files.values() for each in file.parent.glob("*.attendance?*")]
    return len(got) >= 1 and len(aside) == 2, f"expected the sound lines, and both files set aside; got {got}, {aside}"


def lost_note(folder):
    campus = Campus(folder, recorder=1)
    lecture, recorder = campus.book("physics", record="yes"), campus.hosts["recorder-1"]
    campus.present(lecture["keys"]["presenter_urls"][0])
    campus.until_live(lecture)
    time.sleep(10)
    campus.output("lecture", "end", lecture["id"])
    link = campus.link("physics", "ada")
    before = pictures(campus, "recorder-1", link)
    recorder.stop()
    next(recorder.disk.rglob("recording.json")).unlink()
    recorder.start()
    after = pictures(campus, "recorder-1", link)
    return after == before > 0, f"expected {before} pictures; got {after}"


def old_relay_with_a_high_revision(folder):
    campus = Campus(folder)
    for verb in 50 * ["retire", "admit"]:
        campus.api(f"/hosts/relay-1/{verb}", "")
    time.sleep(2)
    others = [host for name, host in campus.hosts.items() if name != "relay-3"]
    for host in campus.hosts.values():
        host.kill()
    for host in others:
        subprocess.check_call(["find", host.disk, "-mindepth", "1", "-delete"])
        host.start()
    until("the hosts", lambda: len(campus.states()) == 5)
    lecture = campus.book("physics", input="test", max_mbps=0.5)
    campus.until_live(lecture)
    student = campus.seat("relay-1", lecture["ticket"], "physics", 30)
    campus.hosts["relay-3"].start()
    time.sleep(15)
    got = time.time() - student.heard < 1, campus.api(f"/lectures/{lecture['id']}")["state"]
    return got == (True, "live") and bool(campus.seat("relay-2", lecture["ticket"], "physics", 5).seated), (
        f"expected the class to watch on; got {got}")


def long_lock(folder):
    campus = Campus(folder, {"control": "attendance_days = 30"}, relay=6)
    lectures = [campus.book(stream, input="test", max_mbps=0.5) for stream in ("a", "b")]
    for lecture in lectures:
        campus.until_live(lecture)
        for number in campus.api(f"/lectures/{lecture['id']}")["plan"]["relays"]:
            campus.seat(f"relay-{number}", campus.link(lecture["stream"], f"s{number}"), lecture["stream"], 200)
    database = sqlite3.connect(campus.hosts["control-1"].disk / "catalogue.sqlite", timeout=30)
    database.execute("BEGIN IMMEDIATE")
    time.sleep(120)
    listed = campus.command("lecture", "list")[0]
    database.rollback()
    ended = campus.command("lecture", "end", lectures[0]["id"])[0]
    time.sleep(12)
    seconds = [int(row.split(",")[6]) for row in campus.output("attendance", "--stream", "a").splitlines()[1:]]
    return (listed, ended) == (0, 0) and len(seconds) >= 3 and min(seconds) >= 120, (
        f"expected exits of 0, and 120 s of attendance; got {listed}, {ended} and {seconds}")


def unconfirmed_later_end(folder):
    campus = Campus(folder, recorder=1)
    lecture = campus.book("physics", 60, record="yes")
    presenter = campus.present(lecture["keys"]["presenter_urls"][0])
    campus.until_live(lecture)
    link = campus.link("physics", "ada")
    students = [campus.seat(name, lecture["ticket"], "physics", 120) for name in campus.roles["relay"]]
    with campus.cut("control-1", campus.roles["relay"]):
        longer = campus.command("lecture", "add", "--stream", "physics", "--from", lecture["fields"]["from"],
                                "--until", rig.iso(time.time() + 3600))
        presenter.terminate()
        is_told = comes_true(lambda: all(each.refusal for each in students), 70)
    is_over = comes_true(lambda: campus.api(f"/lectures/{lecture['id']}")["state"] == "ended", 20)
    is_kept = comes_true(lambda: [each["ended"] for each in campus.recordings("recorder-1", link)] == [True], 40)
    got = longer[0] != 0, is_told, is_over, is_kept, campus.command("status", "--wait", "30")[0] == 0
    return all(got), f"expected no confirmation, one end for all, a recording and a green status; got {got}, {longer}"


def one_pool_host(folder):
    campus = Campus(folder, agent=1)
    lecture = campus.book("physics")
    campus.present(lecture["keys"]["presenter_urls"][0])
    campus.until_live(lecture)
    time.sleep(20)
    code, text = campus.command("status", "--wait", "20")
    return code == 0, f"expected exit 0; got {code}, {json.dumps(text)}"


def catalogue(campus):
    return sqlite3.connect(campus.hosts["control-1"].disk / "catalogue.sqlite", timeout=30, check_same_thread=False)


def state_and_doors(campus, lecture):
    return (campus.api(f"/lectures/{lecture['id']}")["state"],
            {campus.ask(name, f"/join?ticket={lecture['ticket']}")["status"] for name in campus.roles["relay"]})


def longer_under_a_lock(folder):
    campus = Campus(folder)
    lecture, ends = campus.book("physics", 60, input="test", max_mbps=0.5), int(time.time()) + 60
    campus.until_live(lecture)
    time.sleep(ends - 3 - time.time())
    (database := catalogue(campus)).execute("BEGIN IMMEDIATE")
    threading.Timer(6, database.rollback).start()
    fields = lecture["fields"] | {"until": rig.iso(ends + 3600)}
    longer = campus.ask("control-1", "/lectures", fields, campus.tokens, 20)
    time.sleep(135)
    got = state_and_doors(campus, lecture)
    return got == (("live", {200}) if longer["status"] == 200 else ("ended", {410})), (
        f"expected it to be live if and only if the change was confirmed; got {longer['status']} and {got}")


def restore_after_an_end_by_time(folder):
    campus = Campus(folder)
    lecture, control = campus.book("physics", input="test", max_mbps=0.5), campus.hosts["control-1"]
    campus.until_live(lecture)
    catalogue(campus).backup(backup := sqlite3.connect(":memory:"))
    campus.api("/lectures", lecture["fields"] | {"until": rig.iso(time.time() + 60)})
    time.sleep(240)
    control.stop()
    backup.backup(catalogue(campus))
    control.start()
    time.sleep(15)
    got = state_and_doors(campus, lecture)
    return got == ("ended", {410}), f"expected it to stay ended; got {got}"


def helm_that_hears_one_host(folder):
    campus = Campus(folder, control=2)
    first = campus.book("physics", input="test", max_mbps=0.5)
    campus.until_live(first)
    spare, helm = sorted(campus.roles["control"],
                         key=lambda name: campus.ask(name, "/hosts", None, campus.tokens)["steers"])

    def ask(path, body=None):
        return campus.ask(spare, path, body, campus.tokens, 10)
    before = ask(f"/lectures/{first['id']}")["plan"]
    with campus.cut(helm, [*campus.roles["agent"], *campus.roles["ingest"], "relay-2", "relay-3"]):
        second = campus.book("maths", input="test", max_mbps=0.5)
        is_live = comes_true(lambda: ask(f"/lectures/{second['id']}")["state"] == "live", 30)
        time.sleep(20)
        after = ask(f"/lectures/{first['id']}")["plan"]
    return is_live and before == after, f"expected a live lecture, and the other's plan kept; got {is_live}, {after}"


def change_to_the_test_picture(folder):
    campus = Campus(folder)
    lecture = campus.book("physics")
    presenter = campus.present(lecture["keys"]["presenter_urls"][0])
    campus.until_live(lecture)
    change = campus.ask("control-1", "/lectures", lecture["fields"] | {"input": "test"}, campus.tokens, 20)
    time.sleep(10)
    got = change["status"], presenter.poll(), state_and_doors(campus, lecture)
    return got == (409, None, ("live", {200})), f"expected a refusal, and the presenter on the air; got {got}"


def two_clocks_a_day_ahead(folder):
    campus, start = Campus(folder), time.time() + 86400
    today = campus.book("physics", input="test", max_mbps=0.5)
    tomorrow = campus.book("physics", **{"from": rig.iso(start), "until": rig.iso(start + 3600)})
    campus.until_live(today)
    for seconds in (86400, 0):
        for name in ("control-1", "relay-1"):
            rig.set_clock(name, seconds)
        time.sleep(10)
    got = state_and_doors(campus, today), state_and_doors(campus, tomorrow)[0]
    return got == (("live", {200}), "planned"), f"expected today's lecture alone to be on; got {got}"


def odd_requests_under_a_lock(folder):
    campus, dice = Campus(folder, {"control": "attendance_days = 30"}), random.Random(1)
    lecture, database = campus.book("physics"), catalogue(campus)
    odd = [None, True, -1, 0, 2**64, 1e308, "", "x" * 5000, "\0", "\ud800", "9999-12-31T23:59:59Z", [], [None], {}]
    bodies = {"/lectures": lecture["fields"] | {"stream": "b", "title": "t", "site": "", "record": "no", "max_mbps": 1},
              "/tickets": {"stream": "physics", "until": lecture["fields"]["until"], "for": "ada", "from": None},
              "/revocations": {"students": ["ada"], "links": [], "ids": [], "stream": "physics"},
              "/revocations/undo": {"students": ["ada"], "ids": []}, "/courses": {"course": "7", "stream": "physics"}}
    requests = [(path, body | {field: value}) for path, body in bodies.items() for field in body for value in odd]
    requests += [(path, json.dumps(value)) for path in (*bodies, "/timetable") for value in odd]
    requests += [(path + value, None) for value in ("", "-1", "9" * 40, "%00", "%ff", "%") for path in (
        "/lectures/", "/lectures?since=", "/lectures?stream=", "/students?find=", "/attendance?lecture=")]
    dice.shuffle(requests)
    statuses = Counter()
    with ThreadPoolExecutor(16) as pool:
        for first in range(0, len(requests), 16):
            database.execute("BEGIN EXCLUSIVE")
            answers = pool.map(lambda each: campus.fetch("control-1", *each, campus.tokens, 20)[0],
                               requests[first:first + 16])
            time.sleep(1)
            database.rollback()
            statuses.update(answers)
    return campus.hosts["control-1"].process.poll() is None and not statuses[0] + statuses[500], (
        f"expected control to live, and to answer each with a cause; got {dict(statuses)}")


rig.main(globals()[sys.argv[2]])
