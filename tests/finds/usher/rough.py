#!/usr/bin/env python3
"""rough.py HOLDFAST SEED SECONDS FAULTS [OPTION...]: `../almanac/diary.py` with more kinds of fault.

split (two sides, and students reach both), pair (two hosts lose each other), deaf (a host loses control alone),
flap (short cuts), lossy and thin (the link to a host), stutter (short pauses), child (an encoder or the
maker of a copy is killed), parent (only the host's first process is), and twice (a kill just after a start).
The option `quick` turns recording off and on at short and uneven intervals.
"""
import contextlib
import os
import signal
import sys
import time
from pathlib import Path
from random import Random, choice, uniform

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).absolute().parent / "../almanac"))
import sites  # noqa: E402

main, sites.main = sites.main, lambda body: None
import diary  # noqa: E402

kit, plain = sites.kit, diary.Play.strike


def strike(play, how, name, seconds, way, off):
    site, host, began, random = play.site, play.site.hosts[name], time.time(), Random(f"{name}{seconds}{way}{off}")
    others, hit, like = [each for each in site.names if each != name], [name], "cut"
    if how == "split":
        hit += random.sample(others, len(others) // 2 - 1)
        with contextlib.ExitStack() as stack:
            for each in hit:
                stack.enter_context(site.cut(each, [other for other in site.names if other not in hit]))
            time.sleep(seconds + 2)
    elif how in ("pair", "deaf"):
        peers = site.roles["control"] if how == "deaf" else random.sample(others, 2)
        hit += peers * (how == "pair")
        with site.cut(name, peers, way):
            time.sleep(seconds + 6)
    elif how == "flap":
        while time.time() < began + seconds + 3:
            with site.cut(name, None, way):
                time.sleep(random.uniform(0.2, 1.6))
            time.sleep(random.uniform(0.1, 0.8))
    elif how == "lossy":
        kit.nft(name, "add table inet lossy; add chain inet lossy in { type filter hook input priority 0; };"
                      f"add rule inet lossy in iifname eth0 ip saddr != {site.addresses['clients']} "
                      "numgen random mod 100 < 35 drop")
        time.sleep(seconds + 4)
        kit.nft(name, "delete table inet lossy")
    elif how == "thin":
        kit.shell(f"tc qdisc add dev {name} root tbf rate 300kbit burst 4k latency 1500ms")
        time.sleep(seconds + 4)
        kit.shell(f"tc qdisc del dev {name} root")
    elif how == "stutter":
        like = "restart"
        while time.time() < began + seconds + 3:
            host.signal(signal.SIGSTOP)
            time.sleep(random.uniform(0.1, 1.4))
            host.signal(signal.SIGCONT)
            time.sleep(random.uniform(0.05, 0.5))
    elif how == "child":
        like = "restart"
        for pid in host.signal(0):
            with contextlib.suppress(ProcessLookupError):
                if pid != host.process.pid:
                    os.kill(pid, signal.SIGKILL)
    elif how == "parent":
        like = "restart"
        host.process.kill()
        host.process.wait()
        time.sleep(seconds)
        host.start()
    elif how == "twice":
        like = "restart"
        for _ in range(3):
            host.kill()
            host.start()
            time.sleep(random.uniform(0, 2.5))
    else:
        return plain(play, how, name, seconds, way, off)
    for each in hit:
        play.note("fault", at=began, host=each, how=like, since=None, way=f"({how} {way})", off=0)


def pause_quickly(play, lecture):
    for _ in play.rounds(uniform(12, 25), lecture["over"]):
        for _ in range(choice((1, 1, 2, 3))):
            for wanted in ("no", "yes"):
                with lecture["lock"]:
                    if not lecture["over"].is_set():
                        play.change("switch", "/lectures", lecture["fields"] | {"record": wanted}, to=wanted,
                                    of=lecture["id"])
                lecture["over"].wait(choice((0.05, 0.5, 1.5, 2.5, 4)))


diary.Play.strike = strike
if "quick" in diary.OPTIONS:
    diary.CampusPlay.pause_recording = pause_quickly
main(diary.body)
