"""An SQLite catalogue's copies on other hosts, and the way back from them."""

import shutil
import signal
import time
import unittest

import calendar_test
from control_rig import READER, SECRET, derive, in_seconds
from course_rig import CourseTest
from rig import HOLDFAST, until

AS_A_HOST = READER | {"X-Holdfast-Command": derive(SECRET, "host reports")}


class CatalogueCopyTest(CourseTest):
    def database(self):
        return str(self.folder / "control/catalogue.sqlite")

    def as_packaged(self, command):
        """Each relay is on a machine of its own."""
        words = super().as_packaged(command)
        if command[:2] != (HOLDFAST, "relay"):
            return words
        return ["unshare", "--uts", "sh", "-c", f'hostname relay{command[5]} && exec "$@"', "sh", *words]

    def setUp(self):
        super().setUp()
        (self.folder / "control").mkdir()
        self.add_platform("attendance_days = 30\n")
        self.serve_course()

    def copies(self, relay="*"):
        return sorted(self.disk(1).parent.glob(f"relay-{relay}.catalogue/*"))

    def replace_control(self, backup=None):
        self.kill(self.controls[0])
        shutil.rmtree(self.folder / "control")
        (self.folder / "control").mkdir()
        if backup:
            shutil.copy(backup, self.database())
        self.controls[0] = self.serve_control()

    def term(self, weeks, record="yes"):
        return "stream,from,until,class_size,record\n" + "".join(
            f"c{course},{start},{end},1,{record}\n" for course, start, end in weeks)

    def stay(self, student, lecture=None, days_ago=0):
        start = int(time.time()) - days_ago * 86400
        return self.call("/stays", f"{lecture or self.lecture} {start} {start + 60} {student}\n", AS_A_HOST)[0]

    def everything(self):
        lectures = [{name: each.get(name) for name in ("lecture", "until", "title", "record")}
                    for each in self.api("/lectures")["lectures"]]
        return [lectures, *map(self.call, ("/courses", "/revocations", "/students?find=a",
                                           f"/attendance?lecture={self.lecture}"))]

    def test_a_new_control_host_knows_what_a_calendar_had_booked(self):
        start = calendar_test.at(0)

        def read(*more):
            return self.api("/timetable", calendar_test.calendar(calendar_test.event("l", "Law", start, *more)))
        self.assertEqual(read()["booked"], 1)
        self.replace_control()
        until("the timetable", lambda: "Law" in self.call("/lectures")[1])
        other = self.term([(1, in_seconds(9000), in_seconds(9600))])
        until("a keeper", lambda: self.call("/timetable", other)[0] == 200)
        read("STATUS:CANCELLED")
        self.assertNotIn("Law", self.call("/lectures")[1])

    def test_all_that_was_confirmed_outlasts_two_control_hosts_and_an_old_backup(self):
        self.run_to_end("sqlite3", self.database(), ".timeout 9000", f"VACUUM INTO '{self.folder}/old'")
        rows = [(at % 50, in_seconds(3600 * at), in_seconds(3600 * at + 1800)) for at in range(2, 4000)]
        self.assertEqual(self.api("/timetable", self.term(rows))["booked"], len(rows))
        self.holdfast("course", "link", "7", "--stream", "algebra")
        self.launch({"name": "Ada Lovelace"})
        for round, backup in enumerate((None, None, self.folder / "old")):
            self.holdfast("lecture", "no-record", f"c{round}")
            self.holdfast("lecture", "remove", self.api(f"/lectures?stream=c{10 + round}")["lectures"][0]["lecture"])
            self.api("/courses", {"course": "8", "stream": f"c{round}"})
            self.api("/revocations", {"students": [f"eve{round}"]})
            self.assertEqual(self.stay(f"student{round}"), 204)
            before = self.everything()
            self.replace_control(backup)
            self.assertEqual(self.api("/timetable", self.term(rows))["booked"], 0)
            until("all of it", lambda: self.everything() == before)
        self.assertIn("Ada Lovelace", str(before))
        until("one copy at each keeper", lambda: len(self.copies()) <= 8)
        for secret in (b"Lovelace", b"student0", b"algebra"):
            self.assertNotIn(secret, b"".join(each.read_bytes() for each in self.copies()))

    def test_nothing_is_confirmed_until_another_machine_has_it(self):
        booking = {"stream": "lab", "from": in_seconds(7200), "until": in_seconds(9000)}
        for relay in self.relays.values():
            relay.send_signal(signal.SIGSTOP)
        status, text = self.call("/lectures", booking)
        self.assertEqual((status, "no other machine" in text), (503, True))
        self.assertIn("No other machine takes a copy", self.holdfast("status", code=1))
        self.relays[2].send_signal(signal.SIGCONT)
        until("a confirmation", lambda: self.call("/lectures", booking)[0] == 200)
        self.relays[2].send_signal(signal.SIGSTOP)
        self.replace_control()
        for relay in self.relays.values():
            relay.send_signal(signal.SIGCONT)
        until("the booking", lambda: '"lab"' in self.call("/lectures")[1])

    def test_a_third_host_takes_the_place_of_a_lost_keeper_which_later_deletes_its_copy(self):
        self.serve_relay(3)
        until("two copies", lambda: self.copies(1) and self.copies(2))
        self.relays[1].send_signal(signal.SIGSTOP)
        until("the third", lambda: self.copies(3))
        self.relays[1].send_signal(signal.SIGCONT)
        until("its deletion", lambda: not self.copies(1))

    def test_a_new_control_host_waits_for_keepers_that_are_down(self):
        self.book("lab", 7200, 9000)
        self.serve_relay(3)
        until("a bulletin that names both",
              lambda: self.disk(3).exists() and self.disk(3).read_text().count("has_copy") == 2)
        for server in (self.controls[0], *self.relays.values()):
            self.kill(server)
        self.replace_control()
        until("its word", lambda: "Start that host" in self.call("/status")[1])
        self.assertEqual(self.call("/lectures", headers=READER | {"X-Holdfast-Timeout": "2"})[0], 503)
        self.serve_relay(2)
        until("the booking", lambda: '"lab"' in self.call("/lectures")[1])

    def test_what_has_expired_leaves_the_copies(self):
        self.assertEqual([self.stay("ada", "00000000000000aa", days_ago=9), self.stay("grace")], [204, 204])

        def students():
            return self.run_to_end("sqlite3", "-cmd", ".timeout 9000", self.database(), "SELECT student FROM stays")
        self.kill(self.controls[0])
        text = self.config.read_text()
        self.config.write_text(text.replace("attendance_days = 30", "attendance_days = 7"))
        self.controls[0] = self.serve_control()
        until("its expiry", lambda: students() == "grace\n")
        deleted_at = time.time()
        until("new copies", lambda: all(int(each.name.split("-")[1]) >= int(deleted_at) - 1 and ".log" not in each.name
                                        for each in self.copies() if "students" in each.name))
        time.sleep(4)
        self.config.write_text(text)
        self.replace_control()
        self.assertEqual(until("the rest", students), "grace\n")

    def test_a_control_host_with_another_key_destroys_no_copy(self):
        self.book("lab", 7200, 9000)
        text = self.config.read_text()
        other = dict(line.split(" = ") for line in self.run_to_end(HOLDFAST, "secret", "--pair").splitlines())
        self.config.write_text(text.replace(str(self.keys["signing_keys"]), other["signing_keys"]).replace(
            "public_keys = [", "public_keys = " + other["public_keys"][:-1] + ", "))
        self.replace_control()
        until("its word", lambda: "control.signing_keys lacks" in self.call("/status")[1])
        time.sleep(2)
        self.config.write_text(text)
        self.replace_control()
        until("the booking", lambda: '"lab"' in self.call("/lectures")[1])


class RetiredRelayTest(CourseTest):
    def test_a_relay_is_free_only_once_control_has_its_attendance(self):
        self.config.write_text(self.config.read_text() + "attendance_days = 30\n")
        self.serve_course()
        self.holdfast("lecture", "end", self.lecture)
        self.kill(self.relays[1])
        self.kill(self.controls[0])
        self.disk(1).with_suffix(".attendance").write_text(
            f"{self.lecture} {int(time.time())} {int(time.time()) + 60} ada\n")
        self.run_to_end("sqlite3", self.database(),
                        "CREATE TRIGGER fails BEFORE INSERT ON stays BEGIN SELECT RAISE(FAIL, 'full'); END")
        self.serve_control()
        self.assertIn("may have attendance", self.holdfast("host", "retire", "relay-1", code=1))
        relay = self.serve_relay(1)
        until("its first try", lambda: "attendance not taken" in relay.log.read_text())
        self.run_to_end("sqlite3", "-cmd", ".timeout 9000", self.database(), "DROP TRIGGER fails")
        self.assertIn("It can be stopped now.", self.holdfast("host", "retire", "relay-1"))
        self.kill(relay)
        self.assertIn('"ada"', self.holdfast("attendance", "--lecture", self.lecture))


if __name__ == "__main__":
    unittest.main()
