#!/usr/bin/env python3
"""takes.py HOLDFAST [seed=1] [rounds=7] [faults=KIND,...] [way=srt|rtmp]

A recorded lecture goes off the record and back on, with one fault at each switch. No picture may go back, no
recorder may play what was off the record, and each must play what its class saw on the record.
"""
import contextlib
import itertools
import random
import signal
import threading
import time

from campus import OPTIONS, Campus, hall, main, seen, spans, speak, until, urls

FAULTS = ["leader-kill", "leader-pause", "leader-cut", "leader-old", "leader-wipe", "leader-deaf", "ingest-kill",
          "ingest-pause", "recorder-kill", "recorder-wipe", "recorder-old", "control-wipe", "control-old", "relay-kill",
          "pool-kill", "pool-old", "recorders-fill", "recorders-stall", "recorders-kill", "pool-fill"]
GROUPS = {"pool": "agent", "recorders": "recorder", "control": "control"}


def strike(site, hosts, how, backups):
    with contextlib.ExitStack() as undo:
        for host in hosts:
            if how == "pause":
                host.signal(signal.SIGSTOP)
                undo.callback(host.signal, signal.SIGCONT)
            elif how == "fill":
                host.fill()
                undo.callback(host.free)
            elif how == "stall":
                host.stall(True)
                undo.callback(host.stall, False)
            elif how in ("cut", "deaf"):
                undo.enter_context(site.cut(host.name, None if how == "cut" else ["control-1"]))
            else:
                host.kill()
                if how != "kill":
                    host.wipe(random.choice(backups[host.name]) if how == "old" else None)
                undo.callback(host.start)
        time.sleep(random.choice([1, 2, 4]))


def body(folder):
    random.seed(int(OPTIONS.get("seed", 1)))
    site = Campus(folder)
    lecture = site.book("law", record="yes")
    sender = hall(site, urls(lecture, OPTIONS.get("way", "srt") + ":"))
    site.until_live(lecture)
    student, origin = site.seat("relay-3", lecture["ticket"], "law"), time.time()
    backups, private, public, on_at = {name: [] for name in site.names}, [], [], origin
    said, off_at = [], origin
    for number in range(2 * int(OPTIONS.get("rounds", 7))):
        time.sleep(5 if number % 2 else 9)
        for name, host in site.hosts.items():
            if name[:3] in ("age", "rec", "con") and number % 3 == 0:
                backups[name].append(host.snapshot())
        who, how = random.choice(OPTIONS["faults"].split(",") if "faults" in OPTIONS else FAULTS).split("-")
        hosts = [site.leader(lecture)] if who == "leader" else [site.hosts[name] for name in (
            site.roles[GROUPS[who]] if who in GROUPS else [f"{who}-{random.randint(1, 2)}"])]
        text = f"{'private' if number % 2 else 'public'} {number}"
        said += [text] * (site.caption(lecture, text, "relay-3") == 202)
        speak(sender, False)
        time.sleep(1)
        fault = threading.Timer(random.choice([0, 0.5, 1, 2]), strike, [site, hosts, how, backups])
        fault.start()
        time.sleep(0.8)
        asked, verb = time.time(), "record" if number % 2 else "no-record"
        until(verb, lambda: site.command("lecture", verb, lecture["id"])[0] == 0)
        print(f"{asked - origin:.1f}..{time.time() - origin:.1f}: {verb}, and {how} of {hosts[0].name} ({who})"
              f" at {asked - origin - 0.8 + fault.interval:.1f}")
        if number % 2:
            private.append((off_at, asked))
            on_at = time.time()
        else:
            public.append((on_at + 6, asked - 1.5))
            off_at = time.time()
            speak(sender, True)
        fault.join()
    time.sleep(10)
    public.append((on_at + 6, time.time() - 1))
    site.command("lecture", "end", lecture["id"])
    time.sleep(25)
    live = seen(student)
    print("shown", spans(live, origin), student.faults, student.ending, site.command("recording", "list")[1])
    is_right = not student.faults and all(b > a - 0.05 for a, b in itertools.pairwise(live))
    for host in site.roles["recorder"]:
        kept, loud, captions = site.replay(lecture, host)
        leaked = [at for at in kept for start, end in private if start < at < end]
        lacked = [at for at in live for start, end in public
                  if start < at < end and not any(abs(at - each) < 0.5 for each in kept)]
        wrong = set(captions) ^ {text for text in said if "public" in text}
        print(f"{host}: {spans(kept, origin)}\n  leaked {spans(leaked, origin)}, and {loud} s of sound;"
              f" lacks {spans(lacked, origin)}; wrong captions {wrong}")
        is_right &= not (leaked or lacked or loud or wrong) and all(b > a - 0.05 for a, b in itertools.pairwise(kept))
    return is_right, "expected all that was on the record, once, and nothing else"


main(body)
