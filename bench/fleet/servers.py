"""A relay or an encoder on this host, and what can befall it."""

import asyncio
import os
import re
import shutil
import signal
import socket
import subprocess
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from layout import Lecture

Process = subprocess.Popen[bytes]


def on_cores(cores: list[int]) -> list[str]:
    """What runs a command on those cores, for no longer than this process lives."""
    return ["setpriv", "--pdeathsig=KILL", "taskset", "--cpu-list", ",".join(map(str, cores))]


@dataclass
class Server:
    number: int  # a relay's id or an encoder's slot, as in the records
    lecture: Lecture | None  # of an encoder
    state: Path
    fleet_port: int
    admin_port: int
    admin_token: str
    launch: Callable[[], Process]
    process: Process | None = None

    def start(self) -> None:
        self.state.mkdir(exist_ok=True)
        self.process = self.launch()

    def kill(self) -> tuple[float, int]:
        """Gives its CPU seconds, and how it ended."""
        process, self.process = self.process, None
        assert process
        os.kill(process.pid, signal.SIGKILL)
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        return usage.ru_utime + usage.ru_stime, process.returncode

    def swap_disk(self, other: Path) -> None:
        """With no such folder it is left none."""
        shutil.rmtree(self.state)
        if other.exists():
            other.rename(self.state)

    async def metrics(self) -> str:
        def fetch() -> str:
            request = urllib.request.Request(f"http://127.0.0.1:{self.admin_port}/metrics",
                                             headers={"Authorization": f"Bearer {self.admin_token}"})
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=1) as answer:
                return str(answer.read().decode())
        try:
            return await asyncio.to_thread(fetch)
        except OSError:
            return ""

    async def total(self, metric: str) -> int:
        return sum(map(int, re.findall(rf"^{metric}(?:{{.*}})? (\d+)", await self.metrics(), re.M)))

    @contextmanager
    def paused(self) -> Iterator[None]:
        process = self.process
        assert process
        process.send_signal(signal.SIGSTOP)
        yield
        if process is self.process:
            process.send_signal(signal.SIGCONT)

    @contextmanager
    def cut_off(self, hosts: list[str], direction: str, name: str) -> Iterator[None]:
        peers = ", ".join(map(socket.gethostbyname, hosts))
        chains = {"in": f"input priority 0; ip saddr {{ {peers} }} udp dport {self.fleet_port}",
                  "out": f"output priority 0; ip daddr {{ {peers} }} udp sport {self.fleet_port}"}
        table = f"table inet holdfast_{name}"
        rules = "".join(f" chain {way}ward {{ type filter hook {chain} drop; }}\n" for way, chain in chains.items()
                        if direction in (way, "both"))
        subprocess.run(["nft", "-f", "-"], input=f"{table} {{\n{rules}}}\n", text=True, check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", f"delete {table}"], check=True)


@contextmanager
def starved(share: float) -> Iterator[None]:
    """Any thread on this host is left about that share of a core."""
    rivals = [subprocess.Popen([*on_cores([core]), "sha256sum", "/dev/zero"])
              for _ in range(round(1 / share) - 1) for core in os.sched_getaffinity(0)]
    try:
        yield
    finally:
        for rival in rivals:
            rival.kill()
        for rival in rivals:
            rival.wait()
