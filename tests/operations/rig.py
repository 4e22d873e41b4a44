"""Real servers on loopback, which end with the test that started them."""

import atexit
import contextlib
import http.client
import json
import os
import secrets
import shutil
import socket
import subprocess
import tempfile
import time
import tomllib
import unittest
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[2]
HOLDFAST = Path(os.environ.get("HOLDFAST", SOURCE / "build/holdfast")).resolve()
UNDER_UNIT = HOLDFAST.with_name("under-unit")
UNITS = {file.stem.removeprefix("holdfast-").rstrip("@"): file for file in (SOURCE / "packaging").glob("*.service")}
PATIENCE_S = 90
SWARM_SIZE = 5
LOG_LINES_SHOWN = 8
# In a mount namespace, this keeps all changes to the system in the folder $1.
OVERLAY = """
set -e
mount -t tmpfs tmpfs "$1"
for tree in etc usr var; do
  mkdir "$1/$tree" "$1/$tree.work"
  mount -t overlay overlay -o "lowerdir=/$tree,upperdir=$1/$tree,workdir=$1/$tree.work" "/$tree"
done
mount -t tmpfs tmpfs /run
"""


def until(what, probe):
    """Waits for progress, with time enough for a busy machine. Returns what `probe` found."""
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        if found := probe():
            return found
        time.sleep(0.1)
    raise AssertionError(f"gave up waiting for {what}")


def get(port, target, headers=None):
    """Gives the status and the body; (0, "") if nothing listens."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=PATIENCE_S)
    try:
        connection.request("GET", target, headers=headers or {})
        response = connection.getresponse()
        return response.status, "" if response.status == 101 else response.read().decode()
    except ConnectionError:
        return 0, ""
    finally:
        connection.close()


CLAIMS = contextlib.ExitStack()
atexit.register(CLAIMS.close)


def free_port():
    """Below the ports that the kernel hands out, and claimed against the tests that run beside this one."""
    while True:
        port = 12_000 + secrets.randbelow(8_000)
        with contextlib.suppress(OSError), socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
            CLAIMS.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0holdfast-test-port-{port}")
            tcp.bind(("127.0.0.1", port))
            udp.bind(("127.0.0.1", port))
            return port


def write_small_scenario(folder, seconds):
    """The lecture's stream, and five wired viewers who ask the first of two relays."""
    scenario = json.loads((SOURCE / "scenarios/lecture-small.json").read_text())
    cohort = {"name": "wired", "link": "wired", "count": SWARM_SIZE, "relays": [0, 0], "zipf": 0,
              "joins": [{"from_s": 0, "to_s": 1, "count": SWARM_SIZE}]}
    scenario.update(duration_s=seconds, sites=scenario["sites"][:1], cohorts=[cohort], events=[],
                    checks={"key_free_s": [], "refusals": "none"})
    (folder / "small.json").write_text(json.dumps(scenario))
    return folder / "small.json"


class ProcessTest(unittest.TestCase):
    result = unittest.TestResult()

    def run(self, result):
        self.result = result
        return super().run(result)

    def setUp(self):
        self.folder = Path(tempfile.mkdtemp(prefix="holdfast-"))
        self.commands_by_log = {}
        self.addCleanup(self.remove_or_keep_folder, len(self.result.failures + self.result.errors))

    def remove_or_keep_folder(self, earlier_faults):
        """A case that has failed keeps it, and prints the ends of its logs."""
        if len(self.result.failures + self.result.errors) == earlier_faults:
            shutil.rmtree(self.folder)
            return
        for log, command in self.commands_by_log.items():
            if log.exists() and (lines := log.read_text(errors="replace").splitlines()):
                reports = [line for line in lines[:-LOG_LINES_SHOWN] if "Sanitizer: " in line]
                print(f"--- {log.name}: {command[:150]}", *reports, *lines[-LOG_LINES_SHOWN:], sep="\n")
        print(f"Its files are kept in {self.folder}", flush=True)

    def as_packaged(self, command):
        """A server gets its unit's restrictions, if the program was built with its tests."""
        words = ["setpriv", "--pdeathsig", "KILL", *map(str, command)]
        for at, (program, role) in enumerate(zip(words, words[1:])):
            if program == str(HOLDFAST) and role in UNITS and UNDER_UNIT.exists():
                return [*words[:at], UNDER_UNIT, UNITS[role], self.folder, *words[at:]]
        return words

    def start(self, *command, **options):
        """The process has `log`, a file with its standard error."""
        log = self.folder / f"{secrets.token_hex(4)}.log"
        with log.open("w") as errors:
            process = subprocess.Popen(self.as_packaged(command), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                                       stderr=errors, text=True, **options)
        process.log = log
        self.commands_by_log[log] = " ".join(Path(str(word)).name for word in command)
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    def run_to_end(self, *command, code=0, **options):
        process = self.start(*command, **options)
        output = process.communicate(timeout=5 * PATIENCE_S)[0] + process.log.read_text()
        self.assertEqual(process.returncode, code, f"{command}\n{output}")
        return output


class SecuredFleetTest(ProcessTest):
    """An encoder and two relays, on the credentials that `holdfast init` made."""

    def setUp(self):
        super().setUp()
        self.config = self.folder / "fleet.toml"
        self.variables = {"HOLDFAST_CONFIG": str(self.config)}
        self.holdfast("init", "--stream", "lecture")
        self.encoder = self.serve("encoder")
        self.variables["HOLDFAST_FLEET_ENCODER"] = f"127.0.0.1:{self.encoder.ports['fleet_port']}"
        self.variables["HOLDFAST_ENCODER_ADMIN_LISTEN"] = f"127.0.0.1:{self.encoder.ports['admin_port']}"
        self.relays = [self.serve("relay", "--id", number) for number in (11, 12)]
        until("two relays", lambda: self.status()["fleet"]["relays"] == 2)

    def environment(self, changes=None):
        return os.environ | self.variables | (changes or {})

    def holdfast(self, *arguments, env=None, code=0):
        return self.run_to_end(HOLDFAST, *arguments, env=self.environment(env), code=code)

    def serve(self, role, *arguments, env=None):
        server = self.start(HOLDFAST, role, "--listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0",
                            *arguments, env=self.environment(env))
        line = server.stdout.readline()
        self.assertTrue(line, server.log.read_text())
        server.ports = json.loads(line)
        return server

    def ticket(self, *arguments, env=None):
        return self.holdfast("ticket", "--bare", *arguments, env=env).strip()

    def setting(self, section, key):
        return tomllib.loads(self.config.read_text())[section][key]

    def admin(self, server, path):
        token = self.setting("fleet", "admin_token")
        return get(server.ports["admin_port"], path, {"Authorization": f"Bearer {token}"})[1]

    def status(self):
        return json.loads(self.admin(self.encoder, "/status"))

    def watch(self):
        """Starts SWARM_SIZE viewers, and waits until all are members."""
        relays = ",".join(f"127.0.0.1:{relay.ports['viewer_port']}" for relay in self.relays)
        swarm = self.start(HOLDFAST, "swarm", write_small_scenario(self.folder, 600), "--relay", relays,
                           "--ticket", self.ticket())
        until("members", lambda: swarm.poll() is not None or self.status()["fleet"]["members"] == SWARM_SIZE)
        self.assertIsNone(swarm.poll(), swarm.log.read_text())

    def doctor(self, **options):
        """With the ports that the relays were given written into the file."""
        ports = [relay.ports["viewer_port"] for relay in self.relays]
        text = self.config.read_text().partition("\n[relays.1")[0].replace(":4433", f":{ports[1]}")
        for number, port in zip((11, 12), ports):
            text += f'\n[relays.{number}]\nlisten = "127.0.0.1:{port}"\n'
        self.config.write_text(text)
        return self.holdfast("doctor", **options)
