"""Whose link `status` names, when the kernel holds one of them to a low rate."""

import json
import os
import subprocess
import sys
import time
import unittest

from known_issue import known_issue
from rig import HOLDFAST, SOURCE, ProcessTest, get, until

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
        self.start(HOLDFAST, "swarm", self.folder / "viewers.json", "--relay",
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
            areas |= {each["area"]: each["text"] for each in status["findings"] if each["level"] != "good"}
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

    @known_issue("policed-link", "'links' != 'relays'|waiting for a verdict", sometimes=True)
    def test_a_relays_own_link_that_drops_packets_with_no_queue(self):
        self.watch([1, 12, 1], aftermath_s=0)
        self.addCleanup(self.run_to_end, "nft", "delete table inet policer")
        self.run_to_end("nft", f"""table inet policer {{ chain in {{
            type filter hook input priority 0
            udp sport {{ {self.relays[1]["viewer_port"]}, {self.relays[1]["fleet_port"]} }} \\
              limit rate over 1000 kbytes/second drop; }}; }}""")
        blamed = until("a verdict", lambda: [each["area"] for each in self.status()["findings"]
                                             if each["level"] != "good" and each["area"] in ("links", "relays")])
        until("the relay to notice", lambda: "Relay 1 (congested): Its own link" in json.dumps(self.status()))
        self.assertEqual(blamed[0], "relays")

    def test_the_encoders_link(self):
        self.watch([3, 3, 3])
        self.hold(3, self.encoder["fleet_port"])
        self.expect_only("encoder", "own link is full")


if __name__ == "__main__":
    # In a network namespace, so that nothing here touches this machine's own loopback.
    if sys.argv[1:2] != ["inside"]:
        if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "true"]).returncode != 0:
            print("This test needs root, to make a namespace.")
            sys.exit(77)
        os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", __file__, "inside", *sys.argv[1:]])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    unittest.main(argv=sys.argv[:1] + sys.argv[2:])
