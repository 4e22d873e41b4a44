"""Watches a host and its network beside the fleet, so that what the rig caused can be told apart.

It answers the other hosts' echoes and sends its own: to the first host, for the clocks, and to the others in turn.
The echoes also tell the first host of each host's busiest relay, and bring back the busiest of all, and the start.
One poll of all hosts can ride on them too.
"""

import asyncio
import itertools
import os
import socket
import statistics
import struct
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from layout import PROBE_PORT

ECHO = struct.Struct("!HddHHI")  # the host asked; when; its clock as it answered, or 0 in the request; a Hub; the start
Hub = tuple[int, int]  # how many relays it feeds, and its id
VOTE = struct.Struct("!H?")  # after a request: the host, and its vote. After an answer come all the votes
PERIOD_S = 0.05
LEAD_S = 25  # from hearing the last host to the start
CLOCK_WINDOW_S = 10


def read_counters() -> dict[str, float]:
    ticks = [int(word) for word in Path("/proc/stat").read_text().split("\n")[0].split()[1:9]]
    cards = [line.split() for line in Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:]]
    cards = [card for card in cards if card[0] != "lo"]
    udp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Udp:")]
    return {"ticks": sum(ticks), "busy": sum(ticks) - ticks[3] - ticks[4],
            "in": max((int(card[1]) for card in cards), default=0),
            "out": max((int(card[9]) for card in cards), default=0),
            "in_packets": max((int(card[2]) for card in cards), default=0),
            "packets": max((int(card[2]) + int(card[10]) for card in cards), default=0), "stolen": ticks[7],
            "dropped": int(udp[1][udp[0].index("RcvbufErrors")]) + sum(int(card[12]) for card in cards)}


def read_cpu_s(process: int) -> float:
    try:
        words = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return 0
    return (int(words[11]) + int(words[12])) / os.sysconf("SC_CLK_TCK")


class Probe(asyncio.DatagramProtocol):
    def __init__(self, hosts: list[str], own: int) -> None:
        self.addresses = [(socket.gethostbyname(host), PROBE_PORT) for host in hosts]
        self.own = own
        self.start_at = 0  # until the first host has heard them all
        self.processes: dict[str, int] = {}  # whose CPU is watched, by name
        self.cpu_s: dict[int, float] = defaultdict(float)
        self.own_hub: Hub = (0, 0)
        self.fleet_hub: Hub = (0, 0)
        self.hubs: dict[str, Hub] = {}  # by the host that told of it
        self.vote = b""  # until it has heard the result
        self.votes: dict[int, bool] = {}  # at the first host
        self.result = b""
        self.sent: list[tuple[int, float]] = []
        self.answers: dict[tuple[int, float], tuple[float, float]] = {}  # the round trip, and the clock's offset
        self.seconds: dict[int, dict[str, float]] = defaultdict(lambda: defaultdict(float))

    def datagram_received(self, data: bytes, addr: tuple[Any, ...]) -> None:
        if len(data) < ECHO.size:
            return
        host, asked, answered, children, relay, start_at = ECHO.unpack_from(data)
        now, rest = time.time(), data[ECHO.size:]
        if answered == 0:
            self.hubs[addr[0]] = children, relay
            if self.own == 0 and self.start_at == 0 and len(self.hubs) == len(self.addresses):
                self.start_at = int(now) + LEAD_S
            echo = ECHO.pack(host, asked, now, *max(self.hubs.values()), self.start_at)
            self.transport.sendto(echo + self.count(rest), addr)
        else:
            if host == 0:
                self.fleet_hub = children, relay
                self.start_at = self.start_at or start_at
                self.result = self.result or rest
            self.answers[host, asked] = now - asked, (asked + now) / 2 - answered

    def count(self, vote: bytes) -> bytes:
        if len(vote) != VOTE.size:
            return b""
        host, says_yes = VOTE.unpack(vote)
        self.votes[host] = says_yes
        return bytes(each for _, each in sorted(self.votes.items())) if len(self.votes) == len(self.addresses) else b""

    async def poll(self, vote: bool) -> list[int]:
        """The hosts that said yes, once all have voted. So every host gets the same list."""
        self.vote = VOTE.pack(self.own, vote)
        while not self.result:
            await asyncio.sleep(PERIOD_S)
        self.vote = b""
        return [host for host, each in enumerate(self.result) if each]

    async def run(self) -> None:
        self.transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(
            lambda: self, local_addr=("0.0.0.0", PROBE_PORT))
        counters, counted_at = read_counters(), time.monotonic()
        for turn in itertools.count(self.own + 1):
            for host in {0, turn % len(self.addresses)}:
                self.sent.append((host, time.time()))
                echo = ECHO.pack(*self.sent[-1], 0, *self.own_hub, 0)
                self.transport.sendto(echo + (self.vote if host == 0 else b""), self.addresses[host])
            due = time.monotonic() + PERIOD_S
            await asyncio.sleep(PERIOD_S)
            now, second = time.monotonic(), self.seconds[int(time.time())]
            second["late_ms"] = max(second["late_ms"], (now - due) * 1000)
            if "busy_pct" not in second and now > counted_at + 0.5:
                before, counters = counters, read_counters()
                more = {name: counters[name] - before[name] for name in counters}
                second.update(busy_pct=100 * more["busy"] / more["ticks"], dropped=more["dropped"],
                              in_mbps=more["in"] * 8e-6 / (now - counted_at),
                              out_mbps=more["out"] * 8e-6 / (now - counted_at),
                              kilopackets=more["packets"] / 1000 / (now - counted_at),
                              in_kilopackets=more["in_packets"] / 1000 / (now - counted_at),
                              stolen_pct=100 * more["stolen"] / more["ticks"])
                for name, process in self.processes.items():
                    used, self.cpu_s[process] = self.cpu_s[process], read_cpu_s(process)
                    second[f"{name}_pct"] = 100 * max(self.cpu_s[process] - used, 0) / (now - counted_at)
                counted_at = now

    def offset(self, since: float, until: float) -> float | None:
        """How far this clock was ahead of the first host's, by the quickest echo."""
        heard = [answer for (host, asked), answer in self.answers.items() if host == 0 and since <= asked < until]
        return min(heard)[1] if heard else None

    def forget(self) -> None:
        self.sent.clear()
        self.answers.clear()
        self.seconds.clear()

    def sum_up(self, start: int, end: int) -> dict[str, Any]:
        least: dict[int, float] = {}
        for (host, _), (round_trip, _) in self.answers.items():
            least[host] = min(least.get(host, round_trip), round_trip)
        queued: dict[int, list[float]] = defaultdict(list)
        for host, asked in self.sent:
            second = self.seconds[int(asked)]
            second["echoes"] += 1
            if answer := self.answers.get((host, asked)):
                queued[int(asked)].append((answer[0] - least[host]) * 1000)
            else:
                second["lost"] += 1
        for at, waits in queued.items():
            self.seconds[at].update(queued_ms=max(waits), own_queue_ms=statistics.median(waits))
        offsets = [self.offset(at, at + CLOCK_WINDOW_S) for at in range(start, end, CLOCK_WINDOW_S)]
        return {"offsets_ms": [offset * 1000 for offset in offsets if offset is not None],
                "seconds": [self.seconds[at] for at in range(start, end)]}
