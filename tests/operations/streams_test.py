"""Lectures on a campus of real processes: control, an agent, four relays, and viewers."""

import http.client
import json
import os
import re
import signal
import unittest

from control_rig import FIRST_PORT, READER, ControlTest, own_loopback
from refusals_test import UPGRADE
from rig import HOLDFAST, SWARM_SIZE, get, until, write_small_scenario


class StreamsTest(ControlTest):
    swarms = 0

    def serve_campus(self, relays=4, max_viewers=1000):
        self.control = self.serve_control()
        self.relays = {}
        for number in range(1, relays + 1):
            self.add_relay(number, max_viewers)
        self.add_agent(1, 4)
        self.until_hosts(relays + 1)

    def add_agent(self, number, lectures):
        agent = self.start(HOLDFAST, "agent", "--config", self.hosts_config, "--id", number, "--ports", 8 * lectures,
                           "--address", f"{own_loopback()}:{FIRST_PORT}", "--max-leaders", lectures,
                           start_new_session=True)
        self.agent = agent
        # Its encoders would outlive it.
        self.addCleanup(os.killpg, agent.pid, signal.SIGKILL)

    def add_relay(self, number, max_viewers=1000):
        self.relays[number] = self.serve_relay(number, "--max-viewers", max_viewers)

    def open(self, stream, class_size=SWARM_SIZE):
        lecture, ticket = self.book(stream, 0, 3600, "--input", "test", "--class-size", class_size)
        for relay in self.relays:
            self.until_door(ticket, "open", relay)
        return lecture, ticket

    def plan(self, lecture):
        return self.api(f"/lectures/{lecture}")["plan"]

    def contacts(self, relay, ticket):
        return {each.partition("#")[0] for each in self.join(relay, f"ticket={ticket}")[1]["contacts"]}

    def watch(self, ticket, relays):
        file = write_small_scenario(self.folder, 600)
        scenario = json.loads(file.read_text())
        scenario["sites"][0]["relays"] = [0, len(relays) - 1]
        # Viewers who come only at the very end take up the ids that the earlier swarms have.
        self.swarms += 1
        taken = SWARM_SIZE * self.swarms
        late = {"name": "late", "count": taken, "joins": [{"from_s": 598, "to_s": 599, "count": taken}]}
        scenario["cohorts"].insert(0, scenario["cohorts"][0] | late)
        file = file.with_stem(f"swarm-{self.swarms}")
        file.write_text(json.dumps(scenario))
        return self.start(HOLDFAST, "swarm", file, "--relay", ",".join(map(self.place, relays)), "--ticket", ticket)

    def figure(self, relay, name):
        text = get(self.admin_port[relay], "/metrics", READER)[1]
        return sum(float(value) for value in re.findall(rf"\nholdfast_relay_{name}(?:{{\S*)? (\S+)", text))

    def until_members(self, count):
        until(f"{count} members", lambda: count == sum(self.figure(relay, "members") for relay in self.relays))

    def test_two_classes_watch_with_their_own_captions_and_one_ends_alone(self):
        def post(relay, token):
            connection = http.client.HTTPConnection("127.0.0.1", self.viewer_port[relay])
            self.addCleanup(connection.close)
            connection.request("POST", "/captions", "said", {"Authorization": f"Bearer {token}"})
            return connection.getresponse().status

        self.serve_campus()
        (algebra, ticket), (botany, other_ticket) = self.open("algebra"), self.open("botany")
        plan = self.plan(algebra)
        self.watch(ticket, plan["relays"])
        self.watch(other_ticket, self.plan(botany)["relays"])
        self.until_members(2 * SWARM_SIZE)
        for relay in self.relays:
            until("its relays alone", lambda: self.contacts(relay, ticket) == set(map(self.place, plan["relays"])))
        self.assertEqual(sum(self.figure(relay, "lectures") for relay in self.relays), 6)

        keys = self.api(f"/lectures/{algebra}/keys", "")
        self.assertNotEqual(keys["presenter_key"], self.api(f"/lectures/{botany}/keys", "")["presenter_key"])
        self.assertLess(post(plan["relays"][0], keys["caption_token"]), 300)
        until("the line", lambda: all(self.figure(relay, "caption_lines_total") == (relay in plan["relays"])
                                      for relay in self.relays))
        self.assertEqual(post(plan["reserves"][0], keys["caption_token"]), 202)
        until("the next", lambda: self.figure(plan["relays"][0], "caption_lines_total") == 2)
        self.holdfast("lecture", "end", algebra)
        self.until_members(SWARM_SIZE)
        self.assertEqual(post(plan["relays"][0], keys["caption_token"]), 401)
        until("its relays to drop it", lambda: sum(self.figure(relay, "lectures") for relay in self.relays) == 3)
        self.assertEqual(self.figure(plan["relays"][0], "caption_lines_total"), 2)
        until("the refusal", lambda: self.figure(plan["relays"][0], "caption_refusals_total") == 1)

        reserve = self.plan(botany)["reserves"][0]
        upgrade = {"Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": "13",
                   "Sec-WebSocket-Key": "A" * 22 + "=="}
        self.assertEqual(get(self.viewer_port[reserve], f"/watch?ticket={other_ticket}", upgrade)[0], 101)
        until("the reserve", lambda: self.figure(reserve, "lectures") == 1)

    def test_the_classes_share_the_seats(self):
        self.serve_campus(relays=1, max_viewers=8)
        (_, algebra), (_, botany) = self.open("algebra", 1), self.open("botany", 1)
        self.watch(algebra, [1])
        self.until_members(SWARM_SIZE)
        late = self.watch(botany, [1])
        until("two refusals", lambda: "3 watching, 2 refused" in late.log.read_text())
        self.until_members(8)

    def test_a_shared_link_takes_no_seat_of_a_class_that_comes_later(self):
        self.serve_campus(relays=1, max_viewers=16)
        self.book("botany", 1800, 5400, "--class-size", 9)
        swarm = self.watch(self.open("algebra", 1)[1], [1])
        until("a refusal", lambda: "4 watching, 1 refused" in swarm.log.read_text())

    def test_relays_are_added_retired_and_lost_under_a_class(self):
        self.serve_campus(relays=3)
        lecture, ticket = self.open("algebra")
        self.watch(ticket, [1, 2, 3])
        self.until_members(SWARM_SIZE)
        for number in (4, 5):
            self.add_relay(number)
        self.until_hosts(6)
        self.assertIn("can be stopped", self.holdfast("host", "retire", "relay-1"))
        self.kill(self.relays.pop(1))
        self.assertEqual(self.plan(lecture)["voters"], [2, 3, 4])
        self.until_members(SWARM_SIZE)
        self.kill(self.relays.pop(2))
        until("another relay", lambda: self.figure(5, "lectures") == 1)
        self.watch(ticket, [5, 4])
        self.until_members(2 * SWARM_SIZE)

    def test_students_join_again_when_most_voters_are_dead_for_good(self):
        self.serve_campus(relays=5)
        lecture, ticket = self.open("algebra")
        *dead, survivor = self.plan(lecture)["voters"]
        self.watch(ticket, [survivor])
        self.until_members(SWARM_SIZE)
        for relay in dead:
            self.kill(self.relays.pop(relay))
        until("new voters", lambda: self.plan(lecture)["voters"] == sorted(self.relays))
        self.watch(ticket, sorted(self.relays))
        until("the end of the change", lambda: not self.plan(lecture)["former_voters"])
        self.until_members(2 * SWARM_SIZE)

    def test_a_voter_that_starts_from_its_disk_counts_only_once_it_has_caught_up(self):
        self.serve_campus(relays=4)
        lecture, ticket = self.open("algebra")
        until("its encoder", lambda: self.api(f"/lectures/{lecture}")["encoders"])
        voters = self.plan(lecture)["voters"]
        self.assertEqual(len(voters), 3, "the fourth relay stays, and tells them what is revoked")
        for server in (self.control, *(self.relays[each] for each in voters)):
            self.kill(server)
        os.killpg(self.agent.pid, signal.SIGKILL)
        self.relays = {}
        for number in voters[:2]:
            self.add_relay(number)
        self.add_agent(1, 4)
        swarm = self.watch(ticket, voters[:2])
        until("refusals", lambda: f"0 watching, {SWARM_SIZE} refused" in swarm.log.read_text())
        self.assertEqual(self.figure(voters[0], "members") + self.figure(voters[1], "members"), 0)
        self.serve_control()
        self.until_members(SWARM_SIZE)
        self.assertIsNone(swarm.poll())

    def test_relays_that_cannot_learn_what_is_revoked_seat_nobody_until_they_can(self):
        self.serve_campus(relays=3)
        lecture, ticket = self.open("algebra")
        until("its encoder", lambda: self.api(f"/lectures/{lecture}")["encoders"])
        for server in (self.control, *self.relays.values()):
            self.kill(server)
        os.killpg(self.agent.pid, signal.SIGKILL)
        self.relays = {}
        for number in (1, 2):
            self.add_relay(number)
        self.add_agent(1, 4)
        for relay in (1, 2):
            self.assertEqual(self.door(ticket, relay), "behind")
            self.assertEqual(get(self.viewer_port[relay], f"/watch?ticket={ticket}", UPGRADE)[0], 503)
        self.serve_control()
        for relay in (1, 2):
            self.until_door(ticket, "open", relay)
        swarm = self.watch(ticket, [1, 2])
        self.until_members(SWARM_SIZE)
        self.assertIsNone(swarm.poll())

    def test_with_control_down_a_reserve_stands_in_for_a_dead_relay(self):
        self.serve_campus()
        lecture, ticket = self.open("algebra")
        plan = self.plan(lecture)
        swarm = self.watch(ticket, plan["relays"])
        self.until_members(SWARM_SIZE)
        self.kill(self.control)
        self.kill(self.relays.pop(plan["relays"][0]))
        self.watch(ticket, plan["relays"][1:])
        self.until_members(2 * SWARM_SIZE)

        reserve = plan["reserves"][0]
        until("its address", lambda: self.place(reserve) in self.contacts(plan["relays"][1], ticket))
        until("the stream", lambda: json.loads(get(self.admin_port[reserve], "/status", READER)[1])["attached"])
        self.watch(ticket, [reserve])
        self.until_members(3 * SWARM_SIZE)
        self.assertGreater(self.figure(reserve, "members"), 0)
        self.assertIsNone(swarm.poll())


if __name__ == "__main__":
    unittest.main()
