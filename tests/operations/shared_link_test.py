"""How many seats one link takes in a fleet."""

import contextlib
import json
import socket
import threading
import unittest

from known_issue import known_issue
from protocol_test import HELLO, VERSION, Client
from rig import PATIENCE_S, SecuredFleetTest, get, until

SEATS_FOR_A_DEVICE = 4


class SharedLinkTest(SecuredFleetTest):
    def environment(self, changes=None):
        return super().environment(changes) | {"HOLDFAST_ACCESS_MAX_DEVICES": "1"}

    def person(self, relay, ticket, number):
        """Watches on a thread, which ends if the relay closes the connection."""
        link = self.enterContext(socket.create_connection(("127.0.0.1", relay.ports["viewer_port"]), PATIENCE_S))
        client = Client(link, ticket)
        self.addCleanup(self.hang_up, link)
        client.send(HELLO, "Hello", {"version": VERSION, "stream": "lecture", "viewer": number})

        def watch():
            with contextlib.suppress(OSError, IndexError), client.incoming:
                while True:
                    client.step()

        thread = threading.Thread(target=watch, daemon=True)
        thread.has_watched = lambda: len(client.confirmed) > 90
        thread.start()
        return thread

    def hang_up(self, link):
        with contextlib.suppress(OSError):
            link.shutdown(socket.SHUT_RDWR)

    def watching(self, people):
        until("each to watch or be closed", lambda: all(each.has_watched() or not each.is_alive() for each in people))
        return [each.is_alive() for each in people]

    def test_a_personal_link_has_one_limit_in_the_whole_fleet_and_its_first_viewers_stay(self):
        ticket = self.ticket("--for", "ada")
        first = [self.person(self.relays[0], ticket, number) for number in range(1, SEATS_FOR_A_DEVICE + 1)]
        self.assertTrue(all(self.watching(first)))
        late = self.person(self.relays[1], ticket, 10)
        other = self.person(self.relays[1], self.ticket("--for", "grace"), 11)
        self.assertEqual(self.watching([*first, late, other]), [True] * SEATS_FOR_A_DEVICE + [False, True])
        answer = get(self.relays[1].ports["viewer_port"], f"/join?ticket={ticket}")[1]
        self.assertEqual(json.loads(answer).get("code"), "too_many_connections")

    @known_issue("four-seats-for-a-device", "2 not less than or equal to 1")
    def test_a_link_for_one_device_seats_one_person(self):
        ticket = self.ticket("--for", "ada")
        people = [self.person(relay, ticket, number) for number, relay in enumerate(self.relays, 1)]
        self.assertLessEqual(sum(self.watching(people)), 1)


if __name__ == "__main__":
    unittest.main()
