#!/usr/bin/env python3
"""hall_record.py HOLDFAST SEED [SECONDS [RECORDERS]]: a hall under load and faults, judged by its clients' record."""
import itertools
import json
import secrets
import signal
import subprocess
import sys
import threading
import time
from random import Random

from kit import Hall, comes_true, dns, main
from student import Student, read_archive

SEED, SECONDS, RECORDERS = map(int, sys.argv[2:] + ["1", "150", "1"][len(sys.argv) - 2:])


def start_swarm(hall):
    scenario = json.loads((hall.program.parents[1] / "scenarios/lecture-small.json").read_text())
    relays = [1, len(hall.roles["relay"])]
    scenario["links"]["tcp"] = scenario["links"]["wired"] | {"udp_blocked": True}
    scenario.update(duration_s=1800, events=[], checks={}, encoders=2,
                    sites=[scenario["sites"][0] | {"relays": relays, "max_viewers": 1000}],
                    cohorts=[{"name": link, "link": link, "count": 16, "relays": relays,
                              "joins": [{"from_s": 0, "to_s": end, "count": 8} for end in (2, SECONDS)]}
                             for link in ("campus", "home", "far", "tcp")])
    (hall.folder / "class.json").write_text(json.dumps(scenario))
    with (hall.folder / "swarm.log").open("w") as log:
        return subprocess.Popen(
            [hall.program, *f"swarm class.json --seed {SEED} --records records/swarm --ca-file ca.crt".split(),
             "--threads=1", "--ticket", hall.ticket, "--relay",
             ",".join(f"https://{dns(each)}:443" for each in hall.roles["relay"])],
            cwd=hall.folder, stdout=log, stderr=log)


def strike(hall, how, name, seconds):
    host = hall.hosts[name]
    if how in ("both", "in", "out"):
        with hall.cut(name, hall.names, how):
            time.sleep(seconds)
    elif how == "pause":
        host.signal(signal.SIGSTOP)
        time.sleep(seconds)
        host.signal(signal.SIGCONT)
    elif how == "slow":
        host.sync_takes(seconds)
        time.sleep(seconds)
        host.sync_takes(0)
    elif how == "restart":
        host.restart()
    else:
        host.kill()
        time.sleep(seconds)
        host.start()


def body(folder):
    hall = Hall(folder, {"relays.2": 'input = "srt://0.0.0.0:9000"', "relay": "threads = 3\negress_mbps = 10000",
                         "encoder": "max_mbps = 40"},
                relay=4, recorder=RECORDERS, has_slow_disks=True, keeps_records=True)
    hall.present(hall.url, hall.url.replace("relay-1", "relay-2") + "&streamid=backup", redials=True)
    hall.output("status", "--wait", "40")
    random, closing, visits, safe, faults = Random(SEED), threading.Event(), [], {}, []
    lecture = hall.ask("relay-1", f"/join?ticket={hall.ticket}")["lecture"]
    swarm, start = start_swarm(hall), time.time()

    def sit(relay):
        while not closing.wait(0.3):
            visits.append(Student(hall, relay, hall.ticket, "lecture").watch(Random().uniform(10, 40), closing.is_set))

    def caption():
        after = ""
        for count in itertools.takewhile(lambda _: not closing.wait(0.7), itertools.count()):
            headers = {"Authorization": f"Bearer {hall.config['access']['caption_token']}",
                       "Idempotency-Key": secrets.token_hex(8)}
            for _ in range(100):
                done = hall.ask(Random().choice(hall.roles["relay"]), f"/captions?after={after}", f"line {count}",
                                headers)
                if done["status"] == 200:
                    safe[f"line {count}"], after = time.time(), done["id"]
                if done["status"] in (200, 409):
                    break
                time.sleep(0.1)

    threads = [threading.Thread(target=sit, args=(each,)) for each in hall.roles["relay"]]
    for thread in (threads := [*threads, threading.Thread(target=caption)]):
        thread.start()
    while not time.sleep(5) and time.time() < start + SECONDS:
        some = [(random.choice("both in out pause slow restart kill kill".split()), name, random.choice((1, 2, 3, 7)))
                for name in random.sample(hall.names, random.choice((1, 1, 2, 3)))]
        began, strikes = time.time(), [threading.Thread(target=strike, args=(hall, *each)) for each in some]
        for step in ("start", "join"):
            for each in strikes:
                getattr(each, step)()
        faults.append((began, time.time(), some))
    broken = []

    def expect(rule, times):
        last = 0
        for at in (times := sorted(times)):
            if at > last + 8:
                near = [(round(a - at, 1), some) for a, b, some in faults if a - 2 < at < b + 6]
                print(f"{rule} at {at - start:.1f} s, {sum(at <= each <= at + 8 for each in times)} times: {near}")
                broken.append(rule)
                last = at

    code, text = hall.command("status", "--wait", "45")
    expect(f"L141 well at the end: {text}", [time.time()] * code)
    closing.set()
    for thread in threads:
        thread.join()
    transcript = list(Student(hall, "relay-3", hall.ticket, "lecture").watch(5).transcript.values())
    swarm.send_signal(signal.SIGINT)
    swarm.wait()
    subprocess.check_call(["cp", "-a", folder / "records", folder / "judged"])
    hall.output("lecture", "end")
    time.sleep(4)
    expect("L1 chain", [each.heard for each in visits if each.faults])
    expect("L27 ended early", [at for each in visits for at, source in each.sources if source == 3])
    expect("L41 source lost", [at for each in visits for at, source in each.sources if source == 2
                               and not any(a < at < b + 6 and len(some) > 1 for a, b, some in faults)])
    expect("L136 transcript", [at for text, at in safe.items() if transcript.count(text) != 1])
    got = {checksum: at for each in visits for at, checksum, kind, *_ in each.frames if kind < 3}
    for host in hall.roles["recorder"]:
        held = read_archive(hall.hosts[host].disk / host / lecture)
        expect(f"C123 frames on {host}", [at for checksum, at in got.items() if checksum not in held["frames"]])
        expect(f"C121 captions on {host}", [at for text, at in safe.items() if text not in held["captions"]])
        comes_true(lambda: " ready " in hall.command("recording", "list")[1], 40)
        time.sleep(5)
        recording = hall.recordings(host, hall.ticket)[-1]
        numbers = [number for number, _ in hall.play_copy(host, recording)]
        steps = [(a, b) for a, b in itertools.pairwise(numbers) if not -1 <= b - a <= 15]
        print(host, "plays", numbers[0], "to", numbers[-1], "with the steps", steps)
        lines = hall.fetch(host, recording["url"] + "captions.vtt")[1].decode().splitlines()
        expect("C144 captions played", [at for text, at in safe.items() if lines.count(text) != 1])
        expect("C144 captions in order", [safe[b] for a, b in itertools.pairwise(filter(safe.get, lines))
                                          if safe[a] > safe[b]])
    print([(round(a - start), some) for a, _, some in faults])
    subprocess.run([hall.program, "check", "judged", "--safety-only", "--report", "report.json"], cwd=folder,
                   stdout=subprocess.DEVNULL)
    report = json.loads((folder / "report.json").read_text())
    print("the worst gap, in ms:", report["all"]["raw_gap_ms"]["max"])
    # The other checks must know of the faults, which are in no scenario.
    broken += filter(report["violations"].get, ("references", "checksums", "common", "key_frames", "merging"))
    return not broken, (f"{sum(len(some) for *_, some in faults)} faults, {len(visits)} visits, {len(got)} frames, "
                        f"{len(safe)} captions; to look at: {sorted(set(broken))}")


main(body)
