"""Whose link `status` names, when the kernel holds one of them to a low rate."""

import json
import os
import subprocess
import sys
import time
import unittest

from rig import HOLDFAST, SOURCE, ProcessTest, free_port, get, until

# The encoder's own start excuses every freeze for this long.
AFTERMATH_S = 18
WATCH_S = 20


class ThinLinksTest(ProcessTest):
    def setUp(self):
        super().setUp()
        self.encoder = self.serve("encoder")
        self.relays = [self.serve("relay", "--id", number, "--encoder", f"127.0.0.1:{self.encoder['fleet_port']}")
                       for number in range(3)]

    def serve(self, role, *arguments):
        server = self.start(HOLDFAST, role, "--listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0", *arguments)
        return json.loads(server.stdout.readline())

    def watch(self, counts, rtt_ms=4, mbps=100, aftermath_s=AFTERMATH_S):
        """`counts` viewers at each relay. Those of relay 1 have the given link."""
        scenario = json.loads((SOURCE / "scenarios/lecture-small.json").read_text())
        wired = scenario["links"]["wired"]
        odd = wired | {"covered": False, "rtt_ms": [rtt_ms] * 2, "down": wired["down"] | {"mbps": [mbps] * 2}}
        cohorts = [{"name": f"at{home}", "link": "odd" if home == 1 else "wired", "count": count,
                    "relays": [home, home], "joins": [{"from_s": 0, "to_s": 1, "count": count}]}
                   for home, count in enumerate(counts)]
        scenario["stream"]["phases"] = [{"kind": "steady", "frames": 600}]
        scenario.update(duration_s=600, sites=[scenario["sites"][0] | {"relays": [0, 2]}], cohorts=cohorts,
                        links={"wired": wired, "odd": odd}, events=[], checks={})
        (self.folder / "viewers.json").write_text(json.dumps(scenario))
        self.swarm = self.start(HOLDFAST, "swarm", self.folder / "viewers.json", "--relay",
                                ",".join(f"127.0.0.1:{relay['viewer_port']}" for relay in self.relays))
        until("the viewers", lambda: self.status()["fleet"]["viewers"] == sum(counts))
        time.sleep(aftermath_s)

    def hold(self, mbps, *ports):
        """Puts all that is sent from `ports` through one queue of 100 ms."""
        self.addCleanup(self.run_to_end, "tc", "qdisc", "del", "dev", "lo", "root")
        self.run_to_end("sh", "-ec", f"""
            tc qdisc add dev lo root handle 1: htb
            tc class add dev lo parent 1: classid 1:2 htb rate 1gbit quantum 1500
            tc qdisc add dev lo parent 1:2 tbf rate {mbps}mbit burst 16k latency 100ms
            for port in {" ".join(map(str, ports))}; do
              tc filter add dev lo parent 1: protocol ip u32 match ip sport $port 0xffff flowid 1:2
            done""")

    def status(self):
        return json.loads(get(self.encoder["admin_port"], "/status")[1])

    def blamed(self):
        """The last words of each area that is amber or red at some time in the next WATCH_S."""
        areas = {}
        for _ in range(WATCH_S):
            time.sleep(1)
            status = self.status()
            areas |= {each["area"]: each["text"] for each in status["findings"]
                      if each["level"] in ("warning", "bad")}
        return areas

    def expect_only(self, area, words, *beside):
        blamed = self.blamed()
        self.assertEqual(set(blamed) - set(beside), {area}, blamed)
        self.assertRegex(blamed[area], words)

    def test_far_viewers(self):
        self.watch([3, 4, 3], rtt_ms=600)
        self.expect_only("links", "4 of 10 viewers on poor links.* 4 have a round trip over")

    def test_viewers_on_thin_links(self):
        self.watch([3, 4, 3], mbps=0.5)
        self.expect_only("links", "4 of 10 viewers on poor links")

    def test_a_relays_own_link(self):
        self.watch([3, 30, 3])
        self.hold(25, self.relays[1]["viewer_port"], self.relays[1]["fleet_port"])
        self.expect_only("relays", r"Relay 1 \(congested\): Its own link")

    def test_a_relays_own_link_that_drops_packets_with_no_queue(self):
        self.watch([1, 12, 1], aftermath_s=0)
        self.addCleanup(self.run_to_end, "nft", "delete table inet policer")
        # Viewers who turned to TCP would get round the policer, and leave the relay nothing to notice.
        self.run_to_end("nft", f"""table inet policer {{ chain in {{
            type filter hook input priority 0
            tcp dport {self.relays[1]["viewer_port"]} drop
            udp sport {{ {self.relays[1]["viewer_port"]}, {self.relays[1]["fleet_port"]} }} \\
              limit rate over 1000 kbytes/second drop; }}; }}""")
        levels = set()

        def has_noticed():
            status = self.status()
            levels.add(status["findings"][3]["level"])
            return "Relay 1 (congested): Its own link" in json.dumps(status)
        until("the relay to notice", has_noticed)
        self.assertLessEqual(levels, {"good", "unknown"}, "the students' links were blamed")

    def test_a_class_that_is_cut_off_at_once(self):
        self.watch([3, 3, 3])
        self.addCleanup(self.run_to_end, "nft", "delete table inet wall")
        ports = ", ".join(str(relay["viewer_port"]) for relay in self.relays)
        self.run_to_end("nft", f"""table inet wall {{ chain in {{
            type filter hook input priority 0
            th dport {{ {ports} }} drop; }}; }}""")
        until("a verdict", lambda: "A class of 9 fell silent" in json.dumps(self.status()))

    def test_a_swarm_that_ends_is_no_lost_class(self):
        self.watch([3, 3, 3])
        self.swarm.terminate()
        until("the viewers to go", lambda: self.status()["fleet"]["viewers"] == 0)
        self.assertNotIn("links", self.blamed())

    def test_the_encoders_link(self):
        self.watch([3, 3, 3])
        self.hold(3, self.encoder["fleet_port"])
        self.expect_only("encoder", "own link is full")


class StandbysLinkTest(ProcessTest):
    """Each relay needs a copy of about 2 Mbit/s."""

    def start_fleet(self, relays):
        self.ports = {1: free_port(), 2: free_port()}
        self.admin = free_port()
        self.config = self.folder / "fleet.toml"
        self.config.write_text(f"""
            fleet.encoder = ["127.0.0.1:{self.ports[1]}", "127.0.0.1:{self.ports[2]}"]
        """ + "".join(f"[relays.{number}]\n" for number in range(relays)))
        self.encoder(1, self.admin)
        for number in range(relays):
            self.start(HOLDFAST, "relay", "--config", self.config, "--id", number, "--listen", "127.0.0.1:0")
        until("the leader", lambda: self.status()["fleet"]["relays"] == relays)

    def encoder(self, number, admin_port):
        self.start(HOLDFAST, "encoder", "--config", self.config, "--id", number, "--listen",
                   f"127.0.0.1:{self.ports[number]}", "--admin-listen", f"127.0.0.1:{admin_port}").stdout.readline()

    def status(self):
        return json.loads(get(self.admin, "/status")[1])

    def is_ready(self):
        return "is ready" in self.status()["findings"][1]["text"]

    def hold_standby(self, shaper, match=""):
        self.addCleanup(self.run_to_end, "tc", "qdisc", "del", "dev", "lo", "root")
        self.run_to_end("sh", "-ec", f"""
            tc qdisc add dev lo root handle 1: htb
            tc class add dev lo parent 1: classid 1:2 htb rate 1gbit quantum 1500
            tc qdisc add dev lo parent 1:2 tbf {shaper} latency 100ms
            tc filter add dev lo parent 1: protocol ip u32 match ip sport {self.ports[2]} 0xffff {match} flowid 1:2""")

    def expect_unready_until_mended(self, shaper):
        self.hold_standby(shaper)
        until("the stream", lambda: sum(mbps or 0 for mbps in self.status()["history"]["mbps"]) > 10)
        self.encoder(2, 0)
        until("the fault", lambda: "its own link has not been seen" in self.status()["findings"][1]["text"])
        for _ in range(8):
            time.sleep(1)
            self.assertFalse(self.is_ready())
        self.run_to_end("tc", "qdisc", "del", "dev", "lo", "parent", "1:2")
        until("a ready standby", self.is_ready)

    def test_a_thin_one_with_a_large_bucket_until_it_is_mended(self):
        self.start_fleet(relays=3)
        self.expect_unready_until_mended("rate 2mbit burst 128k")

    def test_a_thin_one_that_a_single_relay_judges(self):
        self.start_fleet(relays=1)
        self.expect_unready_until_mended("rate 1mbit burst 128k")

    def test_a_narrow_way_to_the_other_encoder(self):
        self.start_fleet(relays=3)
        self.hold_standby("rate 1mbit burst 4k", f"match ip dport {self.ports[1]} 0xffff")
        self.encoder(2, 0)
        time.sleep(10)
        until("a ready standby", self.is_ready)


if __name__ == "__main__":
    # In a network namespace, so that nothing here touches this machine's own loopback.
    if sys.argv[1:2] != ["inside"]:
        if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "true"]).returncode != 0:
            print("This test needs root, to make a namespace.")
            sys.exit(77)
        os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", __file__, "inside", *sys.argv[1:]])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    unittest.main(argv=sys.argv[:1] + sys.argv[2:])
