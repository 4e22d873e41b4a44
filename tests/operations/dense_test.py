"""What an operator is told of a class that fits only at a guaranteed rate."""

import subprocess
import unittest

from control_rig import ControlTest, in_seconds
from pool_rig import PoolRig
from rig import HOLDFAST, ProcessTest, free_port, until


class DenseCampus(ControlTest):
    def setUp(self):
        super().setUp()
        self.serve_control()
        self.offer_encoders(4, least_kbps=850)

    def add(self, stream, start, class_size, code=0):
        return self.holdfast("lecture", "add", "--stream", stream, "--from", in_seconds(start), "--until",
                             in_seconds(start + 3000), "--class-size", class_size, code=code)

    def test_a_booking_says_what_its_class_gets_and_opens_with_that(self):
        self.serve_relay(1, "--egress-mbps", 1000, "--max-viewers", 2000)
        self.serve("recorder", "--config", self.hosts_config, "--id", 1, "--dir", self.folder / "recordings",
                   "--address", f"127.0.0.1:{free_port()}", "--listen", f"127.0.0.1:{free_port()}")
        self.until_hosts(3)
        self.assertIn("its class gets 8 Mbit/s.", self.add("seminar", 7200, 20))
        self.assertIn("seats left at a guaranteed 0.85 Mbit/s", self.add("crowd", 14400, 1000, code=1))
        file = self.folder / "term.csv"
        file.write_text(f"stream,from,until,class_size\nlaw,{in_seconds(21600)},{in_seconds(25000)},600\n")
        self.assertRegex(self.holdfast("lecture", "add", "--csv", file), r"1 will be guaranteed as little as 1\.0\d")

        answer = self.add("physics", 0, 700)
        plan = until("a plan", lambda: self.api(f"/lectures/{answer.split()[0]}").get("plan"))
        self.assertIn(f"gets a guaranteed {plan['guaranteed_mbps']:g} Mbit/s; at that rate", answer)
        self.assertLess(plan["guaranteed_mbps"], 1)

    def test_a_link_that_is_only_assumed_seats_no_dense_class(self):
        self.serve_relay(1, "--max-viewers", 2000)
        self.until_hosts(2)
        self.assertIn("or state relay.egress_mbps on relay-1", self.add("physics", 7200, 700, code=1))


class DensePool(PoolRig):
    def serve_relay(self, number, *arguments):
        return super().serve_relay(number, *arguments, "--egress-mbps", 1000, "--max-viewers", 2000)

    def test_the_pools_encoders_keep_to_the_rate_of_the_plan(self):
        lecture, _ = self.book("physics", 0, 3600, "--class-size", 1400, "--input", "test")
        rate = until("a plan", lambda: self.api(f"/lectures/{lecture}").get("plan"))["guaranteed_mbps"]
        until("that rate on the fleet page",
              lambda: f"guaranteed {rate:g} Mbit/s" in self.call("/status?stream=physics")[1])


class DenseHall(ProcessTest):
    def init(self, *more):
        self.config = self.folder / f"fleet-{len(more)}.toml"
        relays = [word for _ in range(5) for word in ("--relay", f"127.0.0.1:{free_port()}")]
        return self.holdfast("init", "--encoder", f"127.0.0.1:{free_port()}", *relays, "--class-size", 3000, *more)

    def holdfast(self, *arguments):
        return self.run_to_end(HOLDFAST, *arguments, "--config", self.config)

    def test_five_gigabits_seat_three_thousand_once_their_links_are_stated(self):
        self.assertIn("egress_mbps = 1000 if that is sure, which seats it at a guaranteed 0.85", self.init())
        self.assertRegex(self.init("--egress-mbps", 1000), "guaranteed 0.85 Mbit/s.*enough for a class of 3000")

        text = self.config.read_text()
        for port in (7401, *range(7402, 7412, 2)):
            text = text.replace(f'"127.0.0.1:{port}"', f'"127.0.0.1:{free_port()}"')
        self.config.write_text(text)
        self.start(HOLDFAST, "encoder", "--config", self.config)
        self.start(HOLDFAST, "relay", "--id", 1, "--config", self.config)

        def status():
            return subprocess.run([HOLDFAST, "status", "--config", self.config], capture_output=True, text=True).stdout
        until("the rate on the fleet page", lambda: "guaranteed 0.85 Mbit/s" in " ".join(status().split()))


if __name__ == "__main__":
    unittest.main()
