"""A relay that waits for a core does not blame its link."""

import signal
import time
import unittest

from rig import SWARM_SIZE, SecuredFleetTest, until


def send(number, servers):
    for server in servers:
        server.send_signal(number)


class StarvedHostTest(SecuredFleetTest):
    def test_servers_that_get_a_core_only_in_turns_find_no_slow_link(self):
        self.watch()
        # What a relay sends waits for the encoder's next turn, which looks like a queue on the way out.
        for _ in range(60):
            for servers in ([self.encoder], self.relays):
                send(signal.SIGCONT, servers)
                time.sleep(0.008)
                send(signal.SIGSTOP, servers)
            time.sleep(0.08)
        send(signal.SIGCONT, [self.encoder, *self.relays])
        until("members", lambda: self.status()["fleet"]["members"] >= SWARM_SIZE)
        for relay in self.relays:
            self.assertNotIn("slow link", relay.log.read_text())


if __name__ == "__main__":
    unittest.main()
