"""Lectures on a pool of encoders, while its hosts fail, restart and drain."""

import os
import signal
import time
import unittest
from pathlib import Path

from control_rig import ADMIN_TOKEN, SECRET
from pool_rig import PoolRig, runs
from rig import until
from srt_tap import SrtTap


class PoolTest(PoolRig):
    def test_two_lectures_outlast_a_leaders_host_and_the_next_presenter_waits_for_their_own(self):
        physics, physics_ticket = self.book("hall-a", 0, 600)
        algebra, algebra_ticket = self.book("hall-b")
        maths, maths_ticket = self.book("hall-a", 610, 4000)
        idle, _ = self.book("hall-c", 800, 4000)
        early = self.present(self.url(maths))
        self.assertNotEqual(self.present(self.url(maths).replace(maths, physics)).wait(), 0)
        self.present(self.url(algebra))
        other_leader, _ = self.until_pair(algebra)
        self.assertIn(maths, self.ingest.log.read_text())
        until("two that await the presenter", lambda: sorted(self.states(physics).values()) == ["leads", "ready"])
        self.assertEqual(self.api(f"/lectures/{physics}")["state"], "open")
        self.assertEqual([len(self.processes(each)) for each in (physics, maths, idle)], [2, 0, 0])

        presenter = self.present(self.url(physics))
        self.watch(algebra, algebra_ticket)
        self.watch(physics, physics_ticket)
        leader, standby = self.until_pair(physics)
        fault_at = time.time()
        self.kill_host(self.agents[leader])
        _, replacement = self.until_pair(physics, leader=standby, without=leader)
        self.until_pair(algebra, leader=None if other_leader == leader else other_leader, without=leader)
        self.assertNotEqual(self.present(self.url(physics)).wait(), 0)
        self.assertIn("has another presenter", self.ingest.log.read_text())
        os.kill(self.pid_of(physics, standby), signal.SIGSTOP)
        until("one leader", lambda: self.states(physics) == {standby: "starting", replacement: "leads"})
        self.kill_encoder(physics, standby)
        self.until_pair(physics, leader=replacement)
        for lecture in (physics, algebra):
            with self.subTest(lecture):  # a gap in both points to the machine
                self.assert_unnoticed(lecture, fault_at)

        self.holdfast("lecture", "end", physics)
        self.assertNotEqual(presenter.wait(), 0)
        self.assertNotEqual(self.present(presenter.args[-1]).wait(), 0)
        self.holdfast("lecture", "start", until("its turn", lambda: self.states(maths) and maths))
        self.until_pair(maths)
        self.assertIsNone(early.poll())
        self.watch(maths, maths_ticket)
        until("the end of its encoders", lambda: not self.processes(physics))
        told = "".join(log.read_text() for _, log in self.logs) + self.ingest.log.read_text() + "".join(
            runs(pid) + Path(f"/proc/{pid}/environ").read_text() for pid in self.processes(maths))
        for secret in (SECRET, ADMIN_TOKEN, self.url(maths).rpartition("=")[2]):
            self.assertNotIn(secret, told)

    def test_a_lecture_outlasts_its_agents_restarts_with_control_down_and_then_a_drain(self):
        lecture, ticket = self.book("hall-a")
        self.present(self.url(lecture))
        leader, standby = self.until_pair(lecture)
        self.watch(lecture, ticket)
        first = self.processes(lecture)
        fault_at = time.time()
        self.kill(self.control)
        for number, stop in ((leader, signal.SIGTERM), (standby, signal.SIGKILL)):
            self.agents[number].send_signal(stop)
            self.agents[number].wait()
            self.serve_agent(number)
            until("the adoption", lambda: "encoder adopted" in self.agents[number].log.read_text())
        self.assertIn("another agent is running", self.run_to_end(*self.agents[leader].args[3:], code=2))
        self.assertEqual(self.processes(lecture), first)
        self.kill_encoder(lecture, standby)
        until("its restart", lambda: len(self.processes(lecture)) == 2)

        self.serve_control()
        self.assertEqual(self.until_pair(lecture), [leader, standby])
        self.holdfast("host", "retire", f"agent-{leader}")
        self.assertNotIn(leader, self.processes(lecture).values())
        self.until_pair(lecture, without=leader)
        self.assert_unnoticed(lecture, fault_at)
        for agent in self.agents.values():
            agent.send_signal(signal.SIGINT)
        until("the end of its encoders", lambda: not self.processes(lecture))

    def test_a_restarted_ingest_host_ends_both_halves_of_its_old_call_at_once(self):
        lecture, _ = self.book("hall-a")
        url = self.url(lecture)
        tap = SrtTap(self.presenters_port)
        presenter = self.present(url.replace(f":{self.presenters_port}?", f":{tap.port}?"))
        self.until_pair(lecture)
        self.kill(self.control)
        self.kill(self.ingest)
        self.serve_ingest()
        presenter.wait(3)  # by itself it gives up after 5 s
        until("its hang-up", lambda: tap.is_hung_up_on)
        self.present(url)
        until("both copies", lambda: self.ingest.log.read_text().count("is copied to") == 2)

    def test_a_lecture_whose_input_is_missing_says_so_and_spoils_no_host(self):
        broken, _ = self.book("hall-a", 0, 3600, "--input", self.folder / "missing.mp4")
        until("the cause", lambda: "missing.mp4" in self.call(f"/lectures/{broken}")[1])
        until("a move", lambda: any(f"{broken}.1.1" in log.read_text() for _, log in self.logs))
        self.until_pair(self.book("hall-b", 0, 3600, "--input", "test")[0])


if __name__ == "__main__":
    unittest.main()
