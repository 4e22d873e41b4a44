#!/usr/bin/env python3
"""Campuses whose relays have `relays.toml`. The second argument names a case."""
import shutil
import signal
import sys
import threading
import time

from stayers import CONTROL, Campus, Sender, address, comes_true, kit, main, say, until


class Parted(Campus):
    def file_of(self, host):
        own = self.folder / "relays.toml"
        return own if own.exists() and host.startswith("re") else super().file_of(host)


def on_air(folder, seconds, way="srt", **options):
    campus = Parted(folder, takes_all=True, **options)
    lecture = campus.book("physics", seconds, **{"from": kit.iso(time.time() - 100)})
    sender = Sender(campus, "first", address(lecture, way[:4].strip("+")) + "&latency=3000000" * ("+" in way), "red")
    until("the lecture", lambda: campus.shown(lecture["ticket"], "physics") == "red")
    return campus, lecture, sender


def doors(campus, lecture):
    return [campus.ask(each, f"/join?ticket={lecture['ticket']}").get("code", "open") for each in campus.roles["relay"]]


def end(folder, then):
    """Control is down, the time is over and the presenter has left."""
    campus, lecture, sender = on_air(folder, 600)
    students = [campus.seat(each, lecture["ticket"], "physics") for each in campus.roles["relay"]]
    campus.api("/lectures", lecture["fields"] | {"until": kit.iso(time.time() + 8)})
    time.sleep(2)
    campus.hosts["control-1"].kill()
    if then == "overrun":
        time.sleep(8)
        with campus.cut("agent-1"):
            time.sleep(16)
        time.sleep(8)
        with campus.cut("agent-2"):
            time.sleep(16)
        time.sleep(5)
        came = [each.refusal for each in students]
        return 7 not in came, f"expected no end; refusals {came}"
    if then.startswith("split"):
        if "blip" in then:
            time.sleep(8)
            with campus.cut("first"):
                time.sleep(2.5)
            time.sleep(8)
        side = [f"agent-{then[-1]}", "relay-3"]
        rest = [each for each in campus.names if each not in side]
        with campus.cut(side[0], rest), campus.cut(side[1], rest):
            time.sleep(5 if CONTROL else 18)
        time.sleep(12)
        came = [each.refusal for each in students]
        shown = [campus.shown(lecture["ticket"], "physics", each) for each in campus.roles["relay"]]
        return set(shown) == {"red"}, f"expected the presenter, who never stopped; refusals {came}, shown {shown}"
    sender.stop()
    comes_true(lambda: all(each.refusal is not None for each in students), 25)
    say([each.refusal for each in students], doors(campus, lecture))
    before = doors(campus, lecture)
    if then == "restart" and not CONTROL:
        campus.hosts["relay-3"].restart()
    if then == "both":
        campus.hosts["relay-2"].restart()
        campus.hosts["relay-3"].restart()
    if then == "quiet":
        campus.hosts["relay-3"].restart()
        time.sleep(30)
    else:
        Sender(campus, "first", address(lecture, "srt"), "blue")
    time.sleep(12)
    came = campus.shown(lecture["ticket"], "physics")
    return "blue" not in came, f"expected an ended lecture; doors {before}, then {doors(campus, lecture)}, shown {came}"


def place(folder, way, fault):
    """A second presenter keeps calling the other ingest host."""
    campus, lecture, _ = on_air(folder, 600, way)
    Sender(campus, "second", address(lecture, "srt", 2), "blue")
    time.sleep(5)
    host = campus.hosts["ingest-1"]
    if fault in ("cut", "host"):
        with campus.cut("first" if fault == "cut" else "ingest-1", [*campus.names, "first"]):
            time.sleep(8)
    elif fault == "stall":
        host.signal(signal.SIGSTOP)
        time.sleep(7)
        host.signal(signal.SIGCONT)
    else:
        host.restart()
    time.sleep(22)
    came = campus.shown(lecture["ticket"], "physics")
    return came == "red", f"expected the presenter who was on (red); a student is shown {came}"


def secret(folder, then):
    campus = Parted(folder, ingest=1)
    graph = "lavfi:testsrc=s=160x90:r=30" + ",null" * 93
    lecture = campus.book("physics", input=graph)
    campus.until_live(lecture)
    control = campus.hosts["control-1"]
    control.kill()
    shutil.rmtree(control.disk)
    control.disk.mkdir()
    for file in folder.glob("catalogue*"):
        file.unlink()
    if then == "new":
        campus.edit(campus.config["control"]["input_secret"], "n" * 32)
    control.start()
    say(campus.api("/lectures"))
    time.sleep(5)
    came = campus.api(f"/lectures/{lecture['id']}/keys", "")["input"]
    say(campus.command("status"))
    say([each for each in folder.glob("disks/relay*/*") if each.is_file() and b"testsrc" in each.read_bytes()])
    for path in ("/lectures", f"/lectures/{lecture['id']}", "/status", "/timetable", "/hosts"):
        answer = campus.fetch("control-1", path, None, {"Authorization": campus.tokens["Authorization"]})
        say(path, answer[0], b"testsrc" in answer[1])
    return came == graph, f"expected the booked input; came {came[:40]}"


def empty(folder, wait):
    """An operator's request reaches an emptied control host before any other host does."""
    campus, lecture, _ = on_air(folder, 600)
    control = campus.hosts["control-1"]
    control.kill()
    shutil.rmtree(control.disk)
    control.disk.mkdir()
    answers, path = [], f"/lectures/{lecture['id']}/end"

    def ask():
        while not (status := campus.ask("control-1", path, "", campus.tokens, 10)["status"]):
            time.sleep(0.01)
        answers.append(status)
    askers = [threading.Thread(target=ask) for _ in range(3)]
    for each in askers:
        each.start()
    if wait == "0":
        control.start()
    else:
        with campus.cut("control-1"):
            time.sleep(int(wait))
        control.start()
    for each in askers:
        each.join()
    return set(answers) == {200}, f"expected 200; came {answers}"


def backup(folder, way):
    """A hall has two outputs from two addresses, and each ingest host is lost in turn."""
    campus, lecture, _ = on_air(folder, 600)
    Sender(campus, "second", address(lecture, way, 2, f"-backup-of-{campus.addresses['first']}"), "blue")
    came = []
    for name in campus.roles["ingest"]:
        time.sleep(8)
        campus.hosts[name].kill()
        came.append(campus.shown(lecture["ticket"], "physics"))
        campus.hosts[name].start()
    return came == ["blue", "red"], f"expected blue and then red; came {came}"


def longer(folder, then):
    """Control is away over the booked end, with a relay or with the presenter, and the lecture is made longer."""
    campus, lecture, sender = on_air(folder, 600)
    student = campus.seat("relay-3", lecture["ticket"], "physics")
    campus.api("/lectures", lecture["fields"] | {"until": kit.iso(time.time() + 12)})
    time.sleep(2)
    with campus.cut("control-1", ["relay-2", "relay-3"]):
        campus.api("/lectures", lecture["fields"] | {"until": kit.iso(time.time() + 900)})
        campus.hosts["control-1"].kill()
        keeper = campus.hosts["relay-1"]
        if then != "plain":
            keeper.kill()
            if then == "disk":
                shutil.rmtree(keeper.disk)
                keeper.disk.mkdir()
            keeper.start()
    sender.stop()
    time.sleep(25)
    return student.refusal is None, f"expected no end in a break; the student's refusal is {student.refusal}"


if __name__ == "__main__":
    name, *words = sys.argv[2].split("-")
    main(lambda folder: globals()[name](folder, *words))
