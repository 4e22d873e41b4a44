#!/usr/bin/env python3
"""hall_checks.py HOLDFAST SEED [SECONDS [AT_ONCE]]: a hall under faults, which are noted, so all twelve checks judge.

It then judges the same records again without those notes, which must fail.
"""
import json
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from rig import Hall, dns, main

SEED, SECONDS, AT_ONCE = map(int, sys.argv[2:] + ["1", "120", "1"][len(sys.argv) - 2:])


def start_swarm(hall):
    scenario = json.loads((hall.program.parents[1] / "scenarios/lecture-small.json").read_text())
    scenario.update(duration_s=SECONDS + 20, events=[], checks={"masked": AT_ONCE == 1}, encoders=2,
                    sites=[scenario["sites"][0] | {"relays": [1, 4], "max_viewers": 30}],
                    cohorts=[{"name": link, "link": link, "count": 20, "relays": [1, 4],
                              "joins": [{"from_s": 0, "to_s": end, "count": 10} for end in (2, SECONDS)]}
                             for link in ("campus", "home", "far")])
    (hall.folder / "class.json").write_text(json.dumps(scenario))
    with (hall.folder / "swarm.log").open("w") as log:
        return subprocess.Popen(
            [hall.program, *f"swarm class.json --seed {SEED} --records records/swarm --ca-file ca.crt".split(),
             "--threads=1", "--ticket", hall.ticket, "--relay",
             ",".join(f"https://{dns(each)}:443" for each in hall.roles["relay"])],
            cwd=hall.folder, stdout=log, stderr=log)


def strike(hall, how, name, seconds):
    host, began, (role, number) = hall.hosts[name], time.time(), name.split("-")
    note = {"note": "fault", "version": 3, "kind": how, "target": role, "id": int(number) - (role == "encoder")}
    if how in ("both", "in", "out"):
        note |= {"kind": "partition", "direction": how,
                 "peer_servers": [n for n in range(1, 5) if name != f"relay-{n}"],
                 "peer_encoders": [n for n in range(2) if name != f"encoder-{n + 1}"]}
        with hall.cut(name, hall.names, how):
            time.sleep(seconds)
    elif how == "pause":
        host.signal(signal.SIGSTOP)
        time.sleep(seconds)
        host.signal(signal.SIGCONT)
    elif how == "disk":
        host.sync_takes(seconds)
        time.sleep(seconds)
        return host.sync_takes(0)
    elif how == "restart":
        host.restart()
        if role == "relay":
            return None
        note["kind"] = "kill"
    else:
        host.kill()
        time.sleep(seconds)
        host.start()
    return note | {"from_us": int(began * 1e6), "until_us": int(time.time() * 1e6)}


def check(hall):
    done = subprocess.run([hall.program, "check", "records", "--verbose"], cwd=hall.folder, text=True,
                          capture_output=True)
    return done.returncode, done.stdout + done.stderr


def body(folder):
    hall = Hall(folder, {"relays.2": 'input = "srt://0.0.0.0:9000"', "relay": "max_viewers = 30"}, relay=4,
                keeps_records=True)
    hall.present(hall.url, hall.url.replace("relay-1", "relay-2") + "&streamid=backup", redials=True)
    hall.output("status", "--wait", "40")
    random, notes, swarm, start = Random(SEED), [], start_swarm(hall), time.time()
    while not time.sleep(7) and time.time() < start + SECONDS:
        some = [(random.choice("both in out pause disk restart kill kill".split()), name, random.choice((1, 2, 3, 6)))
                for name in random.sample(hall.names, random.randint(1, AT_ONCE))]
        print(f"{time.time() - start:.1f} s: {some}")
        with ThreadPoolExecutor(AT_ONCE) as pool:
            notes += pool.map(lambda each: strike(hall, *each), some)
    swarm.wait()
    for host in hall.hosts.values():
        host.kill()
    unexcused, _ = check(hall)
    (folder / "records/faults.hfnotes").write_text("".join(json.dumps(each) + "\n" for each in notes if each))
    code, text = check(hall)
    print(text)
    assert code < 2
    return code == 0, (f"{len(notes)} faults; check exited {code}, and {unexcused} without their notes; the swarm ran "
                       f"late {(folder / 'swarm.log').read_text().count('RUNNING LATE')} times")


main(body)
