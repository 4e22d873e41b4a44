"""Control on two PostgreSQL servers, whose replication is asynchronous, as it is by default."""

import os
import re
import signal
import unittest
from concurrent.futures import ThreadPoolExecutor

from control_rig import WRITER, ControlTest, WithPostgresql, in_seconds
from rig import free_port, until


class FailoverTest(WithPostgresql, ControlTest):
    def setUp(self):
        super().setUp()
        self.second, self.standby = self.add_standby("second")
        self.control = self.serve_control()
        self.serve_relay(1)
        self.offer_encoders(4)
        self.until_hosts(2)
        self.times = {"from": in_seconds(90_000), "until": in_seconds(93_600)}
        until("a booking", lambda: self.try_booking("before")[0] == 200)

    def add_standby(self, name):
        data = self.folder / name
        self.run_to_end("pg_basebackup", "-h", self.data, "-U", "holdfast", "-D", data, "-R", "-N", "-c", "fast")
        (data / ".s.PGSQL.5432.lock").unlink()
        self.run_to_end("chown", "-R", "--reference", self.data, data)
        server = self.start(*(data if word == self.data else word for word in self.command), cwd="/")
        self.addCleanup(self.crash, server)
        until("replication", lambda: "started streaming" in server.log.read_text())
        self.config.write_text(re.sub(r"host=[^&]*", rf"\g<0>,{data}", self.config.read_text()))
        return data, server

    def crash(self, server):
        server.send_signal(signal.SIGQUIT)
        server.wait()

    def sql(self, data, statement):
        return self.run_to_end("psql", "-XAtq", "-h", data, "-U", "holdfast", "postgres", "-c", statement).strip()

    def try_booking(self, stream):
        return self.call("/lectures", self.times | {"stream": stream}, WRITER | {"Idempotency-Key": stream})

    def test_a_failover_loses_no_confirmed_booking(self):
        sender = int(self.sql(self.data, "SELECT pid FROM pg_stat_replication"))
        os.kill(sender, signal.SIGSTOP)
        try:
            status, text = self.try_booking("meanwhile")
        finally:
            self.postgres.send_signal(signal.SIGQUIT)
            until("the crash", lambda: "immediate shutdown" in self.postgres.log.read_text())
            os.kill(sender, signal.SIGKILL)
        self.sql(self.second, "SELECT pg_promote()")
        until("a booking", lambda: self.try_booking("after")[0] == 200)
        confirmed = ["before", "after"] + ["meanwhile"] * (status == 200)
        self.assertCountEqual([each["stream"] for each in self.api("/lectures")["lectures"]], confirmed)
        self.assertIn("standby lacks it", text)

    def test_a_repeat_too_waits_for_a_synchronous_standby(self):
        self.kill(self.control)
        self.crash(self.standby)
        # It hears no host at another port, so it writes nothing by itself.
        self.apis[0] = free_port()
        self.serve_control()
        self.sql(self.data, "ALTER SYSTEM SET synchronous_standby_names = '*'")
        self.crash_database()
        self.start_database()
        waits = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
        with ThreadPoolExecutor() as threads:
            answer = threads.submit(self.try_booking, "before")
            until("a wait or an answer", lambda: answer.done() or self.sql(self.data, waits))
            self.crash_database()
        self.assertEqual(answer.result()[0], 503)

    def test_a_standby_that_is_stuck_shows_and_another_makes_up_for_it(self):
        sender = int(self.sql(self.data, "SELECT pid FROM pg_stat_replication"))
        os.kill(sender, signal.SIGSTOP)
        self.addCleanup(os.kill, sender, signal.SIGCONT)
        until("the fault", lambda: "standby is behind" in self.call("/status")[1])
        self.kill(self.control)
        self.add_standby("third")
        self.serve_control()
        until("a booking", lambda: self.try_booking("meanwhile")[0] == 200)

    def test_a_standby_that_is_down_holds_no_change_up(self):
        self.crash(self.standby)
        self.assertEqual(self.try_booking("meanwhile")[0], 200)


if __name__ == "__main__":
    unittest.main()
