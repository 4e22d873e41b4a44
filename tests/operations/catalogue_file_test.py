"""Control's SQLite file under the unit's restrictions, and the attendance that relays keep for it."""

import contextlib
import os
import re
import shlex
import signal
import sqlite3
import subprocess
import sys
import time
import unittest
from pathlib import Path

from course_rig import CourseTest
from rig import HOLDFAST, SOURCE, until


class CatalogueFileTest(CourseTest):
    def database(self):
        return str(self.folder / "state/catalogue.sqlite")

    def serve_control(self, index=0):
        unit = (SOURCE / "packaging/holdfast-control.service").read_text()
        [mode] = re.findall(r"^StateDirectoryMode=(\d+)", unit, re.M)
        (self.folder / "state").mkdir(int(mode, 8), exist_ok=True)
        return self.serve("control", "--config", self.config, "--state-dir", self.folder / "state")

    def test_it_takes_the_longest_list_of_revocations(self):
        self.serve_control()
        self.assertEqual(len(self.api("/revocations", {"students": list(range(10_000))})["changed"]), 10_000)

    def test_the_group_and_no_other_user_can_read_the_state_even_what_was_open_before(self):
        self.addCleanup(os.umask, os.umask(0o022))
        self.kill(self.serve_control())
        os.chmod(self.database(), 0o644)
        self.serve_course()
        until("the relay's bulletin", self.disk(1).exists)
        files = (Path(self.database()), self.folder / "state", self.disk(1), self.disk(1).parent)
        self.assertEqual([each for each in files if each.stat().st_mode & 0o047 != 0o040], [])

    def test_the_group_can_list_an_agents_sockets_and_call_none(self):
        self.serve_course(with_picture=True)
        folder = self.disk(1).with_name("agent-1.encoders")

        def has_a_private_socket():
            with contextlib.suppress(FileNotFoundError):
                return any(each.stat().st_mode & 0o077 == 0 for each in folder.iterdir())
        until("a socket for its owner alone", has_a_private_socket)
        self.assertEqual(folder.stat().st_mode & 0o077, 0o050)

    def test_the_manuals_backup_waits_for_a_commit(self):
        self.serve_control()
        self.api("/revocations", {"students": ["ada"]})
        command = re.search(r"`(sqlite3 [^`]*)`", (SOURCE / "docs/control.md").read_text())[1]
        copy = str(self.folder / "copy")
        with contextlib.closing(sqlite3.connect(self.database(), timeout=60)) as writer:
            writer.execute("BEGIN EXCLUSIVE")
            backup = self.start(*shlex.split(command.replace("FILE", self.database()).replace("COPY", copy)))
            with contextlib.suppress(subprocess.TimeoutExpired):
                backup.wait(1)
        self.assertEqual(backup.wait(), 0, backup.log.read_text())
        self.assertEqual(self.run_to_end("sqlite3", copy, "SELECT student FROM revocations"), "ada\n")

    def test_an_outside_reader_holds_up_no_change(self):
        self.serve_control()
        self.api("/revocations")
        with contextlib.closing(sqlite3.connect(self.database(), timeout=60)) as reader:
            reader.execute("BEGIN")
            reader.execute("SELECT * FROM revisions")
            self.api("/revocations", {"students": ["ada"]})

    def test_a_copy_of_the_stopped_file_is_whole_and_takes_nothing_from_the_log_of_a_crash(self):
        control = self.serve_control()
        self.api("/revocations", {"students": ["ada"]})
        control.terminate()
        control.wait()
        copy = Path(self.database()).read_bytes()
        control = self.serve_control()
        reader = self.start("sqlite3", self.database(), "BEGIN", "SELECT count(*) FROM revocations",
                            ".shell echo reading; sleep 9")
        self.assertTrue(reader.stdout.readline())
        self.api("/revocations", {"students": list(range(1000))})
        self.kill(control)
        self.kill(reader)
        self.assertGreater(Path(f"{self.database()}-wal").stat().st_size, 0)
        Path(self.database()).write_bytes(copy)
        self.serve_control()
        self.assertEqual([each["student"] for each in self.api("/revocations")["revocations"]], ["ada"])

    def test_a_mistyped_url_is_refused_and_its_password_is_not_quoted(self):
        for place in ("postgresql://holdfast:W@hunter2@127.0.0.1/db", "postgresql://holdfast:hunter2/w@127.0.0.1/db",
                      "jdbc:postgresql://127.0.0.1/db?password=hunter2", "postgresql:/holdfast:hunter2@127.0.0.1/db",
                      "/absent/host=db password=hunter2"):
            with self.subTest(place):
                said = self.run_to_end("unshare", "--net", HOLDFAST, "control", "--config", self.config, code=2,
                                       env=os.environ | {"HOLDFAST_CONTROL_DATABASE": place})
                self.assertNotIn("hunter2", said)
                self.assertIn("control.database", said)

    def test_a_relay_keeps_a_damaged_file_tells_its_sound_lines_and_logs_what_is_not_taken(self):
        self.config.write_text(self.config.read_text() + "attendance_days = 30\n")
        self.serve_course()
        until("the lecture on its disk", lambda: self.disk(1).exists() and self.lecture in self.disk(1).read_text())
        self.kill(self.relays[1])
        self.controls[0].send_signal(signal.SIGSTOP)
        stay = f"{self.lecture} {int(time.time())} {int(time.time()) + 60}"
        damaged = f"{stay} ada\n\0\0\n{stay} mary\n{stay} gra"
        book = self.disk(1).with_suffix(".attendance")
        book.write_text(damaged)
        relay = self.serve_relay(1)
        until("an error", lambda: "attendance not" in relay.log.read_text())
        self.assertNotIn("attendance not kept", relay.log.read_text())
        for event in ("attendance not read", "attendance not taken"):
            until(event, lambda: event in relay.log.read_text())
        self.controls[0].send_signal(signal.SIGCONT)
        until("control to take it", lambda: "attendance taken again" in relay.log.read_text())
        rows = self.holdfast("attendance", "--lecture", self.lecture).splitlines()[1:]
        self.assertEqual([row.split(",")[3] for row in rows], ['"ada"', '"mary"'])
        self.assertEqual([each.read_text() for each in book.parent.glob("*.unread-*")], [damaged])


if __name__ == "__main__":
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
        print("This test needs root, to make namespaces.")
        sys.exit(77)
    unittest.main()
