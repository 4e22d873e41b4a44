"""What WebSockets that hold no seat can cost a relay."""

import contextlib
import os
import re
import socket
import time
import unittest
from pathlib import Path

from protocol_test import HELLO, VERSION, Client, layout, write
from rig import PATIENCE_S, SecuredFleetTest

CONNECTIONS = 300
# Under the 500 a second that any one connection may send.
HELLOS_A_ROUND, ROUND_S = 40, 0.1
FLOOD_S = 4
MOST_OF_A_CORE = 0.8


def waiting_hello(viewer: int) -> bytes:
    hello = {"version": VERSION, "stream": "lecture", "viewer": viewer, "waits": 1}
    message = bytes([HELLO]) + write(layout("Hello"), hello)
    return b"\x82" + bytes([128 | len(message)]) + bytes(4) + message


class WaitingTest(SecuredFleetTest):
    def cpu_seats(self) -> float:
        found = re.search(r"^holdfast_relay_cpu_seats (\S+)", self.admin(self.relays[0], "/metrics"), re.MULTILINE)
        assert found
        return float(found[1])

    def cpu_seconds(self) -> float:
        user, system = Path(f"/proc/{self.relays[0].pid}/stat").read_text().split()[13:15]
        return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")

    def dial(self, ticket: str) -> socket.socket:
        link = socket.create_connection(("127.0.0.1", self.relays[0].ports["viewer_port"]), PATIENCE_S)
        Client(self.enterContext(link), ticket).incoming.close()
        link.setblocking(False)
        return link

    def test_a_flood_of_well_formed_hellos_leaves_the_seats(self) -> None:
        self.watch()
        ticket = self.ticket()
        links = {waiting_hello(viewer) * HELLOS_A_ROUND: self.dial(ticket) for viewer in range(1, CONNECTIONS + 1)}
        seats, used, began = self.cpu_seats(), self.cpu_seconds(), time.monotonic()
        # A busy machine takes seats too, but not for good.
        while time.monotonic() < began + FLOOD_S or self.cpu_seats() < seats / 3:
            self.assertLess(time.monotonic() - began, PATIENCE_S, f"{self.cpu_seats()} of {seats} seats are left")
            for hellos, link in links.items():
                try:
                    with contextlib.suppress(BlockingIOError):
                        link.send(hellos)
                        link.recv(1 << 16)
                except ConnectionError:
                    link.close()
                    links[hellos] = self.dial(ticket)
            time.sleep(ROUND_S)
        self.assertLess((self.cpu_seconds() - used) / (time.monotonic() - began), MOST_OF_A_CORE)


if __name__ == "__main__":
    unittest.main()
