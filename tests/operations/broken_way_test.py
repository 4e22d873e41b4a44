"""Each link of the way from the presenter to the student and the recorder breaks, and `status` names it."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import unittest

from control_rig import FIRST_PORT
from pool_rig import PoolRig
from rig import HOLDFAST, SWARM_SIZE, free_port, until, write_small_scenario


class BrokenWayTest(PoolRig):
    def setUp(self):
        self.fleet_ports = {number: free_port() for number in (1, 2, 3)}
        super().setUp()
        self.recorders_port = free_port()
        self.recorder = self.serve("recorder", "--config", self.hosts_config, "--id", 1, "--dir", self.folder / "disk",
                                   "--address", f"127.0.0.1:{self.recorders_port}",
                                   "--listen", f"127.0.0.1:{free_port()}")
        self.until_hosts(8)
        self.lecture, self.ticket = self.book("physics", 0, 3600, "--record")
        self.call_in()
        self.until_pair(self.lecture)
        self.until_status(0, "1 live")

    def serve_relay(self, number, *arguments):
        return super().serve_relay(number, *arguments, "--fleet-listen", f"127.0.0.1:{self.fleet_ports[number]}")

    def call_in(self):
        self.presenter = self.present(self.url(self.lecture))

    def come_to(self, relay):
        self.start(HOLDFAST, "swarm", write_small_scenario(self.folder, 900), "--ticket", self.ticket,
                   "--relay", f"{self.place(relay)},{self.place(2)}", "--seed", free_port())
        until("students", lambda: any(host["name"] == f"relay-{relay}" and host["viewers"] == SWARM_SIZE
                                      for host in self.api("/status")["hosts"]))

    def until_status(self, code, pattern=""):
        said = []

        def is_so():
            done = subprocess.run([HOLDFAST, "status", "--config", self.config], capture_output=True, text=True)
            said[:] = [done.returncode, done.stdout]
            return done.returncode == code and re.search(pattern, " ".join(done.stdout.split()))
        try:
            until(f"exit code {code}, with {pattern}", is_so)
        except AssertionError as error:
            raise AssertionError(f"exit code {said[0]}\n{said[1]}") from error

    @contextlib.contextmanager
    def dropping(self, *matches):
        rules = "".join(f"add rule ip wall in {match} drop; " for match in matches)
        self.run_to_end("nft", "add table ip wall; add chain ip wall in { type filter hook input priority 0; }; "
                        + rules)
        try:
            yield
        finally:
            self.run_to_end("nft", "delete table ip wall")

    @contextlib.contextmanager
    def stopped(self, pid):
        os.kill(pid, signal.SIGSTOP)
        yield
        os.kill(pid, signal.SIGCONT)

    def assert_named(self, fault, pattern):
        with fault:
            self.until_status(1, pattern)
        self.until_status(0)

    def test_from_the_presenter_to_the_encoders(self):
        inputs = ", ".join(map(str, range(FIRST_PORT + 1, FIRST_PORT + 1000, 2)))
        self.assert_named(self.dropping(f"udp dport {{ {inputs} }}"),
                          "on the line at ingest-1, but no picture reaches an encoder")
        self.kill(self.ingest)
        self.until_status(1, "call was lost with ingest-1")
        self.kill(self.presenter)
        self.serve_ingest()
        self.until_status(0)
        self.call_in()
        leader, _ = self.until_pair(self.lecture)
        self.assert_named(self.stopped(-self.agents[leader].pid), f"agent-{leader} is down")

    def test_from_the_encoders_to_the_recorder(self):
        self.assert_named(self.dropping(f"udp dport {self.fleet_ports[3]}"), "relay-3 is detached")
        self.assert_named(self.stopped(self.relays[2].pid), "relay-2 is down")
        self.assert_named(self.dropping(f"udp dport {self.recorders_port}"),
                          "recorder-1 .*UDP passes between it and the relays")
        self.assert_named(self.stopped(self.recorder.pid), "recorder-1 is down")

    def test_from_the_relays_to_the_students(self):
        def closing(*relays):
            ports = ", ".join(str(self.viewer_port[relay]) for relay in relays)
            return self.dropping(f"th dport {{ {ports} }}", f"th sport {{ {ports} }}")
        self.come_to(1)
        self.until_status(0, f"{SWARM_SIZE} viewers")
        with closing(1):
            self.until_status(1, "relay-1 is unreached")
        self.come_to(1)
        self.until_status(0, f"{2 * SWARM_SIZE} viewers")
        self.assert_named(closing(1, 2, 3), r"A class of \d+ fell silent")


if __name__ == "__main__":
    # In a network namespace, so that its firewall is its own.
    if sys.argv[1:2] != ["inside"]:
        if os.geteuid() != 0:
            print("This test needs root, to make namespaces.")
            sys.exit(77)
        os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", __file__, "inside", *sys.argv[1:]])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    unittest.main(argv=sys.argv[1:])
