"""A host that reports, and does not do its work, gets none and is named."""

import ctypes
import json
import os
import unittest

from control_rig import READER, ControlTest
from pool_rig import PoolRig
from rig import HOLDFAST, free_port, until

PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH = 0x4206, 0x4207, 17


class WithStatus:
    def status(self):
        return json.loads(self.call("/status", headers=READER)[1])

    def host(self, name):
        return next((each for each in self.status()["hosts"] if each["name"] == name), {"text": "", "state": ""})

    def troubles(self):
        return " ".join(trouble["text"] for lecture in self.status()["lectures"] for trouble in lecture["troubles"])


class PoolTest(WithStatus, PoolRig):
    def test_a_lectures_bad_input_takes_no_agent_out_of_service(self):
        lecture, _ = self.book("physics", 0, 3600, "--input", self.folder / "missing.mkv")

        def has_moved_both():
            self.assertEqual([each for each in self.api("/hosts")["hosts"] if "fault" in each], [])
            return sum(each["generation"] for each in self.api(f"/lectures/{lecture}").get("encoders", [])) >= 2
        until("its encoders to fail", has_moved_both)

    def test_a_relay_whose_loop_alone_stands_still_is_down(self):
        ptrace, main_thread = ctypes.CDLL(None).ptrace, self.relays[3].pid
        self.assertEqual([ptrace(call, main_thread, None, None) for call in (PTRACE_SEIZE, PTRACE_INTERRUPT)], [0, 0])
        os.waitpid(main_thread, 0)
        self.assertIn("relay-3", self.holdfast("revoke", "--student", "ada", code=1))
        until("it to be missed", lambda: self.host("relay-3")["state"] == "down")
        ptrace(PTRACE_DETACH, main_thread, None, None)
        until("it to be back", lambda: self.host("relay-3")["present"])

    def test_an_ingest_hosts_call_counts_and_its_loss_is_named_until_the_booked_end(self):
        lecture, _ = self.book("physics", 0, 600)
        self.present(self.url(lecture))
        self.until_pair(lecture)
        self.assertEqual(self.api("/hosts/ingest-1/retire", "")["lectures"], 1, "which `host retire` waits for")
        until("it to be retired", lambda: self.host("ingest-1")["state"] == "retired")
        self.assertEqual(self.host("ingest-1")["text"], "1 presenter on the line.")
        self.holdfast("host", "admit", "ingest-1")
        for number in range(4, 11):
            self.serve_relay(number)
        until("over a dozen good hosts", lambda: sum(each["state"] == "good" for each in self.status()["hosts"]) > 12)
        self.assertIn("1 presenter on the line.", self.start(HOLDFAST, "status", "--config", self.config).stdout.read())
        self.kill(self.ingest)
        until("the cause", lambda: "lost with ingest-1" in self.troubles())

    def test_a_recorder_that_writes_nothing_is_named_and_relieved(self):
        def serve_recorder(number, host):
            return self.serve("recorder", "--config", self.hosts_config, "--id", number,
                              "--dir", self.folder / f"disk-{number}", "--address", f"{host}:{free_port()}",
                              "--listen", f"127.0.0.1:{free_port()}")
        # The relays are on IPv4, so no datagram passes.
        serve_recorder(1, "[::1]")
        self.until_hosts(8)
        self.book("physics", 0, 3600, "--input", "test", "--record")
        until("the lecture to be named", lambda: "No recorder keeps it." in self.troubles())
        self.assertIn("It writes nothing of a live lecture.", self.holdfast("status", code=1))
        self.assertIn("physics: No recorder keeps it.", self.holdfast("doctor", code=1))
        relief = serve_recorder(2, "127.0.0.1")
        until("the relief", lambda: "No recorder" not in self.troubles())
        self.kill(relief)
        until("its loss", lambda: "No recorder keeps it." in self.troubles())


class IngestTest(WithStatus, ControlTest):
    def test_a_certificate_that_expires_is_a_fault_and_has_metrics(self):
        chain, key = self.folder / "chain.pem", self.folder / "key.pem"
        self.serve_control()
        self.run_to_end("faketime", "-f", "-86380", "openssl", "req", "-x509", "-days", 1, "-newkey", "ec", "-pkeyopt",
                        "ec_paramgen_curve:P-256", "-noenc", "-subj", "/CN=ingest", "-addext",
                        "subjectAltName=IP:127.0.0.1", "-out", chain, "-keyout", key)
        with self.hosts_config.open("a") as config:
            config.write(f'[ingest]\ncertificate = "{chain}"\nprivate_key = "{key}"\n')
        self.serve("ingest", "--config", self.hosts_config, "--id", 1, "--listen", f"127.0.0.1:{free_port()}")
        until("its fault", lambda: self.host("ingest-1")["text"] == "Its certificate has expired.")
        self.assertIn('holdfast_host_certificate_expiry_timestamp_seconds{host="ingest-1"',
                      self.call("/metrics", headers=READER)[1])


if __name__ == "__main__":
    unittest.main()
