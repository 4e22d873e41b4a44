"""Many sign-ins at once, beside a database that others hold, and what a host is sent of a change."""

import contextlib
import json
import sqlite3
import subprocess
import unittest
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

from control_rig import READER, SECRET, WithPostgresql, derive
from course_rig import CourseTest
from lti_platform import request
from rig import until

AS_A_HOST = READER | {"X-Holdfast-Command": derive(SECRET, "host reports")}


class Rush:
    def setUp(self):
        super().setUp()
        self.add_platform()
        self.serve_course()
        self.api("/courses", {"course": "7", "stream": "algebra"})
        self.ticket_of(self.launch())

    def test_each_launch_of_a_class_works_once_while_another_change_holds_the_database(self):
        students = [f"s{number}" for number in range(20)]
        logins = [self.platform.login(self.viewer_port[1], {"sub": each, "name": f"N {each}"}) for each in students]
        self.holdfast("revoke", "--student", students[0])
        with ThreadPoolExecutor(2 * len(logins)) as browsers, self.database_held():
            pairs = [[browsers.submit(request, port, "/lti/launch", *login) for port in self.viewer_port.values()]
                     for login in logins]
            until("an answer for each", lambda: all(one.done() or other.done() for one, other in pairs))
        statuses = [sorted(each.result().status for each in pair) for pair in pairs]
        self.assertEqual(statuses, [[403, 403]] + 19 * [[303, 403]])
        self.assertEqual({each["student"] for each in self.api("/students?find=N%20s")["students"]}, set(students[1:]))


class SqliteTest(Rush, CourseTest):
    @contextlib.contextmanager
    def database_held(self):
        with contextlib.closing(sqlite3.connect(self.database(), timeout=60)) as database:
            database.execute("BEGIN IMMEDIATE")
            yield

    def test_an_early_answer_that_a_crash_has_cut_off_is_given_again_to_its_relay_alone(self):
        form, cookie = self.platform.login(self.viewer_port[1], {})

        def pass_on(errand):
            calls = [["launch", errand, f"{cookie}\n{urlencode(form)}"]]
            return json.loads(self.call("/launches?step=batch", calls, AS_A_HOST)[1])[0]["status"]
        with self.database_held():
            self.assertEqual(pass_on("1"), 303)
            self.kill(self.controls[0])
        self.serve_control()
        self.ticket_of(self.launch())  # it then has the platform's keys
        self.assertEqual([pass_on("2"), pass_on("1")], [403, 303])


class PostgresqlTest(Rush, WithPostgresql, CourseTest):
    @contextlib.contextmanager
    def database_held(self):
        with subprocess.Popen(["psql", "-qAt", "-h", self.data, "-U", "holdfast", "postgres"], text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as psql:
            print(f"SELECT pg_advisory_lock({int.from_bytes(b'holdfast')});", file=psql.stdin, flush=True)
            psql.stdout.readline()
            yield


class ChangesTest(CourseTest):
    def news(self, query):
        said = json.dumps({"offer": {"id": "recorder-9"}}).encode()
        url = f"http://127.0.0.1:{self.apis[0]}/reports{query}"
        with urllib.request.urlopen(urllib.request.Request(url, said, AS_A_HOST)) as answer:
            return answer.status, answer.read()

    def test_a_host_that_names_its_bulletin_gets_only_the_changes(self):
        self.serve_course()
        self.api("/revocations", {"students": [*range(5000)]})
        until("the revocations", lambda: self.disk(1).stat().st_size > 100_000)
        signature = self.disk(1).read_text().partition("\n")[0]
        self.holdfast("revoke", "--student", "ada")
        status, changes = self.news(f"?changes_to={signature}")
        self.assertEqual(status, 226)
        self.assertLess(len(changes), 10_000)
        for query in ("", "?changes_to=", f"?changes_to={signature[::-1]}"):
            until("the relay to have the whole", lambda: self.news(query) == (200, self.disk(1).read_bytes()))
        self.assertNotIn("changes not read", self.relays[1].log.read_text())


if __name__ == "__main__":
    unittest.main()
