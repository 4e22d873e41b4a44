"""Control on PostgreSQL: the move there, and which of two hosts steers."""

import os
import re
import unittest

from control_rig import ControlTest, WithPostgresql
from rig import HOLDFAST, SOURCE, free_port, until


class ControlHostsTest(WithPostgresql, ControlTest):
    CONTROL_HOSTS = 2

    def test_the_helm_passes_to_the_host_that_hears_more(self):
        self.serve_control(0)
        self.offer_encoders(4)
        until("it to steer", lambda: self.api("/hosts")["steers"])
        self.serve_control(1)
        self.hosts_config.write_text(self.hosts_config.read_text().replace(f":{self.apis[0]}", f":{free_port()}"))
        self.serve_relay(1)
        until("the relay to join", lambda: "relay-1" in self.call("/hosts")[1])

    def test_revoke_takes_the_word_of_the_host_that_hears_the_relays(self):
        self.hosts_config.write_text(self.hosts_config.read_text().replace(f":{self.apis[0]}", f":{free_port()}"))
        self.serve_control(1)
        relays = [self.serve_relay(number) for number in (1, 2)]
        self.until_hosts(2, index=1)
        self.serve_control(0)
        until("the first to miss both", lambda: [host["state"] for host in self.api("/hosts")["hosts"]] == ["lost"] * 2)
        self.holdfast("revoke", "--student", "ada")
        self.kill(relays[1])
        output = self.holdfast("revoke", "--student", "grace", code=1)
        self.assertEqual(re.findall(r"relay-\d", output), ["relay-2"])


class MoveTest(WithPostgresql, ControlTest):
    def test_the_manuals_move_from_sqlite_keeps_everything(self):
        def everything():
            lists = [self.api(path) for path in ("/courses", "/revocations", "/lectures?stream=lab")]
            return lists, self.door(ticket)

        text, file = self.config.read_text(), self.folder / "catalogue.sqlite"
        url = re.search('database = "(.*)"', text)[1]
        self.config.write_text(text.replace(url, str(file)))
        control = self.serve_control()
        self.serve_relay(1)
        self.offer_encoders(4)
        self.until_hosts(2)
        _, ticket = self.book("hall")
        self.book("lab", 7200, 9000, "--title", 'Zoë, "forces"')
        self.api("/courses", {"course": "7", "stream": "hall"})
        self.api("/revocations", {"students": ["eve"]})
        self.until_door(ticket, "open")
        before = everything()

        self.kill(control)
        self.config.write_text(text)
        steps = re.search(r"(?s)timeout --preserve-status.*?done", (SOURCE / "docs/control.md").read_text())[0]
        self.run_to_end("bash", "-e", "-c", steps, env=os.environ | {
            "FILE": str(file), "URL": url, "HOLDFAST_CONFIG": str(self.config),
            "PATH": f"{HOLDFAST.parent}:{os.environ['PATH']}"})
        self.serve_control()
        self.until_hosts(2)
        self.until_door(self.book("annex")[1], "open")
        self.assertEqual(everything(), before)


if __name__ == "__main__":
    unittest.main()
