"""Servers at the limits of their hosts: tasks, files, cgroups, the card's queue and the log."""

import json
import os
import re
import resource
import secrets
import socket
import subprocess
import sys
import time
import unittest
import urllib.error
import urllib.request
from pathlib import Path

from control_rig import FIRST_PORT, READER, ControlTest, own_loopback
from hall_rig import HallRig
from rig import HOLDFAST, SecuredFleetTest, get, until


def threads_of(process):
    return len(os.listdir(f"/proc/{process.pid}/task"))


def in_a_container(**files):
    """What goes before a command, so that it sees a cgroup with these files. Nothing enforces them."""
    writes = "".join(f"echo '{text}' >/sys/fs/cgroup/{name.replace('_', '.')}; " for name, text in files.items())
    return ["unshare", "--mount", "sh", "-ec", f'mount -t tmpfs tmpfs /sys/fs/cgroup; {writes}exec "$@"', "sh"]


class InAContainer(ControlTest):
    def leaders(self, **files):
        agent = self.start(*in_a_container(**files), HOLDFAST, "agent", "--config", self.hosts_config, "--id", 1,
                           "--address", f"{own_loopback()}:{FIRST_PORT}")
        found = until("its start", lambda: re.search(r'"max_leaders":(\d+)', agent.log.read_text()))
        self.kill(agent)
        return int(found[1])

    def test_an_agent_offers_what_its_cgroup_holds(self):
        self.assertEqual(self.leaders(cpu_max="390000 100000"), 2)
        self.assertEqual(self.leaders(memory_max=1 << 30), 1)
        self.assertEqual(self.leaders(pids_max=100), 1)


class AtTheIngest(HallRig):
    def state_of_ingest(self):
        [row] = re.findall(r"^ *ingest-1 .*", self.start(HOLDFAST, "status", "--all", "--config", self.config)
                           .communicate()[0], re.M)
        return row

    def as_its_user(self, *command):
        return ["setpriv", "--reuid", self.user, "--regid", self.user, "--clear-groups", *command]

    def test_calls_that_get_no_threads_are_refused_and_the_others_go_on(self):
        self.open_doors("rtmp")
        self.kill(self.ingest)
        self.user = 200_000 + secrets.randbelow(100_000)
        self.run_to_end("chmod", "-R", "a+rwX", self.folder)
        command = self.as_its_user("--pdeathsig", "KILL", HOLDFAST, "ingest", "--config", self.hosts_config, "--id", 1,
                                   "--listen", f"127.0.0.1:{self.presenters_port}")
        ingest = self.enterContext(subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE))
        self.addCleanup(ingest.kill)
        self.assertTrue(ingest.stdout.readline())
        first, second = (self.book(name)[0] for name in ("first", "second"))
        presenter = self.present(self.url(first))
        self.until_pair(first)
        self.run_to_end(*self.as_its_user("prlimit", "--pid", ingest.pid, f"--nproc={threads_of(ingest)}"))
        for url in (self.rtmp(second, self.key(second)), self.url(second)):
            self.assertNotEqual(self.present(url).wait(30), 0)
        until("the status to say so", lambda: ingest.poll() is not None or "strained" in self.state_of_ingest())
        self.assertEqual((ingest.poll(), presenter.poll()), (None, None))
        self.assertIn("TasksMax", self.holdfast("status", code=1))
        self.assertRegex(self.call("/metrics", headers=READER)[1], r'holdfast_host_strained{host="ingest-1".*} 1')

    def test_callers_with_no_key_take_no_threads_and_the_limit_on_files_is_raised(self):
        hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        self.as_packaged = lambda command: ["setpriv", "--pdeathsig", "KILL", "prlimit", "--nofile=1024:",
                                            *map(str, command)]
        self.open_doors("rtmp")
        before = threads_of(self.ingest)
        for _ in range(100):
            link = self.enterContext(socket.create_connection(("127.0.0.1", self.ports["rtmp"])))
            link.sendall(b"\3" + bytes(1536))
            self.assertEqual(link.recv(1), b"\3")
        self.assertLess(threads_of(self.ingest), before + 10)
        self.assertRegex(Path(f"/proc/{self.ingest.pid}/limits").read_text(), rf"open files +{hard} +{hard}")

    def test_a_device_that_keeps_being_refused_does_not_flood_the_log(self):
        self.open_doors("whip")
        request = urllib.request.Request(self.whip(self.book("hall")[0]), b"v=0", {"Authorization": "Bearer old"})
        began = time.monotonic()
        for pause_s in [0] * 1000 + [1]:
            time.sleep(pause_s)
            with self.assertRaises(urllib.error.HTTPError) as refusal:
                urllib.request.urlopen(request)
            refusal.exception.close()

        def told():
            lines = [json.loads(line) for line in self.ingest.log.read_text().splitlines() if "call refused" in line]
            return sum(1 + line.get("left_out", 0) for line in lines) == 1001 and lines
        self.assertLess(len(until("the last line", told)), 25 + 2 * (time.monotonic() - began))


class AtARelay(SecuredFleetTest):
    def test_a_queue_that_keeps_dropping_is_counted_and_the_status_is_not_green(self):
        self.run_to_end("sh", "-ec", """ip link add card type veth; ip address add 192.0.2.1/24 dev card
            ip link set card up; ip link set veth0 up; ip neighbour add 192.0.2.2 lladdr 2:0:0:0:0:1 dev card
            tc qdisc add dev card root pfifo limit 0""")
        sender = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))

        def is_strained():
            sender.sendto(b"lost", ("192.0.2.2", 9))
            return re.search(r"^holdfast_strained 1", self.admin(self.relays[0], "/metrics"), re.M)
        until("the strain", is_strained)
        self.assertRegex(self.admin(self.relays[0], "/metrics"), r"\nholdfast_relay_host_dropped_packets_total [1-9]")
        until("the verdict", lambda: "strained" in json.dumps(self.status()))
        self.assertIn("network card's queue", self.holdfast("status", code=1))

    def test_it_offers_no_more_seats_than_its_containers_memory_holds(self):
        relay = self.start(*in_a_container(memory_max=66 << 20), HOLDFAST, "relay", "--id", 13, "--listen",
                           "127.0.0.1:0", "--admin-listen", "127.0.0.1:0", env=self.environment())
        relay.ports = json.loads(relay.stdout.readline())
        seats = until("its seats", lambda: re.search(r"\nholdfast_relay_seats{.*} ([1-9]\d*)",
                                                     self.admin(relay, "/metrics")))
        self.assertEqual(int(seats[1]), 10)

    def test_a_weak_tag_in_a_list_spares_the_download(self):
        port = self.relays[0].ports["viewer_port"]
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/") as page:
            tag = page.headers["ETag"]
        self.assertEqual(get(port, "/", {"If-None-Match": f'"other", W/{tag}'})[0], 304)

    def test_small_buffers_are_named(self):
        (self.folder / "cap.c").write_text("""#define _GNU_SOURCE
            #include <sys/socket.h>
            #include <sys/syscall.h>
            #include <unistd.h>
            int setsockopt(int socket, int level, int name, const void *value, socklen_t size) {
              static const int cap = 212992;
              if (level == SOL_SOCKET && name == SO_SNDBUF) value = &cap;
              return syscall(SYS_setsockopt, socket, level, name, value, size);
            }""")
        self.run_to_end("cc", "-shared", "-fPIC", "-o", "cap.so", "cap.c", cwd=self.folder)
        relay = self.serve("relay", "--id", 13, env={
            "LD_PRELOAD": str(self.folder / "cap.so"),
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"})
        until("its start", lambda: "relay started" in relay.log.read_text())
        self.assertRegex(relay.log.read_text(), r'small UDP buffers.*"bytes":212992.*wmem_max')


if __name__ == "__main__":
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
        print("This test needs root, to make namespaces.")
        sys.exit(77)
    if "HOLDFAST_OWN_NETWORK" not in os.environ:
        os.execvp("unshare", ["unshare", "--net", "env", "HOLDFAST_OWN_NETWORK=1", "sh", "-c",
                              'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv])
    unittest.main()
