"""The hall of ../ledger/kit.py with a spare encoder host, and students who join on both sides of a split."""
import contextlib
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(sys.argv[1]).resolve().parents[1] / "tests/finds/ledger"))
import kit  # noqa: E402
from student import KEYS, Student  # noqa: E402


class Hall(kit.Site):
    """A second argument names another `holdfast` to run, such as the last release's."""

    office = "encoder-1"

    def __init__(self, folder, encoder, relay):
        def flags(name):
            return f"--{'standby' if name == 'encoder-2' else kit.role_of(name)}={kit.dns(name)}"

        counts = {"encoder": encoder, "relay": relay}
        settings = {"fleet": f'key_consent = "voters"\nvoters = {list(range(1, relay + 1))}',
                    "encoder": 'input = "lavfi:testsrc2=s=320x180:r=30"'}
        super().__init__(folder, counts, flags, settings,
                         later=[f"{role}-{n + 1}" for role, count in counts.items() for n in range(count)])
        self.names.append("spare-1")
        self.hosts["spare-1"] = kit.Host(self, "spare-1")
        self.file, self.program = folder / "holdfast.toml", Path(sys.argv[-1]).resolve()
        self.ticket = self.output("ticket", "--bare", "--valid", "120d")

    def make_network(self):
        self.names.append("spare-1")
        super().make_network()
        self.names.pop()

    def start(self, *names):
        for name in names:
            self.hosts[name].start()

    def move_encoder(self, lines):
        """Starts it on the spare host, with `lines` added to its section, and points the name at that."""
        spare, file = self.hosts["spare-1"], self.folder / "moved.toml"
        file.write_text(self.file.read_text().replace("\n[encoder]\n", f"\n[encoder]\n{lines}\n"))
        file.chmod(0o600)
        assert spare.launch(self.program, "encoder", "--state-dir", spare.disk, "--config", file).readline()
        names = self.folder / "hosts"
        names.write_text(names.read_text().replace(f"{self.addresses['encoder-1']} ", f"{self.addresses['spare-1']} "))


@contextlib.contextmanager
def split(site, side):
    with contextlib.ExitStack() as cuts:
        for host in side:
            cuts.enter_context(site.cut(host, [name for name in site.names if name not in side]))
        yield


def keys_of_joiners(site, relays, seconds, ticket, stream="lecture"):
    """Gives when each key first came, and at which relay. The first 3 s may bring cached ones, and are left out."""
    seen, began = [], time.time()

    def join(relay):
        while time.time() < began + seconds:
            student = Student(site, relay, ticket, stream)
            student.watch(4, lambda: student.frames)
            seen.extend((at, relay, (epoch, id)) for at, _, kind, epoch, id in student.frames if kind in KEYS)
            time.sleep(0.15)

    threads = [threading.Thread(target=join, args=(relay,)) for relay in relays]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    first = {key: (round(at - began, 3), relay, key) for at, relay, key in sorted(seen, reverse=True)}
    return sorted(each for each in first.values() if each[0] > 3)


def judge(keys):
    for at, relay, (epoch, id) in keys:
        print(f"{at:7.3f} s  {relay}  epoch {epoch:x} term {id >> 32} frame {id & 0xffffffff}")
    gaps = [later[0] - earlier[0] for earlier, later in zip(keys, keys[1:])]
    close = [gap for gap in gaps if gap < 1.5]
    return not close, (f"expected keys at least 2 s apart; {len(keys)} came, {len(close)} of them under 1.5 s after "
                       f"another, and the least gap was {min(gaps, default=float('inf')):.2f} s")
