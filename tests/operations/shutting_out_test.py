"""Whoever can be let in can be found and shut out, and nobody else is."""

import contextlib
import re
import signal
import socket
import time
import unittest

from control_rig import SECRET, in_seconds
from course_rig import CourseTest
from doors_rig import platform_token
from known_issue import known_issue
from lti_platform import LTI, ROLES
from rig import HOLDFAST, free_port, get, until


class ShuttingOutTest(CourseTest):
    def test_an_id_is_the_same_however_its_roster_was_saved(self):
        self.serve_course()
        ids = ("\ufeffada\r", "grace\r", "mary\r")
        # These have the ids just as they were given, as the links of 0.6.0 do.
        tickets = self.tickets(*ids) + [platform_token("algebra", sub=each) for each in ids]
        self.holdfast("revoke", "--student", "ada")
        self.assertEqual([self.door(each) for each in tickets], ["revoked", "open", "open"] * 2)
        self.holdfast("revoke", "--student", "grace\r")
        self.assertEqual([self.door(each) for each in tickets], ["revoked", "revoked", "open"] * 2)
        self.assertIn("line end", self.holdfast("ticket", "--bare", "--stream", "algebra", "--for", "a\nb", code=2))
        self.assertEqual([self.door(platform_token("algebra", sub=each)) for each in ("x" * 256, "\r")],
                         ["malformed"] * 2)

    def test_an_id_with_a_byte_order_mark_is_still_revoked_by_its_very_bytes(self):
        self.serve_course()
        changed = self.api("/revocations", {"students": ["\ufeffada"]})["changed"]
        self.assertEqual([each["student"] for each in changed], ["\ufeffada", "ada"])
        # What is left is what 0.6.0 stored.
        self.holdfast("revoke", "--undo", "--id", changed[1]["id"])
        [ticket] = self.tickets("\ufeffada")
        self.assertEqual(self.door(ticket), "revoked")
        self.holdfast("revoke", "--undo", "--student", "\ufeffada")
        self.assertEqual(self.door(ticket), "open")

    @known_issue("revoked-presenter", "200 == 200 : the presenter's link still works")
    def test_a_revoked_instructor_cannot_present(self):
        self.add_platform()
        self.serve_course()
        port = free_port()
        self.serve("ingest", "--config", self.hosts_config, "--id", 1, "--listen", f"127.0.0.1:{port}")
        lecture, _ = self.book("botany", 0, 3600, "--class-size", 5)
        self.holdfast("course", "link", "7", "--stream", "botany")
        page = self.launch({LTI + "roles": [ROLES + "membership#Instructor"]}).text
        question = f"/lecture?lecture={lecture}&key=" + re.search(rf"{lecture}\.(\w+)", page)[1]
        until("the link to work", lambda: get(port, question)[0] == 200)
        self.holdfast("revoke", "--student", "ada")
        self.assertNotEqual(get(port, question)[0], 200, "the presenter's link still works")

    def test_students_who_sign_in_are_all_found_and_a_revoked_link_can_be_replaced(self):
        self.add_platform()
        self.serve_course()
        self.book("botany", 86_400, 90_000)
        self.holdfast("course", "link", "7", "--stream", "botany")
        with self.subTest("a new link"):
            leaked = self.ticket_of(self.launch())
            self.holdfast("revoke", "--link", leaked)
            self.assertEqual(self.door(leaked), "revoked")
            self.assertEqual(self.door(self.ticket_of(self.launch())), "not_yet_valid")
        with self.subTest("many addresses"):
            ids = [f"s{number}" for number in range(10, 22)]
            for each in ids:
                self.ticket_of(self.launch({"sub": each, "email": f"{each}@Example.edu"}))
            answer = self.api("/revocations", {"students": [f"{each}@example.edu" for each in ids]})
            self.assertEqual(answer["perhaps_meant"], ids)
        with self.subTest("names beyond ASCII"):
            self.ticket_of(self.launch({"sub": "s1", "name": "Ayşe Özdemir-Петрова"}))
            for text in ("özdemir", "o\u0308zdemir", "петрова"):
                self.assertIn("s1  Ayşe", self.holdfast("student", text))

    def test_several_links_in_one_text_are_refused(self):
        self.serve_control()
        for start in ("", "https://lecture.example.edu/#ticket="):
            links = "\n".join(start + platform_token("algebra", sub=each) for each in ("ada", "grace"))
            self.assertIn("by itself", self.holdfast("revoke", "--link", links, code=2))

    def test_two_links_of_a_hall_with_the_same_times_differ(self):
        hall = ("--config", self.folder / "hall.toml")
        self.run_to_end(HOLDFAST, "init", *hall)
        command = (HOLDFAST, "ticket", "--bare", "--from", in_seconds(0), "--valid", "120d", *hall)
        self.assertNotEqual(self.run_to_end(*command), self.run_to_end(*command))

    def test_revoke_fails_while_a_relay_that_may_still_serve_has_not_heard(self):
        self.serve_course()
        self.relays[1].send_signal(signal.SIGSTOP)
        until("its loss", lambda: any(host["state"] == "lost" for host in self.api("/hosts")["hosts"]))
        self.assertIn("does not hear relay-1", self.holdfast("revoke", "--student", "ada", code=1))

    def test_a_recorder_takes_a_revocation_though_its_certificate_does_not_load(self):
        self.config, port = self.folder / "hall.toml", free_port()
        self.holdfast("init")
        text = self.config.read_text() + f"""[recorders.1]
            address = "127.0.0.1:{free_port()}"
            listen = "127.0.0.1:{port}"\n"""
        self.config.write_text(text)
        recorder = self.serve("recorder", "--config", self.config, "--id", 1)
        question = "/recordings?ticket=" + self.holdfast("ticket", "--bare", "--for", "ada").strip()
        until("its answer", lambda: get(port, question)[0] == 200)
        *advice, line = self.holdfast("revoke", "--student", "ada", code=1).splitlines()
        self.config.write_text(text.replace("[access]\n", f"[access]\n{line}\n")
                               + 'certificate = "hall.toml"\nprivate_key = "hall.toml"\n')
        recorder.send_signal(signal.SIGHUP)
        until("the revocation", lambda: "revoked" in get(port, question)[1])
        self.assertIn("reload failed", recorder.log.read_text())
        self.assertRegex(" ".join(advice), "in this file and in every host's.* recorders")

    def test_no_host_of_a_campus_behind_a_proxy_starts_without_the_fleets_secret(self):
        self.hosts_config.write_text(self.hosts_config.read_text().replace(f'secret = "{SECRET}", ', ""))
        for role, more in (("relay", "--admin-listen"), ("ingest", None), ("recorder", "--address")):
            with self.subTest(role):
                server = self.start(HOLDFAST, role, "--config", self.hosts_config, "--id", 1,
                                    "--listen", f"127.0.0.1:{free_port()}", "--advertise", "192.0.2.1:443",
                                    *((more, f"127.0.0.1:{free_port()}") if more else ()))
                self.assertEqual(server.stdout.readline(), "")
                self.assertEqual(server.wait(), 2)
                self.assertIn("needs fleet.secret", server.log.read_text())


class OldDiskTest(CourseTest):
    def setUp(self):
        super().setUp()
        self.fleet_ports = {number: free_port() for number in (1, 2)}

    def serve_relay(self, number):
        return super().serve_relay(number, "--fleet-listen", f"127.0.0.1:{self.fleet_ports[number]}")

    def test_a_relay_with_an_old_disk_admits_nobody_until_it_has_heard_the_others(self):
        self.serve_course()
        ada, grace = self.tickets("ada", "grace")
        until("the lecture on its disk", lambda: self.disk(1).exists() and self.lecture in self.disk(1).read_text())
        old = self.disk(1).read_bytes()
        revocation = self.holdfast("revoke", "--student", "ada").split()[0]
        until("that on the other's disk", lambda: revocation in self.disk(2).read_text())
        for server in (*self.controls, *self.relays.values()):
            self.kill(server)
        self.disk(1).write_bytes(old)
        self.serve_relay(1)
        self.assertEqual([self.door(ada), self.door(ada)], ["behind"] * 2)
        self.serve_relay(2)
        self.assertEqual(until("the news", lambda: self.door(ada).replace("behind", "")), "revoked")
        self.assertEqual(self.door(grace), "open")


class SilentControlTest(CourseTest):
    def test_a_relay_stores_a_stay_without_waiting_for_control(self):
        silent = [self.enterContext(socket.create_server(("127.0.0.1", free_port()))) for _ in range(4)]
        places = "".join(f", '127.0.0.1:{each.getsockname()[1]}'" for each in silent)
        own = f"'127.0.0.1:{self.apis[0]}'"
        self.hosts_config.write_text(self.hosts_config.read_text().replace(own, own + places))
        self.config.write_text(self.config.read_text() + "attendance_days = 30\n")
        self.serve_course(with_picture=True)
        self.person(1, self.tickets("ada")[0], 1)
        until("her stay", lambda: "ada" in self.holdfast("attendance", "--lecture", self.lecture))
        self.kill(self.controls[0])
        book, killed_at, ends = self.disk(1).with_suffix(".attendance"), time.time(), set()

        def two_writes():
            with contextlib.suppress(FileNotFoundError):
                ends.update(end for end in [int(book.read_text().split()[-2])] if end > killed_at)
            return len(ends) == 2
        until("two writes", two_writes)
        self.assertLess(max(ends) - min(ends), 14, "a round of the silent hosts takes 12 s, and 5 s lie between two")


if __name__ == "__main__":
    unittest.main()
