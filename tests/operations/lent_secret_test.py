"""A campus with the files of 0.6.0, which have no control.input_secret."""

import unittest

from control_rig import READER, SECRET, derive
from pool_rig import PoolRig
from rig import until


class LentSecretTest(PoolRig):
    def key_follows_from_a_relays_file(self, lecture):
        return self.api(f"/lectures/{lecture}/keys", "")["presenter_key"] in derive(SECRET, f"presenter {lecture}")

    def test_an_upgrade_keeps_the_keys_that_are_out_and_seals_all_else(self):
        disk = self.folder / "hosts.toml.state/relay-1.bulletin"
        until("the secret", lambda: disk.exists() and "secret_lent_from" in disk.read_text())
        as_a_host = READER | {"X-Holdfast-Command": derive(SECRET, "host reports")}
        self.call("/reports", {"offer": {"id": "agent-9"}, "version": "0.7.0"}, as_a_host)
        until("the old host", lambda: "secret_lent_from" not in disk.read_text())
        on, _ = self.book("law")
        camera, _ = self.book("botany", 0, 3600, "--input", "lavfi:testsrc=s=160x90,metadata=add:password:hunter2")
        self.assertTrue(self.key_follows_from_a_relays_file(on))
        presenter = self.present(self.url(on))
        for lecture in (on, camera):
            self.until_pair(lecture)
        encoders = self.processes(on) | self.processes(camera)
        self.assertIn("hunter2", disk.read_text())

        self.holdfast("host", "retire", "agent-9")
        until("sealed inputs", lambda: "hunter2" not in disk.read_text())
        later, _ = self.book("maths", 300, 3600)
        self.assertEqual([self.key_follows_from_a_relays_file(each) for each in (on, later)], [True, False])
        self.holdfast("lecture", "start", until("its plan", lambda: self.states(later) and later))
        self.present(self.url(later))
        self.until_pair(later)
        self.assertEqual(self.processes(on) | self.processes(camera), encoders)
        self.assertIsNone(presenter.poll())

    def test_hosts_that_restart_with_control_down_still_have_it(self):
        lecture, _ = self.book("law")
        url = self.url(lecture)
        self.assertFalse(self.key_follows_from_a_relays_file(lecture))
        until("both encoders", lambda: len(self.processes(lecture)) == 2)
        until("its plan", lambda: lecture in (self.folder / "hosts.toml.state/ingest-1.bulletin").read_text())
        self.kill(self.control)
        self.kill(self.ingest)
        for number, agent in list(self.agents.items()):
            self.kill_host(agent)
            agent.wait()
            self.serve_agent(number)
        self.serve_ingest()
        self.present(url)
        until("its call", lambda: sum("is connected" in log.read_text() for _, log in self.logs) == 2)


if __name__ == "__main__":
    unittest.main()
