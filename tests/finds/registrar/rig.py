"""The campus of ../shelves/kit.py, with any number of agents, machines' names and clocks, and an upgrade."""
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(sys.argv[1]).resolve().parents[1] / "tests/finds"))
from shelves import kit  # noqa: E402
from upkeep import kit as upkeep  # noqa: E402,F401

RED, GREEN = (f"lavfi:color=c={colour}:s=320x180:r=30" for colour in ("red", "lime"))


class Campus(kit.Campus):
    def __init__(self, folder):
        super().__init__(folder)
        self.agents = {}
        self.machines = {}  # by server: its machine's name, and by how many seconds that one's clock is ahead

    def start(self, name, *command):
        if name in self.machines:
            machine, ahead = self.machines[name]
            library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
            clock = [f"LD_PRELOAD={library}", f"FAKETIME={ahead:+}", "FAKETIME_DONT_FAKE_MONOTONIC=1",
                     "FAKETIME_FORCE_MONOTONIC_FIX=0"] if ahead else []
            command = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec env "$@"', machine, *clock, *command]
        return super().start(name, *command)

    def use_postgresql(self):
        user = ["setpriv", "--reuid", "postgres", "--regid", "postgres", "--clear-groups", "env", "-C", "/"]
        programs, data = max(Path("/usr/lib/postgresql").glob("*/bin")), self.folder / "postgresql"
        data.mkdir(0o700)
        shutil.chown(data, "postgres")
        subprocess.run([*user, programs / "initdb", "--no-sync", "-A", "trust", "-U", "holdfast", "-E", "UTF8", data],
                       check=True, capture_output=True)
        self.start("postgresql", *user, programs / "postgres", "-D", data, "-k", data, "-h", "127.0.0.1")
        kit.until("PostgreSQL", lambda: subprocess.call(["pg_isready", "-q", "-h", "127.0.0.1"]) == 0)
        self.database = "postgresql://holdfast@127.0.0.1/postgres"

    def lay_cable(self):
        """Hosts reach control by an address that `cut` can block. Commands on control's machine do not use it."""
        self.configure('listen = "0.0.0.0:7404"')
        self.hosts.write_text(self.hosts.read_text().replace("127.0.0.1:7404", "127.0.0.99:7404"))

    def cut(self):
        subprocess.run(["nft", "table inet cut { chain out { type filter hook output priority 0; "
                        "ip daddr 127.0.0.99 drop; ip saddr 127.0.0.99 drop; }; }"], check=True)

    def heal(self):
        subprocess.run(["nft", "delete table inet cut"], check=True)

    def back_up(self):
        subprocess.run(["sqlite3", "-cmd", ".timeout 30000", self.database, f"VACUUM INTO '{self.folder}/copy'"],
                       check=True)

    def restore(self):
        kit.stop(self.control)
        shutil.copy(self.folder / "copy", self.database)
        self.start_control()

    def start_agent(self, number):
        self.agents[number] = self.serve(f"agent-{number}", "--id", number, "--max-leaders", 4, "--address",
                                         f"127.0.0.{1 + number}:7500", "--threads", 1)

    def open(self, agents=(1, 2), relays=(1, 2, 3), recorders=()):
        self.start_control()
        for number in agents:
            self.start_agent(number)
        for number in relays:
            self.relay(number)
        for number in recorders:
            self.recorder(number)
        self.until_up(*(f"{kind}-{number}" for kind, numbers in
                        (("agent", agents), ("relay", relays), ("recorder", recorders)) for number in numbers))
        self.zero = int(time.time())

    def upgrade(self):
        """Host by host, in the changelog's order."""
        self.program = kit.HOLDFAST
        for servers, start in (({1: self.control}, lambda _: self.start_control()), (self.recorders, self.recorder),
                               (self.agents, self.start_agent), (self.relays, self.relay)):
            for number in list(servers):
                kit.stop(servers[number])
                start(number)
                self.do("status", "--wait", 60)

    def state(self, lecture):
        return self.api(f"/lectures/{lecture}").get("state")

    def until_state(self, lecture, state):
        kit.until(state, lambda: self.state(lecture) == state)

    def reds(self, lecture, link, number=1):
        """How many pictures of the ended lecture's recording are red, and how many it has."""
        kit.until("the copy", lambda: self.whole(number, link, lecture))
        url = next(each["url"] for each in self.offered(number, link) if each["lecture"] == lecture)
        return kit.red_pictures(self.site(number) + url + "index.m3u8")
