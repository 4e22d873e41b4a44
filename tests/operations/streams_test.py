"""Three streams on four real relays: "lecture" on all, "algebra" on the first three, and "botany" with no encoder."""

import base64
import hashlib
import hmac
import http.client
import json
import re
import time
import unittest

from rig import HOLDFAST, SWARM_SIZE, ProcessTest, free_port, get, until, write_small_scenario

RELAYS = (1, 2, 3, 4)
PLATFORM_SECRET = "p" * 32


def platform_token(**claims):
    def encode(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")
    parts = ({"alg": "HS256"}, {"aud": "fleet", "exp": int(time.time()) + 600} | claims)
    text = b".".join(encode(json.dumps(part).encode()) for part in parts)
    return (text + b"." + encode(hmac.digest(PLATFORM_SECRET.encode(), text, hashlib.sha256))).decode()


class StreamsTest(ProcessTest):
    def serve_fleet(self, access=True, max_viewers=100):
        self.config = self.folder / "fleet.toml"
        self.port = {name: free_port() for name in ("lecture", "algebra", "botany", *RELAYS)}
        self.admin = {name: free_port() for name in ("lecture", "algebra")}
        self.metrics = {relay: free_port() for relay in RELAYS}
        text = f"""fleet.encoder = "127.0.0.1:{self.port["lecture"]}"
            fleet.secret = "{"s" * 32}"
            relay.max_viewers = {max_viewers}
            encoder.listen = "127.0.0.1:{self.port["lecture"]}"
            encoder.admin_listen = "127.0.0.1:{self.admin["lecture"]}"
            streams.botany.encoder = "127.0.0.1:{self.port["botany"]}"\n"""
        if access:
            text += f"""access.signing_keys = ["{"k" * 32}"]
                access.platform_secrets = ["{PLATFORM_SECRET}"]
                access.platform_audience = "fleet"\n"""
        text += f"""[streams.algebra]
            encoder = "127.0.0.1:{self.port["algebra"]}"
            relays = [1, 2, 3]
            [streams.algebra.encoders.1]
            listen = "127.0.0.1:{self.port["algebra"]}"
            admin_listen = "127.0.0.1:{self.admin["algebra"]}"\n"""
        for relay in RELAYS:
            text += f'[relays.{relay}]\nlisten = "{self.place(relay)}"\nadvertise = "{self.place(relay)}"\n'
            text += f'admin_listen = "127.0.0.1:{self.metrics[relay]}"\n'
        self.config.write_text(text)
        self.encoders = {name: self.serve("encoder", "--stream", name) for name in self.admin}
        self.relays = [self.serve("relay", "--id", relay) for relay in RELAYS]
        until("the relays", lambda: (self.fleet("lecture")["relays"], self.fleet("algebra")["relays"]) == (4, 3))

    def place(self, relay):
        return f"127.0.0.1:{self.port[relay]}"

    def serve(self, *arguments):
        server = self.start(HOLDFAST, *arguments, "--config", self.config, "--records", self.folder / "records")
        self.assertTrue(server.stdout.readline(), server.log.read_text())
        return server

    def holdfast(self, *arguments):
        return self.run_to_end(HOLDFAST, *arguments, "--config", self.config)

    def ticket(self, stream):
        return self.holdfast("ticket", "--bare", "--stream", stream).strip()

    def fleet(self, stream):
        return json.loads(get(self.admin[stream], "/status")[1])["fleet"]

    def join(self, relay, query):
        status, body = get(self.port[relay], f"/join?{query}")
        return status, json.loads(body)

    def watch(self, stream):
        file = write_small_scenario(self.folder, 600)
        scenario = json.loads(file.read_text())
        scenario["sites"][0]["relays"] = [0, len(RELAYS) - 1]
        file = file.with_stem(stream)
        file.write_text(json.dumps(scenario))
        return self.start(HOLDFAST, "swarm", file, "--relay", ",".join(map(self.place, RELAYS)),
                          "--ticket", self.ticket(stream))

    def until_members(self, **counts):
        until(f"members: {counts}", lambda: all(self.fleet(name)["members"] == each for name, each in counts.items()))

    def test_two_classes_watch_and_one_ends_alone(self):
        self.serve_fleet()
        swarms = [self.watch(stream) for stream in self.admin]
        self.until_members(lecture=SWARM_SIZE, algebra=SWARM_SIZE)
        self.holdfast("status", "--stream", "algebra", "--wait", "30")
        self.assertRegex(self.holdfast("lecture", "end", "--stream", "algebra"), "of algebra has ended")
        self.until_members(lecture=SWARM_SIZE, algebra=0)
        self.assertRegex(self.holdfast("lecture", "list"), "has begun")

        self.relays[0].terminate()
        self.assertEqual(self.relays[0].wait(), 0)
        self.assertIn('"drained"', self.relays[0].log.read_text())
        self.until_members(lecture=SWARM_SIZE)
        for process in swarms + self.relays + list(self.encoders.values()):
            process.kill()
            process.wait()
        verdict = self.run_to_end(HOLDFAST, "check", self.folder / "records", "--safety-only")
        self.assertIn("2 lectures, each judged by itself", verdict)

    def test_the_classes_share_the_seats(self):
        self.serve_fleet(max_viewers=2)
        self.watch("algebra")
        self.until_members(algebra=SWARM_SIZE)
        late = self.watch("lecture")
        until("two refusals", lambda: "3 watching, 2 refused" in late.log.read_text())
        self.until_members(algebra=SWARM_SIZE, lecture=2 * len(RELAYS) - SWARM_SIZE)

    def test_a_ticket_opens_its_own_stream_at_any_relay(self):
        self.serve_fleet()
        algebra = self.ticket("algebra")
        _, answer = self.join(4, f"ticket={algebra}")
        self.assertEqual(answer["stream"], "algebra")
        self.assertCountEqual(answer["contacts"], map(self.place, (1, 2, 3)))
        self.assertTrue(self.join(1, f"ticket={self.ticket('botany')}")[1]["not_started"])

        self.assertEqual(self.join(1, f"ticket={self.ticket('botany')}&stream=algebra")[1]["stream"], "botany")
        self.assertEqual(self.join(1, f"ticket={self.ticket('botany')}&lecture={answer['lecture']}")[0], 410)
        self.assertEqual(self.join(1, f"ticket={self.ticket('zoology')}")[0], 403)
        self.assertEqual(self.join(1, "stream=algebra")[0], 401)
        self.assertEqual(self.join(1, f"ticket={platform_token(stream='algebra')}")[1]["stream"], "algebra")
        self.assertEqual(self.join(1, f"ticket={platform_token()}&stream=algebra")[1]["stream"], "lecture")

    def test_a_caption_stays_in_its_own_lecture(self):
        def post(stream):
            connection = http.client.HTTPConnection("127.0.0.1", self.port[1])
            self.addCleanup(connection.close)
            connection.request("POST", f"/captions?stream={stream}", f"said in {stream}")
            self.assertLess(connection.getresponse().status, 300)

        def until_lines(*counts):
            pattern = r"\nholdfast_relay_caption_lines_total\S* (\d+)"
            until(f"{counts} lines", lambda: counts == tuple(
                int(re.search(pattern, get(self.metrics[relay], "/metrics")[1])[1]) for relay in RELAYS))

        # Relay 4 carries only "lecture", and each figure is a sum over the relay's present lectures.
        self.serve_fleet(access=False)
        post("algebra")
        post("lecture")
        until_lines(2, 2, 2, 1)
        self.holdfast("lecture", "end", "--stream", "algebra")
        until_lines(1, 1, 1, 1)

    def test_with_no_tickets_the_link_names_the_stream(self):
        self.serve_fleet(access=False)
        self.assertEqual(self.join(1, "stream=algebra")[1]["stream"], "algebra")
        self.assertEqual(self.join(1, "")[1]["stream"], "lecture")
        self.assertEqual(self.join(1, "stream=zoology")[0], 404)


if __name__ == "__main__":
    unittest.main()
