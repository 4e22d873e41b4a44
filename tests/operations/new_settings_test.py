"""An encoder of the pool does not outlive the input or the secrets with which it started."""

import unittest

from control_rig import SECRET
from pool_rig import PoolRig
from rig import until


class NewSettingsTest(PoolRig):
    def test_a_changed_input_takes_the_old_one_off_the_air(self):
        lecture, _ = self.book("hall")
        booking = {name: self.api(f"/lectures/{lecture}")[name] for name in ("stream", "from", "until")}
        film = self.folder / "film.mp4"
        self.run_to_end("ffmpeg", "-f", "lavfi", "-i", "color=red:s=320x180:r=5:d=300", "-preset", "ultrafast", film)
        until("its encoders", lambda: len(self.processes(lecture)) == 2)
        for source, state in ((str(film), "live"), ("", "open")):
            old = set(self.processes(lecture))
            until("the change", lambda: self.call("/lectures", booking | {"input": source})[0] == 200)
            until("their end", lambda: old.isdisjoint(self.processes(lecture)))
            until(state, lambda: self.api(f"/lectures/{lecture}")["state"] == state)

    def test_a_camera_that_replaces_a_presenter_waits_for_its_hour(self):
        lecture, _ = self.book("hall", 280)
        booking = {name: self.api(f"/lectures/{lecture}")[name] for name in ("stream", "from", "until")}
        until("their head start", lambda: len(self.processes(lecture)) == 2)
        until("the change", lambda: self.call("/lectures", booking | {"input": "lavfi:color=s=320x180"})[0] == 200)
        until("both to wait", lambda: list(self.states(lecture).values()) == ["waits"] * 2)
        self.assertEqual(self.processes(lecture), {})

    def test_an_input_that_an_orphaned_encoder_cannot_take_is_not_confirmed(self):
        lecture, _ = self.book("hall", 0, 3600, "--input", "lavfi:color=s=320x180")
        booking = {name: self.api(f"/lectures/{lecture}")[name] for name in ("stream", "from", "until")}
        leader, _ = self.until_pair(lecture)
        self.kill(self.agents[leader])
        status, text = self.call("/lectures", booking | {"input": ""})
        self.assertIn(status, (409, 504))
        self.assertRegex(text, f"agent-{leader} .* may go on with the old one")
        self.kill_host(self.agents[leader])
        until("a change, once a successor has its slot",
              lambda: self.call("/lectures", booking | {"input": "lavfi:color=red:s=320x180"})[0] == 200)

    def test_an_agent_with_a_new_secret_replaces_the_encoder_that_it_adopts(self):
        lecture, _ = self.book("hall", 0, 3600, "--input", "test")
        agent = self.until_pair(lecture)[1]
        old = self.pid_of(lecture, agent)
        self.kill(self.agents[agent])
        self.hosts_config.write_text(self.hosts_config.read_text().replace(SECRET, "n" * 32))
        self.serve_agent(agent)
        until("another", lambda: any(pid != old and host == agent for pid, host in self.processes(lecture).items()))


if __name__ == "__main__":
    unittest.main()
