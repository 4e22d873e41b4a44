#!/usr/bin/env python3
"""Watches the test network from each host, so that its faults can be told from the fleet's.

Run on a folder that host.py gathered, it prints the clock error, and each second in which the network misbehaved.
"""
import itertools
import json
import random
import socket
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

PORT = 7300
PERIOD_S = 0.02
STALL_S = 0.04
SLOW_ECHO_S = 0.1


class Probe:
    def __init__(self, reference: str, peers: list[str]) -> None:
        self.addresses = {name: (socket.gethostbyname(name), PORT) for name in [reference, *peers]}
        self.reference, self.peers = reference, random.sample(peers, len(peers))
        self.announced: dict[str, dict[str, float]] = defaultdict(dict)
        self.unanswered: dict[float, str] = {}
        self.readings: list[tuple[float, float]] = []
        self.findings: dict[str, Any] = {"stalls": [], "bad_echoes": [], "offsets": [], "echoes": 0}
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(("", PORT))
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self) -> None:
        while True:
            data, sender = self.socket.recvfrom(1500)
            now = time.time()
            kind, first, second = json.loads(data)
            if kind == "ping":
                self.socket.sendto(json.dumps(["echo", first, now]).encode(), sender)
            elif kind == "ranks":
                self.announced[first].update(second)
            elif now - first < SLOW_ECHO_S and self.unanswered.pop(first, None) == self.reference:
                self.readings.append((now - first, second - (now + first) / 2))

    def _ping(self, peer: str) -> None:
        now = time.time()
        self.unanswered[now] = peer
        self.socket.sendto(json.dumps(["ping", now, 0]).encode(), self.addresses[peer])

    def announce(self, label: str, ranks: dict[str, float]) -> None:
        self.announced[label].update(ranks)
        for peer in self.peers * 2 if ranks else []:
            self.socket.sendto(json.dumps(["ranks", label, ranks]).encode(), self.addresses[peer])

    def step_clock(self) -> None:
        while len(self.readings) < 50:
            self._ping(self.reference)
            time.sleep(PERIOD_S)
        time.clock_settime(time.CLOCK_REALTIME, time.time() + min(self.readings)[1])
        time.sleep(2 * SLOW_ECHO_S)
        self.readings.clear()
        self.unanswered.clear()

    def watch(self, start: float, end: float) -> None:
        threading.Thread(target=self._watch, args=(start, end), daemon=True).start()

    def _watch(self, start: float, end: float) -> None:
        time.sleep(max(0.0, start - time.time()))
        for tick, peer in enumerate(itertools.cycle(self.peers)):
            before = time.time()
            if before > end:
                break
            self._ping(self.reference if tick % 5 == 0 else peer)
            self.findings["echoes"] += 1
            time.sleep(PERIOD_S)
            if (late := time.time() - before - PERIOD_S) > STALL_S:
                self.findings["stalls"].append((before - start, late))
            if len(self.readings) >= 50:
                self.findings["offsets"].append(min(self.readings))
                self.readings.clear()
        time.sleep(2 * SLOW_ECHO_S)
        self.findings["bad_echoes"] = [(sent - start, peer) for sent, peer in self.unanswered.items()]


def main() -> None:
    hosts = {path.parent.name: json.loads(path.read_text()) for path in Path(sys.argv[1]).glob("*/probe.json")}
    bounds = [offset + side * trip / 2 for h in hosts.values() for trip, offset in h["offsets"] for side in (-1, 1)]
    bad = [(int(at), name, peer) for name, host in hosts.items() for at, peer in host["bad_echoes"]]
    stalls = sorted(((round(late * 1000), name, round(at, 1)) for name, host in hosts.items()
                     for at, late in host["stalls"]), reverse=True)
    print(f"clock error {1000 * (max(bounds) - min(bounds)):.0f} ms among {len(hosts)} hosts")
    print(f"{len(bad)} of {sum(host['echoes'] for host in hosts.values())} echoes were lost or took over 100 ms")
    print("  by second:", Counter(second for second, _, _ in bad).most_common(12))
    print("  by host:", Counter(name for _, *ends in bad for name in ends).most_common(6))
    print(f"{len(stalls)} stalls of a host over 40 ms; the longest (ms, host, second): {stalls[:8]}")


if __name__ == "__main__":
    main()
