"""LTI launches and attendance on a campus of real processes. browser.sign_in has the browsers."""

import base64
import csv
import json
import signal
import time
import unittest
from datetime import datetime

from control_rig import READER, WRITER, WithPostgresql
from course_rig import CourseTest
from known_issue import known_issue
from lti_platform import CLIENT, ISSUER, LTI, ROLES, encoded, request
from person import watching
from rig import get, until


class LaunchTest(CourseTest):
    def setUp(self):
        super().setUp()
        self.add_platform()
        self.serve_course()
        self.holdfast("course", "link", "7", "--stream", "algebra")
        self.port = self.viewer_port[1]

    def assert_refused(self, answer, status, words):
        self.assertEqual((answer.status, answer.headers["Location"]), (status, None), answer.text)
        self.assertIn(words, answer.text)
        self.assertNotIn("<a ", answer.text)

    def test_a_course_opens_its_own_stream_and_only_its_instructor_may_present(self):
        botany = {LTI + "context": {"id": "<8>", "title": "Botany"}, LTI + "custom": {"stream": "algebra"}}
        self.assert_refused(self.launch(botany), 404, "course id &#60;8&#62;")
        self.assertIn("<8>  (not linked)  Botany", self.holdfast("course", "list"))
        tomorrow, _ = self.book("botany", 86_400, 90_000)
        self.holdfast("course", "link", "<8>", "--stream", "botany")
        ticket = self.ticket_of(self.launch(botany))
        claims = json.loads(base64.urlsafe_b64decode(ticket.split(".")[1] + "=="))
        self.assertEqual((claims["stream"], claims["sub"], self.door(ticket)), ("botany", "ada", "not_yet_valid"))
        self.assertAlmostEqual(claims["exp"], time.time() + 90_000, delta=600)

        instructor = self.launch(botany | {LTI + "roles": [ROLES + "membership#Instructor"]})
        page, shared_key = self.api(f"/lectures/{tomorrow}/keys", "")["presenter_page"].rsplit(".", 1)
        self.assertIn(f'href="{page}.', instructor.text)
        self.assertNotIn(shared_key, instructor.text)
        elsewhere = [ROLES + "institution/person#Instructor", ROLES + "system/person#Administrator"]
        ticket = self.ticket_of(self.launch({LTI + "roles": elsewhere, "name": "Ada\nKing", "email": "ak@example.edu"}))
        self.assertEqual(self.door(ticket), "open")

        self.assertEqual(self.holdfast("student", "king"), "ada  Ada King  ak@example.edu\n")
        self.holdfast("student", "%", code=1)
        self.assertIn("has the id ada", self.holdfast("revoke", "--student", "ak@example.edu"))
        self.holdfast("revoke", "--student", "ada")
        self.assert_refused(self.launch(), 403, "withdrawn")
        self.holdfast("course", "unlink", "7")
        self.assert_refused(self.launch({"sub": "grace"}), 404, "must link it")
        self.assertIn("attendance is off", self.holdfast("attendance", "--lecture", self.lecture, code=1))

    def test_each_flaw_is_refused_with_its_cause(self):
        for claims, status, words in (
                ({"iss": "https://other.example.edu"}, 403, "lti.issuer"), ({"aud": "other"}, 403, "lti.client_id"),
                ({"aud": [CLIENT, "other"]}, 403, "lti.client_id"), ({"azp": "other"}, 403, "lti.client_id"),
                ({"exp": time.time() - 120}, 403, "expired"), ({"exp": None}, 403, "expired"),
                ({"iat": time.time() + 3600}, 403, "clock"), ({"nonce": "0" * 64}, 403, "this browser"),
                ({LTI + "deployment_id": "2"}, 403, "lti.deployments"), ({LTI + "version": "1.1"}, 400, "LTI 1.3"),
                ({LTI + "message_type": "LtiDeepLinkingRequest"}, 400, "deep linking"),
                ({"sub": None}, 403, "who you are"), ({"sub": "x" * 256}, 403, "255 bytes"),
                ({LTI + "context": []}, 400, "name a course")):
            with self.subTest(claims):
                self.assert_refused(self.launch(claims), status, words)
        form, cookie = self.platform.login(self.port, {})
        other_form, other_cookie = self.platform.login(self.port, {})
        head, claims, signature = form["id_token"].split(".")
        unsigned = encoded(b'{"alg":"none"}')
        for change, shown, status, words in (
                ({}, "", 403, "this browser"), ({}, other_cookie, 403, "this browser"),
                ({"state": other_form["state"]}, cookie, 403, "this browser"),
                ({"id_token": f"{head}.{claims}.{other_form['id_token'].split('.')[2]}"}, cookie, 403, "No key"),
                ({"id_token": f"{unsigned}.{claims}."}, cookie, 403, "No key"),
                ({"id_token": signature}, cookie, 400, "damaged"),
                ({"error": "login_required"}, cookie, 403, "login_req")):
            with self.subTest(change):
                self.assert_refused(request(self.port, "/lti/launch", form | change, shown), status, words)
        self.ticket_of(request(self.viewer_port[2], "/lti/launch", form, cookie))
        self.assert_refused(request(self.port, "/lti/launch", form, cookie), 403, "used already")
        self.assert_refused(request(self.port, "/lti/login", {"iss": "other", "login_hint": 1}), 403, "lti.issuer")
        self.assert_refused(request(self.port, "/lti/login", {"iss": ISSUER, "login_hint": "x" * 2049}), 400, "2,048")
        for target in ("/lti/../hosts", "/lti/hosts", "/lti/login/../../hosts", "/hosts", "/launches"):
            self.assertEqual(get(self.port, target, WRITER)[0], 404)
        for path in ("/courses", "/students?find=a", f"/attendance?lecture={self.lecture}"):
            self.assertEqual(self.call(path, headers=READER)[0], 403)

    def test_the_platforms_keys_are_followed_and_outlast_its_outage(self):
        self.ticket_of(self.launch())
        self.assertRegex(self.holdfast("doctor", "--id", 1, code=1), "ok .* sign-in")
        self.platform.is_up = False
        self.assertRegex(self.holdfast("doctor", "--id", 1, code=1), "FAIL .* lti.keys_url: it answers with status 500")
        form, cookie = self.platform.login(self.port, {})
        self.platform.rotate_key()
        self.assert_refused(self.launch(), 503, "lti.keys_url")
        self.ticket_of(request(self.port, "/lti/launch", form, cookie))
        self.platform.is_up = True
        self.ticket_of(self.launch())


class TwoControlHostsTest(WithPostgresql, CourseTest):
    CONTROL_HOSTS = 2

    def rows(self):
        text = self.holdfast("attendance", "--stream", "algebra").removeprefix("\ufeff")
        return {row["student"]: row for row in csv.DictReader(text.splitlines())}

    def until_seen(self, student, moment):
        until(f"a report of {student}", lambda: student in (rows := self.rows())
              and datetime.fromisoformat(rows[student]["last_seen"]).timestamp() > moment)

    def test_a_launch_that_its_relay_repeats_is_not_used_already(self):
        self.add_platform()
        self.serve_course()
        self.api("/courses", {"course": "7", "stream": "algebra"})
        # The first use outlasts the relay's patience, so that it turns to the other host.
        psql = ("psql", "-h", self.data, "-U", "holdfast", "postgres", "-c")
        self.run_to_end(*psql, """
            CREATE SEQUENCE uses; CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN IF nextval(''uses'') = 1 THEN PERFORM pg_sleep(3.2); END IF; RETURN NULL; END';
            CREATE TRIGGER stalls AFTER INSERT ON nonces EXECUTE FUNCTION stall()""")

        def launch():
            """On a busy machine the other host may be too slow as well."""
            self.run_to_end(*psql, "ALTER SEQUENCE uses RESTART")
            began, launched = time.monotonic(), self.launch()
            return launched.status != 503 and time.monotonic() > began + 3 and launched
        self.assertTrue(launched := launch() or launch() or launch())
        self.assertEqual(self.door(self.ticket_of(launched)), "open")

    @known_issue("slow-sign-in", "503 != 303.*during the stall")
    def test_a_launch_outlasts_a_database_that_commits_nothing_for_a_while(self):
        self.add_platform()
        self.serve_course()
        self.api("/courses", {"course": "7", "stream": "algebra"})
        psql = ("psql", "-h", self.data, "-U", "holdfast", "postgres", "-c")
        self.run_to_end(*psql, """
            CREATE TABLE mended (); CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN WHILE NOT EXISTS (SELECT FROM mended) LOOP PERFORM pg_sleep(0.1); END LOOP; RETURN NULL; END';
            CREATE TRIGGER stalls AFTER INSERT ON nonces EXECUTE FUNCTION stall()""")
        status = self.launch().status
        self.run_to_end(*psql, "INSERT INTO mended DEFAULT VALUES")
        until("a sign-in", lambda: self.launch().status == 303)
        self.assertEqual(status, 303, "during the stall")

    def test_a_launch_may_begin_at_one_and_end_at_the_other_but_only_once(self):
        self.add_platform()
        self.serve_course()
        self.api("/courses", {"course": "7", "stream": "algebra"}, index=1)
        port = self.viewer_port[1]
        used, begun = self.platform.login(port, {}), self.platform.login(port, {})
        self.ticket_of(request(port, "/lti/launch", *used))
        self.controls[0].send_signal(signal.SIGSTOP)
        ticket = self.ticket_of(request(port, "/lti/launch", *begun))
        self.assertEqual(self.door(ticket), "open")
        self.kill(self.controls[0])
        self.assertIn("used already", request(port, "/lti/launch", *used).text)
        self.assertIn("ada", self.holdfast("student", "AD"))
        self.api("/revocations", {"students": ["ada", *range(100)]}, index=1)
        self.until_door(ticket, "revoked")
        self.holdfast("revoke", "--undo", "--student", "ada")
        self.until_door(ticket, "open")
        self.assertEqual(len(self.holdfast("revoke", "--list").splitlines()), 100)
        self.crash_database()
        self.assertIn("Nobody can sign in just now", self.launch().text)
        self.assertEqual(self.door(ticket), "open")

    def test_attendance_counts_two_devices_once_and_outlasts_restarts(self):
        self.add_platform("attendance_days = 30")
        self.serve_course(with_picture=True)
        self.holdfast("course", "link", "7", "--stream", "algebra")
        ada = self.ticket_of(self.launch({"name": '=HYPERLINK("x"), Åsa'}))
        grace = self.tickets("007")[0]
        page = self.launch({"sub": "mary", LTI + "roles": [ROLES + "membership#Instructor"]}).text
        instructor = page.partition("#ticket=")[2].partition('"')[0]
        self.assertTrue(all(watching([self.person(2, self.link, 9), self.person(2, instructor, 8)], 1)))
        before = time.time()
        self.assertTrue(all(watching(devices := [self.person(1, ada, 1), self.person(2, ada, 2)], 1)))
        seated = time.time()
        self.until_seen("ada", seated + 4)
        devices[1].hang_up()

        # Only relay 1 ever sees Grace, and it dies before it can tell control.
        for control in self.controls:
            self.kill(control)
        self.person(1, grace, 3)
        book = self.disk(1).with_suffix(".attendance")
        until("her stay on its disk", lambda: book.exists() and " 007\n" in book.read_text())
        self.kill(self.relays[1])
        moved = self.person(2, ada, 4)
        self.serve_relay(1)
        self.serve_control(1)
        self.until_seen("'007", before)
        leaving = time.time()
        self.until_seen("ada", leaving)
        moved.hang_up()
        rows = self.rows()
        self.assertEqual(list(rows), ["'007", "ada"])
        self.assertEqual(rows["ada"]["name"], '\'=HYPERLINK("x"), Åsa')
        self.assertGreater(int(rows["ada"]["seconds"]), leaving - seated - 2)
        self.assertLess(int(rows["ada"]["seconds"]), time.time() - before + 2)


if __name__ == "__main__":
    unittest.main()
