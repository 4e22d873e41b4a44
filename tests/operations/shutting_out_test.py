"""Whoever can be let in can be found and shut out, and nobody else is."""

import contextlib
import re
import signal
import socket
import ssl
import time
import unittest

from control_rig import SECRET, in_seconds
from course_rig import CourseTest
from doors_rig import platform_token
from lti_platform import LTI, ROLES
from person import watching
from refusals_test import UPGRADE
from rig import HOLDFAST, PATIENCE_S, free_port, get, until


class ShuttingOutTest(CourseTest):
    def test_an_id_is_the_same_however_its_roster_was_saved(self):
        self.serve_course()
        ids = ("\ufeffada\r", "grace\r", "mary\r")
        # These have the ids just as they were given, as the links of 0.6.0 do.
        tickets = self.tickets(*ids, "\r") + [platform_token("algebra", sub=each) for each in ids]
        self.holdfast("revoke", "--student", "ada")
        self.assertEqual([self.door(each) for each in tickets], ["revoked", "open", "open"] * 2)
        self.holdfast("revoke", "--student", "grace\r", "\r")
        self.assertEqual([self.door(each) for each in tickets], ["revoked", "revoked", "open"] * 2)
        for bad in ("a\nb", "\r"):
            self.assertIn("line end", self.holdfast("ticket", "--bare", "--stream", "algebra", "--for", bad, code=2))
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
        with self.subTest("an id with spaces around it, as attendance has it"):
            self.ticket_of(self.launch({"sub": " s2\u00a0", "name": "Mary"}))
            self.assertEqual([each["student"] for each in self.api("/students?find=Mary")["students"]], ["s2"])
            self.holdfast("revoke", "--student", "s2")
            self.assertRegex(self.launch({"sub": " s2"}).text, r"withdrawn[^.]*\.</p>")
        with self.subTest("names beyond ASCII"):
            self.ticket_of(self.launch({"sub": "s1", "name": "Ayşe Özdemir-Петрова"}))
            for text in ("özdemir", "o\u0308zdemir", "петрова"):
                self.assertIn("s1  Ayşe", self.holdfast("student", text))

    def test_several_links_in_one_text_are_refused(self):
        self.serve_control()
        for start in ("", "https://lecture.example.edu/#ticket="):
            links = "\n".join(start + platform_token("algebra", sub=each) for each in ("ada", "grace"))
            self.assertIn("by itself", self.holdfast("revoke", "--link", links, code=2))

    def test_an_undoing_fails_while_the_file_has_the_revocation(self):
        self.config.write_text(self.config.read_text().replace("access = {", f'access = {{revoked = ["{7:016x}"], '))
        self.serve_control()
        self.assertIn("revoked = []", self.holdfast("revoke", "--undo", "--id", f"{7:016x}", code=1))

    def test_two_links_of_a_hall_with_the_same_times_differ(self):
        hall = ("--config", self.folder / "hall.toml")
        self.run_to_end(HOLDFAST, "init", "--stream", "lecture", *hall)
        command = (HOLDFAST, "ticket", "--bare", "--from", in_seconds(0), "--valid", "120d", *hall)
        self.assertNotEqual(self.run_to_end(*command), self.run_to_end(*command))

    def test_revoke_fails_while_a_relay_has_not_heard_and_the_lectures_encoder_tells_that_relay(self):
        self.serve_course(with_picture=True)
        ada, grace = self.tickets("ada", "grace")
        watcher = self.person(1, ada, 1)
        self.assertEqual(watching([watcher], frames=5), [True])
        self.relays[1].send_signal(signal.SIGSTOP)
        until("its loss", lambda: any(host["state"] == "lost" for host in self.api("/hosts")["hosts"]))
        self.assertIn("does not hear relay-1", self.holdfast("revoke", "--student", *range(100), "ada", code=1))
        revocation = re.search(r"(?m)^(\w+) .* ada\b", self.holdfast("revoke", "--list"))[1].lstrip("0")
        until("the agent to hear", lambda: revocation in self.disk(1).with_name("agent-1.bulletin").read_text())
        for server in (*self.controls, self.relays[2]):
            self.kill(server)
        self.relays[1].send_signal(signal.SIGCONT)
        self.until_door(ada, "revoked")
        self.assertEqual((watching([watcher]), self.door(grace)), ([False], "open"))
        learned = self.disk(1).with_suffix(".revocations")
        until("that on its disk", lambda: learned.exists() and revocation in learned.read_text())

    def test_a_recorder_takes_a_revocation_though_its_certificate_does_not_load(self):
        self.config, port = self.folder / "hall.toml", free_port()
        self.holdfast("init", "--stream", "lecture")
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

    def test_a_recorder_keeps_its_certificate_if_the_new_one_is_for_another_host(self):
        self.config, port, file = self.folder / "hall.toml", free_port(), self.folder / "both.pem"

        def issue(host):
            self.run_to_end("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", file, "-out", file,
                            "-subj", "/CN=test", "-addext", f"subjectAltName=IP:{host}")
        self.holdfast("init", "--stream", "lecture")
        self.config.write_text(self.config.read_text() + f"""[recorders.1]
            address = "127.0.0.1:{free_port()}"
            listen = "127.0.0.1:{port}"
            certificate = "both.pem"
            private_key = "both.pem"\n""")
        issue("127.0.0.1")
        first = file.read_text()
        recorder = self.serve("recorder", "--config", self.config, "--id", 1)
        issue("127.0.0.2")
        recorder.send_signal(signal.SIGHUP)
        until("its verdict", lambda: "reload failed" in recorder.log.read_text()
              or ssl.get_server_certificate(("127.0.0.1", port)) not in first)
        self.assertIn(ssl.get_server_certificate(("127.0.0.1", port)), first)
        issue("127.0.0.1")
        recorder.send_signal(signal.SIGHUP)
        until("the renewal", lambda: ssl.get_server_certificate(("127.0.0.1", port)) in file.read_text())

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

    def test_a_revoked_instructor_cannot_present_even_at_an_ingest_with_an_old_disk(self):
        self.add_platform()
        self.serve_course()
        port, disk = free_port(), self.disk(1).with_name("ingest-1.bulletin")
        command = ("ingest", "--config", self.hosts_config, "--id", 1, "--listen", f"127.0.0.1:{port}")
        ingest = self.serve(*command)
        lecture, _ = self.book("botany", 0, 3600, "--class-size", 5)
        self.holdfast("course", "link", "7", "--stream", "botany")
        pages = [self.launch({"sub": each, LTI + "roles": [ROLES + "membership#Instructor"]}) for each in "ab"]
        ada, grace = (re.search(rf"{lecture}\.(\w+)", page.text)[1] for page in pages)
        own = self.api(f"/lectures/{lecture}/keys", "")["presenter_key"]
        query = f"?lecture={lecture}&run={1:016x}&claim={1:016x}&key="

        def answers(key):
            return get(port, f"/lecture{query}{key}")[0], get(port, f"/send{query}{key}", UPGRADE)[0]
        until("the link to work", lambda: answers(ada) == (200, 101))
        until("the lecture on its disk", lambda: disk.exists() and lecture in disk.read_text())
        old = disk.read_bytes()
        call = self.enterContext(socket.create_connection(("127.0.0.1", port), PATIENCE_S))
        headers = "".join(f"{name}: {value}\r\n" for name, value in UPGRADE.items())
        call.sendall(f"GET /send{query}{ada} HTTP/1.1\r\nHost: ingest\r\n{headers}\r\n".encode())
        self.assertIn(b" 101 ", call.recv(4096))
        self.holdfast("revoke", "--student", "a", "--stream", "botany")
        self.assertIn(call.recv(1), (b"", b"\x88"), "her call is closed")
        self.assertEqual([answers(key) for key in (ada, ada[:32], ada[:32] + grace[32:], grace, own)],
                         [(410, 410), (403, 403), (403, 403), (200, 101), (200, 101)])

        for server in (*self.controls, ingest):
            self.kill(server)
        for relay in self.relays.values():
            relay.send_signal(signal.SIGSTOP)
        disk.write_bytes(old)
        self.serve(*command)
        self.assertEqual([answers(ada), answers(own)], [(503, 503), (200, 101)])
        self.relays[2].send_signal(signal.SIGCONT)
        until("a relay's word", lambda: answers(grace) == (200, 101))
        self.assertEqual(answers(ada), (410, 410))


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
