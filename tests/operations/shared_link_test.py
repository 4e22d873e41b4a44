"""How many seats one link takes in a fleet with no control service, and how one is revoked there."""

import json
import signal
import unittest

from person import Person, watching
from rig import SecuredFleetTest, get, until


class SharedLinkTest(SecuredFleetTest):
    def environment(self, changes=None):
        return super().environment(changes) | {"HOLDFAST_ACCESS_MAX_DEVICES": "1"}

    def person(self, relay, ticket, number, tab=None):
        return Person(self, self.relays[relay].ports["viewer_port"], ticket, number, tab=tab)

    def door(self, relay, query):
        return json.loads(get(self.relays[relay].ports["viewer_port"], f"/join?ticket={query}")[1]).get("code", "open")

    def test_a_personal_link_has_one_limit_in_the_whole_fleet_and_its_first_device_stays(self):
        ticket = self.ticket("--for", "ada")
        first = self.person(0, ticket, 1, tab=1)
        self.assertTrue(all(watching([first])))
        late, other = self.person(1, ticket, 10, tab=2), self.person(1, self.ticket("--for", "grace"), 11)
        until("the second device to be closed", lambda: not late.is_alive())
        self.assertTrue(all(watching([first, other])))
        self.assertEqual([self.door(1, f"{ticket}&tab={tab:016x}") for tab in (1, 2, 3)],
                         ["open", "too_many_connections", "too_many_connections"])

    def test_a_link_for_one_device_seats_one_person(self):
        ticket = self.ticket("--for", "ada")
        people = [self.person(number % 2, ticket, number) for number in (1, 2, 3, 4)]
        until("three to be closed", lambda: sum(each.is_alive() for each in people) <= 1)
        self.assertEqual(sum(watching(people)), 1)

    def test_a_line_in_the_file_shuts_one_student_out(self):
        tickets = self.ticket("--for", "ada", "grace").split()
        people = [self.person(0, ticket, number) for number, ticket in enumerate(tickets, 1)]
        line = self.holdfast("revoke", "--student", "ada", code=1).splitlines()[-1]
        self.config.write_text(self.config.read_text().replace("[access]\n", f"[access]\n{line}\n"))
        self.relays[0].send_signal(signal.SIGHUP)
        until("her to be closed", lambda: not people[0].is_alive())
        self.assertEqual(watching(people, 10), [False, True])
        self.relays[1] = self.serve("relay", "--id", 13)
        self.assertEqual([self.door(relay, each) for relay in (0, 1) for each in tickets], ["revoked", "open"] * 2)


if __name__ == "__main__":
    unittest.main()
