"""Servers whose names have both an A and an AAAA record, with a name server that sometimes fails.

Being beyond loopback, they also show what crosses a network in the clear."""

import http.client
import http.server
import json
import os
import re
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import unittest

from rig import HOLDFAST, PATIENCE_S, SWARM_SIZE, ProcessTest, free_port, get, until, write_small_scenario

A, AAAA = 1, 28
SERVFAIL = 2
QUIC_LONG_HEADER = 0x80
NAME = "host.example.edu"
ADDRESSES = {A: "192.0.2.1", AAAA: "2001:db8::1"}
OTHER_HOST = "192.0.2.2"


class NameServer(threading.Thread):
    """Answers every name with `records`, and fails each question of a type that is not there.

    For a type whose record is None, it says that the name has none."""

    def __init__(self):
        super().__init__(daemon=True)
        self.records = dict(ADDRESSES)
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 53))

    def run(self):
        while True:
            query, client = self.socket.recvfrom(512)
            question = query[12:query.index(0, 12) + 5]
            kind = int.from_bytes(question[-4:-2])
            if address := self.records.get(kind):
                data = socket.inet_pton(socket.AF_INET if kind == A else socket.AF_INET6, address)
                answer = struct.pack("!HHHIH", 0xC00C, kind, 1, 0, len(data)) + data
            else:
                answer = b""
            head = struct.pack("!HHHHH", 0x8180 | (0 if kind in self.records else SERVFAIL), 1, bool(answer), 0, 0)
            self.socket.sendto(query[:2] + head + question + answer, client)


class NamesTest(ProcessTest):
    @classmethod
    def setUpClass(cls):
        cls.names = NameServer()
        cls.names.start()

    def setUp(self):
        super().setUp()
        self.names.records = dict(ADDRESSES)
        self.config = self.folder / "fleet.toml"
        self.run_to_end(HOLDFAST, "init", "--config", self.config, "--encoder", NAME, "--relay", NAME)
        self.run_to_end("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc",
                        "-subj", "/CN=relay", "-addext", f"subjectAltName=DNS:{NAME}",
                        "-out", self.folder / "fullchain.pem", "-keyout", self.folder / "privkey.pem")

    def serve(self, role, *arguments):
        server = self.start(HOLDFAST, role, "--config", self.config, *arguments)
        self.assertTrue(server.stdout.readline(), server.log.read_text())
        return server

    def found(self, relay):
        lines = map(json.loads, relay.log.read_text().split("\n")[:-1])
        return [line["address"] for line in lines if line["event"] == "encoder found"]

    def test_relays_keep_the_encoders_address_while_its_question_fails(self):
        relays = [self.serve("relay", "--id", 1, "--listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0",
                             "--fleet-listen", f"{wildcard}:{free_port()}") for wildcard in ("0.0.0.0", "[::]")]
        del self.names.records[A]
        until("both to have asked", lambda: all('"event":"encoder ' in relay.log.read_text() for relay in relays))
        self.names.records[A] = "192.0.2.2"
        until("both to follow", lambda: all(self.found(relay) for relay in relays))
        self.assertEqual([self.found(relay) for relay in relays], [["192.0.2.2:7400"]] * 2)

    def test_an_encoder_moves_in_mid_lecture_with_no_key_and_the_presenters_stream_follows(self):
        self.names.records = {A: "127.0.0.2", AAAA: None}
        ports = {name: free_port() for name in ("fleet", "input", "presenter", "admin")}
        self.config.write_text(f"""
            fleet.encoder = "{NAME}:{ports["fleet"]}"
            fleet.secret = "{"f00d" * 16}"
            encoder.input = "srt://127.0.0.2:{ports["input"]}?mode=listener"
            encoder.input_passphrase = "four-random-words-here"
            relays.1.listen = "127.0.0.1:0"
            relays.1.max_viewers = 0
            relays.2 = {{listen = "127.0.0.1:0", max_viewers = 0}}
            relays.1.input = "srt://127.0.0.1:{ports["presenter"]}?mode=listener"
            """)
        old, new = "127.0.0.2", "127.0.0.3"
        admin_ports = {old: free_port(), new: free_port()}

        def start_encoder(host, *more):
            return self.serve("encoder", "--listen", f"{host}:{ports['fleet']}", *more,
                              "--admin-listen", f"127.0.0.1:{admin_ports[host]}",
                              "--input", f"srt://{host}:{ports['input']}?mode=listener")

        def says(host, words):
            return words in get(admin_ports[host], "/status")[1]

        def metric(host, name):
            return float(re.search(rf"(?m)^holdfast_{name}\S* (\S+)$", get(admin_ports[host], "/metrics")[1])[1])

        old_encoder = start_encoder(old)
        relay = self.serve("relay", "--id", 1)
        self.start("ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", "testsrc=size=320x180:rate=30",
                   "-c:v", "libx264", "-tune", "zerolatency", "-g", 30, "-pix_fmt", "yuv420p", "-f", "mpegts",
                   f"srt://127.0.0.1:{ports['presenter']}?passphrase=four-random-words-here")
        until("the old host to make frames", lambda: metric(old, "frames_total") > 30)

        twin = start_encoder(new)
        until("a host of the same generation to stand aside", lambda: says(new, "has its id and generation"))
        twin.kill()
        twin.wait()
        start_encoder(new, "--generation", 1, "--replaces", f"{old}:{ports['fleet']}")
        until("the old host to say so", lambda: says(old, f"has been moved to {new}"))
        until("the new host to make frames", lambda: metric(new, "frames_total") > 90)
        self.assertEqual(metric(new, "key_frames_total"), 0)
        until("the new host to be live", lambda: says(new, "Live, at"))

        # A relay that starts while its record still names the old host.
        self.serve("relay", "--id", 2)
        until("both relays at the new host", lambda: metric(new, "fleet_relays") == 2)
        self.names.records[A] = new
        until("the record to be seen", lambda: self.found(relay))
        old_encoder.kill()
        frames = metric(new, "frames_total")
        until("more frames", lambda: metric(new, "frames_total") > frames + 60)
        self.assertEqual(metric(new, "fleet_relays"), 2)

    def test_a_relay_that_restarts_after_the_name_has_changed_takes_no_second_stream(self):
        old, new = "127.0.0.2", "127.0.0.3"
        port, admin_ports = free_port(), {old: free_port(), new: free_port()}
        self.config.write_text(f"""
            fleet.encoder = "{NAME}:{port}"
            fleet.secret = "{"f00d" * 16}"
            relays.1 = {{listen = "127.0.0.1:0", max_viewers = 0}}
            """)

        def start_encoder(host):
            self.names.records = {A: host, AAAA: None}
            return self.serve("encoder", "--listen", f"{host}:{port}",
                              "--admin-listen", f"127.0.0.1:{admin_ports[host]}")

        def has_the_relay(host):
            return re.search(r"(?m)^holdfast_fleet_relays(\{\S*)? 1$", get(admin_ports[host], "/metrics")[1])

        old_encoder = start_encoder(old)
        relay = self.serve("relay", "--id", 1)
        until("it to note its encoder", lambda: list(self.folder.rglob("relay-1.encoders")))
        until("a lecture", lambda: re.search(r"(?m)^holdfast_key_frames_total\S* [1-9]",
                                             get(admin_ports[old], "/metrics")[1]))
        relay.kill()
        until("it to be missed", lambda: not has_the_relay(old))
        start_encoder(new)
        self.serve("relay", "--id", 1)
        until("the new host to stand aside", lambda: "has its id and generation" in get(admin_ports[new], "/status")[1])
        until("the relay at the old host", lambda: has_the_relay(old))
        old_encoder.kill()
        until("the relay at the new host", lambda: has_the_relay(new))

    def test_a_second_host_learns_of_the_first_from_a_relay_with_no_fixed_fleet_port(self):
        old, new = "127.0.0.2", "127.0.0.3"
        port, admin_port = free_port(), free_port()
        self.config.write_text(f"""
            fleet.encoder = "{NAME}:{port}"
            fleet.secret = "{"f00d" * 16}"
            relays.1.listen = "127.0.0.1:{free_port()}"
            """)
        self.names.records = {A: old, AAAA: None}
        self.serve("encoder", "--listen", f"{old}:{port}", "--admin-listen", f"127.0.0.1:{free_port()}")
        self.serve("relay", "--id", 1, "--encoder", f"{old}:{port}")  # its record never changes
        self.names.records = {A: new, AAAA: None}
        self.serve("encoder", "--listen", f"{new}:{port}", "--admin-listen", f"127.0.0.1:{admin_port}")
        until("the new host to stand aside", lambda: "has its id and generation" in get(admin_port, "/status")[1])

    def test_a_relay_serves_webtransport_at_every_address_of_its_name_and_doctor_tries_each(self):
        self.serve("encoder")
        doctor = (HOLDFAST, "doctor", "--config", self.config, "--ca-file", self.folder / "fullchain.pem")
        relay = self.serve("relay", "--id", 1)
        self.assertIn("attached", relay.stdout.readline())
        output = self.start(*doctor).communicate()[0]
        for address in ("192.0.2.1", r"\[2001:db8::1\]"):
            self.assertRegex(output, f"ok +relay 1 +WebTransport UDP {address}:443: answers")
        relay.kill()
        relay.wait()
        self.serve("relay", "--id", 1, "--listen", "0.0.0.0:443")
        self.assertRegex(self.run_to_end(*doctor, code=1), r"FAIL +relay 1 +WebTransport UDP \[2001:db8::1\]:443")

    def test_the_starter_file_serves_an_encoder_whose_name_has_only_an_ipv6_address(self):
        self.names.records[A] = None
        self.serve("encoder")
        self.assertIn("attached", self.serve("relay", "--id", 1).stdout.readline())

    def eavesdrop(self, port):
        """Gives a list that gets the head of each plain HTTP request to that port."""
        heard = []

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                heard.append(f"{self.path}\n{self.headers}")
                self.send_error(404)

            def log_message(self, *_):
                pass

        server = self.enterContext(http.server.HTTPServer((ADDRESSES[A], port), Handler))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        return heard

    def drop_certificate(self):
        self.config.write_text(self.config.read_text().replace('"fullchain.pem"', '""').replace('"privkey.pem"', '""')
                               .replace("https://", "http://"))

    def test_swarm_shows_its_ticket_to_a_relay_with_no_certificate_over_webtransport_alone(self):
        ticket = self.run_to_end(HOLDFAST, "ticket", "--config", self.config, "--bare").split()[0]
        swarm = (HOLDFAST, "swarm", write_small_scenario(self.folder, 600), "--ticket", ticket, "--relay")
        heard = self.eavesdrop(8080)
        self.start(*swarm, f"{NAME}:8080,{NAME}:8080")
        until("a request", lambda: heard)
        self.assertNotIn("ticket=", "".join(heard))

        self.drop_certificate()
        self.serve("encoder")
        relay = self.serve("relay", "--id", 1)
        self.start(*swarm, f"{NAME}:443,{NAME}:443")
        status = (HOLDFAST, "status", "--config", self.config, "--json")
        until("members", lambda: json.loads(self.start(*status).communicate()[0])["fleet"]["members"])

        # A viewer that believed in its WebSocket would stop after three handshakes that nobody answers.
        relay.kill()
        relay.wait()
        silent = self.enterContext(socket.socket(socket.AF_INET6, socket.SOCK_DGRAM))
        silent.bind(("::", 443))
        silent.settimeout(PATIENCE_S)
        handshakes = set()
        while len(handshakes) <= 3 * SWARM_SIZE:
            packet, sender = silent.recvfrom(2048)
            if packet[0] & QUIC_LONG_HEADER:
                handshakes.add(sender)

    def test_a_swarm_with_no_websocket_comes_back_after_an_outage(self):
        ticket = self.run_to_end(HOLDFAST, "ticket", "--config", self.config, "--bare").split()[0]
        self.drop_certificate()
        self.serve("encoder")
        relay = self.serve("relay", "--id", 1)
        self.start(HOLDFAST, "swarm", write_small_scenario(self.folder, 600), "--ticket", ticket,
                   "--relay", f"{NAME}:443,{NAME}:443")
        status = (HOLDFAST, "status", "--config", self.config, "--json", "--id", 1)

        def members():
            """The relay's own count, since the encoder's follows it by some seconds."""
            return json.loads(self.start(*status).communicate()[0])["load"]["members"]

        for _ in range(3):
            until("members", members)
            relay.kill()
            relay.wait()
            time.sleep(4)
            relay = self.serve("relay", "--id", 1)
            time.sleep(8)
            self.assertGreater(members(), 0, "the viewers are not back")
            until("the encoder's count",
                  lambda: json.loads(self.start(*status[:-2]).communicate()[0])["fleet"]["members"])

    def test_doctor_shows_its_ticket_to_a_relay_with_no_certificate_over_webtransport_alone(self):
        heard = self.eavesdrop(80)
        self.drop_certificate()
        self.serve("encoder")
        self.serve("relay", "--id", 1)
        output = self.run_to_end(HOLDFAST, "doctor", "--config", self.config, code=1)
        self.assertRegex(output, "ok +relay 1 +WebTransport")
        self.assertIn("/join", "".join(heard))
        self.assertNotIn("ticket=", "".join(heard))

    def test_the_admin_token_does_not_cross_a_network_in_the_clear(self):
        heard = self.eavesdrop(7411)
        self.start(HOLDFAST, "status", "--config", self.config, "--admin", f"{ADDRESSES[A]}:7411").wait()
        self.assertNotIn("Bearer", "".join(heard))

    def test_the_admin_port_speaks_tls_to_other_hosts(self):
        self.serve("encoder", "--admin-listen", "[::]:7411")
        self.serve("relay", "--id", 1, "--admin-listen", f"{ADDRESSES[A]}:7412")
        operator = (HOLDFAST, "status", "--config", self.config, "--wait", 60, "--admin")
        self.assertIn(f"{NAME}:443", self.run_to_end(*operator, f"{NAME}:7411"))
        stranger = os.environ | {"HOLDFAST_FLEET_ADMIN_TOKEN": "x" * 32}
        self.assertIn("has another fleet.admin_token",
                      self.run_to_end(*operator[:4], "--admin", f"{NAME}:7411", env=stranger, code=1))

        token = {"Authorization": "Bearer " + tomllib.loads(self.config.read_text())["fleet"]["admin_token"]}

        def ask_in_the_clear(path, source):
            connection = http.client.HTTPConnection(ADDRESSES[A], 7411, source_address=(source, 0))
            self.addCleanup(connection.close)
            connection.request("GET", path, headers=token)
            return connection.getresponse().status
        self.assertEqual(ask_in_the_clear("/metrics", OTHER_HOST), 403)
        self.assertEqual(ask_in_the_clear("/healthz", OTHER_HOST), 200)
        self.assertEqual(ask_in_the_clear("/metrics", ADDRESSES[A]), 200, "as through an SSH tunnel")
        self.assertIn("has stopped", self.run_to_end(HOLDFAST, "drain", "--config", self.config, "--id", 1,
                                                     "--admin", f"{ADDRESSES[A]}:7412"))


if __name__ == "__main__":
    # In namespaces, so that nothing here touches this machine's own addresses or its resolver.
    if sys.argv[1:2] != ["inside"]:
        if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
            print("This test needs root, to make namespaces.")
            sys.exit(77)
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", __file__, "inside", *sys.argv[1:]])
    with tempfile.NamedTemporaryFile() as resolver:
        subprocess.run(["sh", "-ec", f"""
            echo nameserver 127.0.0.1 > {resolver.name}
            mount --bind {resolver.name} /etc/resolv.conf
            ip link set lo up
            ip address add {ADDRESSES[A]} dev lo
            ip address add {OTHER_HOST} dev lo
            ip address add {ADDRESSES[AAAA]} dev lo nodad"""], check=True)
        unittest.main(argv=sys.argv[:1] + sys.argv[2:])
