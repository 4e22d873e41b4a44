"""Hosts of a campus whose own names, addresses or keys are wrong, or whose ports a firewall closes."""

import os
import re
import socket
import ssl
import subprocess
import sys
import tempfile
import tomllib
import unittest
import urllib.request
from pathlib import Path

from control_rig import ADMIN_TOKEN, FIRST_PORT, SECRET, ControlTest, own_loopback
from hosts_health_test import WithStatus
from pool_rig import PoolRig
from rig import HOLDFAST, until

ADDRESS, NAME = "192.0.2.1", "host.example.edu"


def name_leads_to(address):
    HOSTS.write_text("127.0.0.1 localhost\n" + (f"{address} {NAME}\n" if address else ""))


class OwnNameTest(ControlTest):
    def setUp(self):
        super().setUp()
        self.serve_control()

    def serve_host(self, role, *arguments):
        return self.serve(role, "--config", self.hosts_config, "--id", 1, *arguments)

    def serve_named_relay(self):
        self.serve_relay(1, "--advertise", NAME, "--fleet-listen", "0.0.0.0:7403")

    def told(self, field):
        return {host["host"]: host.get(field, "") for host in self.api("/hosts")["hosts"]}

    def test_a_name_that_is_loopback_only_on_its_own_host_is_not_told_as_that(self):
        name_leads_to("127.0.1.1")
        self.serve_named_relay()
        self.serve_host("agent", "--address", f"{NAME}:7500")
        self.serve_host("recorder", "--address", f"{NAME}:7405", "--dir", self.folder / "disk",
                        "--advertise", "127.0.0.1")
        self.until_hosts(3)
        self.assertEqual(self.told("address"),
                         {"relay-1": f"{ADDRESS}:7403", "agent-1": f"{ADDRESS}:7500", "recorder-1": f"{ADDRESS}:7405"})

    def test_a_halls_recorder_is_reached_by_such_a_name_from_its_own_host_too(self):
        name_leads_to("127.0.1.1")
        config = self.folder / "hall.toml"
        config.write_text(f"""fleet = {{secret = "{SECRET}", admin_token = "{ADMIN_TOKEN}"}}
            recorders.1 = {{address = "{NAME}:7405", advertise = "127.0.0.1"}}""")
        self.serve("recorder", "--config", config, "--id", 1)
        for host in (NAME, ADDRESS):
            socket.create_connection((host, 7405)).close()

    def test_a_caller_by_whip_is_not_told_to_send_to_loopback(self):
        name_leads_to("127.0.1.1")
        self.run_to_end("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={NAME}",
                        "-addext", f"subjectAltName=DNS:{NAME},IP:{ADDRESS}",
                        "-out", self.folder / "cert.pem", "-keyout", self.folder / "key.pem")
        with self.hosts_config.open("a") as config:
            config.write(f"""[ingest]
                whip_listen = "0.0.0.0:8889"
                advertise = "{NAME}"
                certificate = "cert.pem"
                private_key = "key.pem"
                """)
        self.serve_host("ingest", "--listen", "0.0.0.0:9000")
        self.serve_relay(1)
        self.offer_encoders(4)
        self.until_hosts(3)
        lecture, _ = self.book("physics")
        key = self.api(f"/lectures/{lecture}/keys", "")["presenter_key"]
        offer = urllib.request.Request(
            f"https://{ADDRESS}:8889/{lecture}/whip?key={key}",
            b"v=0\na=fingerprint:sha-256 00\nm=video 9 UDP/TLS/RTP/SAVPF 96\na=mid:v\na=rtpmap:96 H264/90000\n",
            {"Content-Type": "application/sdp"})
        trust = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.folder / "cert.pem"))
        with urllib.request.build_opener(urllib.request.ProxyHandler({}), trust).open(offer) as answer:
            self.assertEqual(re.findall(r"(\S+) 8889 typ host", answer.read().decode()), [ADDRESS, NAME])

    def test_a_relay_follows_its_name(self):
        name_leads_to(None)
        self.serve_named_relay()
        self.until_hosts(1)
        self.assertIn(f'"{NAME}" cannot be resolved', self.told("fault")["relay-1"])
        for address in ("192.0.2.9", ADDRESS):
            name_leads_to(address)
            until("its address", lambda: self.told("address") == {"relay-1": f"{address}:7403"})
        self.assertEqual(self.told("fault"), {"relay-1": ""})

    def test_doctor_names_each_closed_port(self):
        self.serve_relay(1, "--fleet-listen", "127.0.0.1:7403")
        self.serve_host("agent", "--address", "127.0.0.1:7500")
        self.serve_host("ingest", "--listen", "127.0.0.1:9000")
        self.until_hosts(3)
        self.holdfast("status", "--wait", 60)
        self.assertIn("those of 2 agents and ingest hosts answer", self.holdfast("doctor"))
        self.run_to_end("nft", "add table ip wall; add chain ip wall in { type filter hook input priority 0; }; "
                        "add rule ip wall in udp dport {7403, 7500-7755, 9000} drop; "
                        "add rule ip wall in tcp dport 9000 drop")
        self.addCleanup(self.run_to_end, "nft", "delete table ip wall")
        told = self.holdfast("doctor", code=1)
        for door in ("agent-1 at UDP 127.0.0.1:7500", "ingest-1 at UDP 127.0.0.1:9000", "ingest-1 at http://",
                     "relay-1 at UDP 127.0.0.1:7403"):
            self.assertRegex(told, f"FAIL .*{door}")

    def test_doctor_names_the_closed_ports_of_rtmp_and_of_a_recorder(self):
        self.hosts_config.write_text(self.hosts_config.read_text() + '[ingest]\nrtmp_listen = "127.0.0.1:1935"\n')
        self.serve_host("ingest", "--listen", "127.0.0.1:9000")
        self.serve_host("recorder", "--address", "127.0.0.1:7405", "--dir", self.folder / "disk",
                        "--advertise", "127.0.0.1")
        self.until_hosts(2)
        self.assertNotIn("at TCP", self.holdfast("doctor", code=1), "it fails only for want of a relay and an agent")
        self.run_to_end("nft", "add table ip wall; add chain ip wall in { type filter hook input priority 0; }; "
                        "add rule ip wall in tcp dport {1935, 7405} drop")
        self.addCleanup(self.run_to_end, "nft", "delete table ip wall")
        told = self.holdfast("doctor", code=1)
        for door in ("ingest-1 at TCP 127.0.0.1:1935", "recorder-1 at TCP 127.0.0.1:7405"):
            self.assertRegex(told, f"FAIL .*{door}")


class BrokenPoolTest(WithStatus, PoolRig):
    def test_agents_that_can_run_no_encoder_get_no_lecture(self):
        stale = self.folder / "stale.toml"
        other_keys = tomllib.loads(self.run_to_end(HOLDFAST, "secret", "--pair"))["public_keys"]
        stale.write_text(self.hosts_config.read_text().replace(str(self.keys["public_keys"]), str(other_keys)))
        # They are the roomiest, so they are the first choice.
        for number, config, host in ((4, stale, own_loopback()), (5, self.hosts_config, "192.0.2.5")):
            self.serve("agent", "--config", config, "--id", number, "--max-leaders", 30,
                       "--address", f"{host}:{FIRST_PORT}")
        self.until_hosts(9)
        lecture, _ = self.book("physics", 0, 3600, "--input", "test")
        self.assertLessEqual(set(self.until_pair(lecture)), {1, 2, 3})
        until("the first to be named", lambda: "takes no plan" in self.host("agent-4")["text"])
        until("the second", lambda: re.search("start no encoder.*192.0.2.5", self.host("agent-5")["text"]))


if __name__ == "__main__":
    # In namespaces, so that nothing here touches this machine's own addresses, names or firewall.
    if sys.argv[1:2] != ["inside"]:
        if os.geteuid() != 0:
            print("This test needs root, to make namespaces.")
            sys.exit(77)
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", __file__, "inside", *sys.argv[1:]])
    with tempfile.NamedTemporaryFile() as hosts:
        subprocess.run(["sh", "-ec", f"""
            mount --bind {hosts.name} /etc/hosts
            mount --bind /dev/null /etc/resolv.conf
            ip link set lo up
            ip link add near up type veth peer far
            ip address add {ADDRESS}/24 dev near
            ip route add default dev near"""], check=True)
        HOSTS = Path(hosts.name)
        unittest.main(argv=sys.argv[:1] + sys.argv[2:])
