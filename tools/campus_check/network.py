"""A network namespace for each host, on a bridge at which the clients sit. Nothing leads out of it."""

import itertools
import os
import subprocess
import sys
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

CLIENTS = "clients"
# While nft runs in a host's namespace, it would be taken for one of that host's programs.
VISIT = threading.Lock()


def isolate() -> None:
    """Starts this program again in namespaces of its own, so that all it starts ends with it."""
    if os.getppid() != 1 or "CAMPUS_CHECK_INSIDE" not in os.environ:
        unshare = "unshare --net --ipc --mount --pid --kill-child --mount-proc".split()
        # The shell stays as the first process, and buries the orphans.
        os.execvpe("unshare", [*unshare, "bash", "-c", '"$@"; exit', "bash", sys.executable, *sys.argv],
                   {"PATH": os.environ["PATH"], "HOME": "/run", "TMPDIR": "/run", "CAMPUS_CHECK_INSIDE": "1"})


def shell(script: str) -> str:
    return subprocess.check_output(["sh", "-ec", script], text=True)


def pids_of(host: str) -> list[int]:
    with VISIT:
        return list(map(int, shell(f"ip netns pids {host}").split()))


def dns_name(host: str) -> str:
    return f"{host}.example.edu"


class Network:
    def __init__(self, hosts: Sequence[str], folder: Path) -> None:
        self.addresses = {name: f"192.0.2.{number}" for number, name in enumerate([CLIENTS, *hosts], 1)}
        self.cuts = itertools.count()
        names = "".join(f"{address} {dns_name(name)}\n" for name, address in self.addresses.items())
        (folder / "hosts").write_text(f"127.0.0.1 localhost\n{names}")
        subprocess.run(["mount", "--bind", folder / "hosts", "/etc/hosts"], check=True)
        shell(f"""mount -t tmpfs tmpfs /run; ip link set lo up; ip link add campus up type bridge
                  ip address add {self.addresses[CLIENTS]}/24 dev campus""")
        for host in hosts:
            shell(f"""ip netns add {host}; ip link add {host} type veth peer eth0 netns {host}
                      ip link set {host} master campus up; ip -n {host} address add {self.addresses[host]}/24 dev eth0
                      ip -n {host} link set eth0 up; ip -n {host} link set lo up""")

    @contextmanager
    def cut(self, host: str, peers: Sequence[str]) -> Iterator[None]:
        """Packets vanish where they arrive, so no sender is told."""
        table = f"inet cut{next(self.cuts)}"
        unheard = {host: peers} | {peer: [host] for peer in peers}
        for name, senders in unheard.items():
            addresses = ", ".join(self.addresses[each] for each in senders)
            self.filter(name, f"add table {table}; add chain {table} in {{ type filter hook input priority 0; }};"
                              f"add rule {table} in ip saddr {{ {addresses} }} drop")
        yield
        for name in unheard:
            self.filter(name, f"delete table {table}")

    @staticmethod
    def filter(host: str, rules: str) -> None:
        inside = [] if host == CLIENTS else ["nsenter", f"--net=/run/netns/{host}"]
        with VISIT:
            subprocess.run([*inside, "nft", rules], check=True)
