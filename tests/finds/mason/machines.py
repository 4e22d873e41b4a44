"""The sites of ../ledger/kit.py, on hosts that each have a root of their own, in which apt installs the packages.

Each root is an overlay in memory. The servers run as their units say, by tests/kits/under_unit.
"""
import json
import os
import re
import signal
import ssl
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE / "../ledger"))
import kit  # noqa: E402

CONFIG, STATE = "/etc/holdfast/holdfast.toml", "/var/lib/holdfast"
BOOT = """
hostname $1; cd /run; mkdir $1 $1/upper $1/work $1/root
mount -t overlay overlay -o lowerdir=$2,upperdir=$1/upper,workdir=$1/work $1/root
cd $1/root; mkdir -p srv/kit srv/former
mount --bind $3 srv/kit; mount --rbind /dev dev; mount -t proc proc proc; mount -t sysfs -o ro sysfs sys
mount -t tmpfs tmpfs run; mount -t tmpfs tmpfs tmp
pivot_root . srv/former; cd /; umount -l srv/former
rm -rf /etc/hosts /etc/holdfast /var/lib/holdfast; cp /srv/kit/hosts /etc/hosts
mkdir -p /usr/local/share/ca-certificates; cp /srv/kit/ca.crt /usr/local/share/ca-certificates/
cat /srv/kit/ca.crt >>/etc/ssl/certs/ca-certificates.crt
echo booted; exec sleep infinity
"""
ENV = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "DEBIAN_FRONTEND": "noninteractive", "HOME": "/nonexistent"}


def each(work, items):
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(work, items))


class Machine:
    def __init__(self, site, name, roots):
        self.site, self.name, self.servers = site, name, {}
        role, number = name.split("-")
        self.package = "holdfast-relay" if role == "relay" else "holdfast"
        self.units = ["control", f"ingest@{number}"] if role == "control" else [f"{role}@{number}"]
        holder = subprocess.Popen([*kit.on(name), "unshare", "--mount", "--uts", "sh", "-ec", BOOT, "sh", name,
                                   roots / self.package if roots else "/", site.folder], stdout=subprocess.PIPE)
        assert holder.stdout.readline() == b"booted\n"
        self.holder, self.root = holder.pid, Path(f"/proc/{holder.pid}/root")
        self.enter = ["nsenter", f"--target={holder.pid}", "--net", "--mount", "--uts"]
        self.state = self.root / STATE[1:]

    def run(self, *words):
        done = subprocess.run([*self.enter, *map(str, words)], env=ENV, text=True, capture_output=True)
        return done.returncode, (done.stdout + (done.stderr if done.returncode else "")).strip()

    def sh(self, script):
        code, text = self.run("sh", "-ec", script)
        assert code == 0, (self.name, script, text)
        return text

    def install(self, version):
        self.sh(f"apt install -y --allow-downgrades /srv/kit/{version}/{self.package}_*_amd64.deb")

    def start(self, *units):
        for unit in units or self.units:
            name, at, number = unit.partition("@")
            file = f"/usr/lib/systemd/system/holdfast-{name}{at}.service"
            fields = dict(re.findall(r"(?m)^(\w+)=(.*)", self.sh(f"cat {file}").replace("%i", number)))
            user = fields["User"]
            self.sh(f"install -d -m {fields.get('StateDirectoryMode', '0755')} -o {user} -g {user} {STATE}")
            with (self.site.folder / f"{self.name}.log").open("a") as log:
                self.servers[unit] = server = subprocess.Popen(
                    [*self.enter, "/srv/kit/under-unit", file, STATE, *fields["ExecStart"].split()], umask=0o022,
                    env=ENV | {"STATE_DIRECTORY": STATE}, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log)
            assert server.stdout.readline(), f"{unit} does not start"

    def stop(self, *units):
        for unit in units or list(self.servers):
            server = self.servers.pop(unit)
            server.terminate()
            server.wait(90)

    def restart(self, *units):
        self.stop(*units)
        self.start(*units)

    def kill(self):
        def are_gone():
            pids = set(map(int, kit.shell(f"ip netns pids {self.name}").split())) - {self.holder}
            for pid in pids:
                subprocess.run(["kill", "-KILL", str(pid)], capture_output=True)
            return not pids

        kit.until("the servers' end", are_gone)
        self.servers = {}

    def reload(self):
        for server in self.servers.values():
            server.send_signal(signal.SIGHUP)

    def log(self):
        return (self.site.folder / f"{self.name}.log").read_text()


class Site(kit.Site):
    """Its folder must have the packages in `old` and `new`, and `under-unit`. It begins with the old ones."""

    def __init__(self, folder, counts, flags, settings, roots):
        self.folder = folder
        self.roles = {role: [f"{role}-{n + 1}" for n in range(count)] for role, count in counts.items()}
        self.names = [name for names in self.roles.values() for name in names]
        self.make_network()
        subprocess.run(["sh", "-ec", kit.CERTIFICATES], cwd=folder, check=True, capture_output=True)
        self.hosts = {name: Machine(self, name, roots) for name in self.names}
        self.office = self.names[0]
        each(lambda host: host.install("old"), self.hosts.values())
        for host in self.hosts.values():
            host.sh("install -m 640 -g holdfast /srv/kit/fullchain.pem /srv/kit/privkey.pem /etc/holdfast/")
        self.output("init", "--url", f"https://{kit.dns('relay-1')}", *map(flags, self.names))
        made = {file.name: file.read_text() for file in (self.hosts[self.office].root / "etc/holdfast").glob("*.toml")}
        for name, host in self.hosts.items():
            is_control = kit.role_of(name) == "control"
            text = made["hosts.toml" if "hosts.toml" in made and not is_control else "holdfast.toml"]
            for section, lines in settings.items():
                if is_control or section not in ("lti", "control"):
                    head = f"\n[{section}]\n"
                    text = text.replace(head, f"{head}{lines}\n") if head in text else f"{text}{head}{lines}\n"
            (folder / "draft").write_text(text)
            host.sh(f"install -m 640 -g holdfast /srv/kit/draft {CONFIG}")
        self.config = tomllib.loads(self.hosts[self.office].sh(f"cat {CONFIG}"))
        self.tls = ssl.create_default_context(cafile=folder / "ca.crt", cadata=self.output("admin-certificate"))
        each(Machine.start, self.hosts.values())

    def command(self, *words, host=None):
        return self.hosts[host or self.office].run("holdfast", *words)

    def crowd(self, ticket, stream, seconds):
        """Six simulated pages of the old version. Gives what waits for them, and gives each one's longest gap."""
        host, relays = self.hosts[self.roles["recorder"][0]], [1, len(self.roles["relay"])]
        kit.shell(f"dpkg-deb -x {self.folder}/old/holdfast_*.deb /run/pages")
        scenario = json.loads((host.root / "usr/share/holdfast/scenarios/lecture-small.json").read_text())
        scenario.update(duration_s=seconds, events=[], checks={}, encoders=2, lectures=[{"name": stream}],
                        sites=[scenario["sites"][0] | {"relays": relays, "max_viewers": 1000}],
                        cohorts=[{"name": "all", "lecture": stream, "link": "wired", "count": 6, "relays": relays,
                                  "joins": [{"from_s": 0, "to_s": 1, "count": 6}]}])
        (self.folder / "crowd.json").write_text(json.dumps(scenario))
        with (self.folder / "crowd.log").open("w") as log:
            swarm = subprocess.Popen(
                [*"/run/pages/usr/bin/holdfast swarm crowd.json --records crowd --threads=1 --ca-file ca.crt".split(),
                 "--ticket", ticket, "--lecture-tickets", ticket, "--relay",
                 ",".join(f"https://{kit.dns(name)}:443" for name in self.roles["relay"])],
                cwd=self.folder, stdout=log, stderr=log)
        kit.until("six pages", lambda: "6 watching" in (self.folder / "crowd.log").read_text())

        def gaps():
            swarm.terminate()
            swarm.wait()
            shown = {}
            dump = kit.shell(f"/run/pages/usr/bin/holdfast dump {self.folder}/crowd --event displayed")
            for event in map(json.loads, dump.splitlines()):
                if event.get("event") == "displayed":
                    shown.setdefault(event["viewer"], []).append(event["at_us"] / 1e6)
            last = max(map(max, shown.values()))
            return sorted(round(max(b - a for a, b in zip(times, [*times[1:], last])), 2) for times in shown.values())

        time.sleep(2)
        return gaps


class Campus(Site):
    api, book, link = kit.Campus.api, kit.Campus.book, kit.Campus.link

    def __init__(self, folder, settings, roots):
        super().__init__(folder, {"control": 1, "agent": 2, "relay": 3, "recorder": 2},
                         lambda name: f"--{kit.role_of(name)}={kit.dns(name)}",
                         {"agent": "max_leaders = 16\nthreads = 1"} | settings, roots)
        self.tokens = {"Authorization": f"Bearer {self.config['fleet']['admin_token']}",
                       "X-Holdfast-Command": self.config["control"]["token"]}
        self.output("status", "--wait", "60")


class Hall(Site):
    """With a standby. Relay 1 copies the presenter's call."""

    def __init__(self, folder, roots):
        self.url = f"srt://{kit.dns('relay-1')}:9000?passphrase={kit.PASSPHRASE}"
        super().__init__(folder, {"encoder": 2, "relay": 3, "recorder": 2},
                         lambda name: f"--{'standby' if name == 'encoder-2' else kit.role_of(name)}={kit.dns(name)}",
                         {"encoder": f'input = "srt://0.0.0.0:9000"\ninput_passphrase = "{kit.PASSPHRASE}"',
                          "relays.1": 'input = "srt://0.0.0.0:9000"'}, roots)


def furnish(folder, old, new, tests):
    for version, source in (("old", old), ("new", new)):
        kit.shell(f"mkdir {folder}/{version}; install -m 644 {source}/holdfast*_amd64.deb {folder}/{version}")
        assert len(os.listdir(folder / version)) == 2, f"{source} must have the two packages of one version"
    kit.shell(f"c++ -std=c++20 {tests}/kits/under_unit/main.cpp -lseccomp -o {folder}/under-unit")
