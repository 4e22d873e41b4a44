"""Control on PostgreSQL: the move there, and which of two hosts steers."""

import os
import re
import signal
import subprocess
import unittest

from control_rig import ControlTest, WithPostgresql
from rig import HOLDFAST, SOURCE, free_port, until


class ControlHostsTest(WithPostgresql, ControlTest):
    CONTROL_HOSTS = 2

    def test_the_helm_passes_to_the_host_that_hears_more(self):
        self.serve_control(0)
        self.offer_encoders(4)
        until("it to steer", lambda: self.api("/hosts")["steers"])
        self.serve_control(1)
        self.hosts_config.write_text(self.hosts_config.read_text().replace(f":{self.apis[0]}", f":{free_port()}"))
        self.serve_relay(1)
        until("the relay to join", lambda: "relay-1" in self.call("/hosts")[1])

    def test_revoke_takes_the_word_of_the_host_that_hears_the_relays(self):
        self.hosts_config.write_text(self.hosts_config.read_text().replace(f":{self.apis[0]}", f":{free_port()}"))
        self.serve_control(1)
        relays = [self.serve_relay(number) for number in (1, 2)]
        self.until_hosts(2, index=1)
        self.serve_control(0)
        until("the first to miss both", lambda: [host["state"] for host in self.api("/hosts")["hosts"]] == ["lost"] * 2)
        self.holdfast("revoke", "--student", "ada")
        self.kill(relays[1])
        output = self.holdfast("revoke", "--student", "grace", code=1)
        self.assertEqual(re.findall(r"relay-\d", output), ["relay-2"])


class PoolerTest(WithPostgresql, ControlTest):
    CONTROL_HOSTS = 2

    def database(self):
        self.direct, port = super().database(), free_port()
        (self.data / "users").write_text('"holdfast" ""\n')
        (self.data / "pool.ini").write_text(
            f"[databases]\npostgres = host={self.data}\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\n"
            f"unix_socket_dir =\nauth_type = trust\nauth_file = {self.data}/users\nadmin_users = holdfast\n"
            "pool_mode = transaction\n")
        user = self.command[:self.command.index("-D") - 1]
        self.start(*user, "/usr/sbin/pgbouncer", self.data / "pool.ini", cwd="/")
        self.pooler = f"postgresql://holdfast@127.0.0.1:{port}"
        until("the pooler", lambda: subprocess.run(["pg_isready", "-q", "-d", self.pooler]).returncode == 0)
        return f"{self.pooler}/postgres"

    def test_a_host_that_stops_in_a_transaction_holds_nobody_up_after_the_sessions_are_renewed(self):
        stopped = self.serve_control(1)
        self.run_to_end("psql", f"{self.pooler}/pgbouncer", "-c", "RECONNECT")
        holder = self.start("psql", self.direct, "-c", "SELECT pg_advisory_lock(7525352680829580148), pg_sleep(90)")

        def locks(condition):
            return self.run_to_end("psql", self.direct, "-XAtc",
                                   f"SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND {condition}")
        until("the lock", lambda: locks("granted"))
        self.start(HOLDFAST, "revoke", "--student", "ada", "--config", self.config)
        until("its wait", lambda: locks("NOT granted"))
        stopped.send_signal(signal.SIGSTOP)
        holder.send_signal(signal.SIGINT)
        holder.wait()
        self.serve_control(0)
        self.assertEqual(self.call("/revocations", {"students": ["grace"]}, timeout=10)[0], 200)


class MoveTest(WithPostgresql, ControlTest):
    def test_the_manuals_move_from_sqlite_keeps_everything(self):
        def everything():
            lists = [self.api(path) for path in ("/courses", "/revocations", "/lectures?stream=lab")]
            return lists, self.door(ticket)

        text, file = self.config.read_text(), self.folder / "catalogue.sqlite"
        url = re.search('database = "(.*)"', text)[1]
        self.config.write_text(text.replace(url, str(file)))
        control = self.serve_control()
        self.serve_relay(1)
        self.offer_encoders(4)
        self.until_hosts(2)
        _, ticket = self.book("hall")
        self.book("lab", 7200, 9000, "--title", 'Zoë, "forces"')
        self.api("/courses", {"course": "7", "stream": "hall"})
        self.api("/revocations", {"students": ["eve"]})
        self.until_door(ticket, "open")
        before = everything()

        self.kill(control)
        self.config.write_text(text)
        steps = re.search(r"(?s)timeout --preserve-status.*?done", (SOURCE / "docs/control.md").read_text())[0]
        self.run_to_end("bash", "-e", "-c", steps, env=os.environ | {
            "FILE": str(file), "URL": url, "HOLDFAST_CONFIG": str(self.config),
            "PATH": f"{HOLDFAST.parent}:{os.environ['PATH']}"})
        self.serve_control()
        self.until_hosts(2)
        self.until_door(self.book("annex")[1], "open")
        self.assertEqual(everything(), before)


if __name__ == "__main__":
    unittest.main()
