"""The campus's hosts: what each runs, and its disk."""

import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import IO

from borrowed import until
from network import dns_name, pids_of

COUNTS = {"database": 1, "control": 2, "agent": 3, "relay": 5, "ingest": 2, "recorder": 2}
ROLES = {role: [f"{role}-{number + 1}" for number in range(count)] for role, count in COUNTS.items()}
NAMES = [name for names in ROLES.values() for name in names]
[DATABASE] = ROLES["database"]


def role_of(host: str) -> str:
    return host.partition("-")[0]


class Host:
    def __init__(self, name: str, folder: Path, program: Path) -> None:
        self.name, self.folder, self.program = name, folder, program
        self.disk = folder / "disks" / name
        self.disk.mkdir(parents=True)

    def launch(self, *command: str | Path) -> IO[bytes]:
        # Servers tell machines apart by their names, and control waits for no copy on its own.
        inside = ["nsenter", f"--net=/run/netns/{self.name}", "unshare", "--uts", "sh", "-c",
                  'hostname "$0" && exec "$@"', self.name]
        with (self.folder / f"{self.name}.log").open("a") as log:
            self.process = subprocess.Popen([*inside, *command], cwd="/", stdin=subprocess.DEVNULL,
                                            stdout=subprocess.PIPE, stderr=log)
        assert self.process.stdout
        return self.process.stdout

    def start(self) -> None:
        role, number = self.name.split("-")
        flags: list[str | Path] = ["--config", self.folder / "holdfast.toml"]
        if role != "control":
            flags = ["--config", self.folder / "hosts.toml", "--id", number]
        if role in ("agent", "relay"):
            flags += ["--records", self.folder / "records" / self.name]
        if role == "agent":
            flags += ["--max-leaders", "16"]  # the default follows the machine's cores

        under_unit = self.program.with_name("under-unit")
        unit = next((Path(__file__).parents[2] / "packaging").glob(f"holdfast-{role}*.service"))
        restrictions = [under_unit, unit, self.folder] if under_unit.exists() else []

        def starts() -> bool:
            # That of 0.6.0 exits while its database is down, and systemd would start it again.
            if self.launch(*restrictions, self.program, role, "--state-dir", self.disk, *flags).readline():
                return True
            self.process.wait()
            last_line = (self.folder / f"{self.name}.log").read_text().rstrip().rpartition("\n")[2]
            return role != "control" or "PostgreSQL: " not in last_line

        until(self.name, starts)

    def signal_all(self, number: int) -> float:
        """Gives the time of it, since finding the programs can take long."""
        pids, at = pids_of(self.name), time.time()
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, number)
        return at

    def kill(self) -> float:
        at = self.signal_all(signal.SIGKILL)
        until(f"the end of {self.name}", lambda: self.signal_all(signal.SIGKILL) and not pids_of(self.name))
        self.process.wait()
        return at

    def save_disk(self, label: str) -> None:
        # A file may vanish meanwhile, as under any backup of a running host.
        subprocess.run(["cp", "-a", self.disk, self.disk.with_suffix(f".{label}")], stderr=subprocess.DEVNULL)

    def restore_disk(self, label: str) -> None:
        shutil.rmtree(self.disk)
        subprocess.run(["cp", "-a", self.disk.with_suffix(f".{label}"), self.disk], check=True)

    def install(self) -> None:
        Host.save_disk(self, "empty")


class Database(Host):
    AS_USER = "setpriv --reuid postgres --regid postgres --clear-groups".split()

    @staticmethod
    def tool(name: str) -> Path:
        return max(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"))

    def install(self) -> None:
        shutil.chown(self.disk, "postgres")
        subprocess.check_output([*self.AS_USER, self.tool("initdb"), "--no-sync", "-A", "trust", "-U", "holdfast",
                                 "-E", "UTF8", self.disk], cwd="/")
        (self.disk / "pg_hba.conf").write_text("host all all samenet trust\nhost replication all samenet trust\n")
        super().install()

    def start(self) -> None:
        self.launch(*self.AS_USER, self.tool("postgres"), "-D", self.disk, "-k", "", "-h", "*",
                    "-c", "dynamic_shared_memory_type=mmap")
        until("PostgreSQL", lambda: subprocess.run(["pg_isready", "-q", "-h", dns_name(self.name)]).returncode == 0)

    def save_disk(self, label: str) -> None:
        copy = self.disk.with_suffix(f".{label}")
        subprocess.run([self.tool("pg_basebackup"), "-h", dns_name(self.name), "-U", "holdfast", "--no-sync",
                        "-c", "fast", "-D", copy], check=True)
        subprocess.run(["chown", "-R", "postgres", copy], check=True)
