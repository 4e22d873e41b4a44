"""What an operator is told of a class that fits only at a guaranteed rate."""

import unittest

from control_rig import ControlTest, in_seconds
from rig import until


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
        self.until_hosts(2)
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


if __name__ == "__main__":
    unittest.main()
