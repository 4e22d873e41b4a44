"""Questions and polls, from students' connections to the catalogue and back."""

import contextlib
import csv
import io
import json
import os
import shutil
import signal
import socket
import unittest
import uuid
from pathlib import Path

from control_rig import READER, SECRET, WRITER, WithPostgresql, derive
from course_rig import CourseTest
from person import Person
from protocol_test import Client, layout, read_number, write
from rig import HOLDFAST, PATIENCE_S, get, until, write_small_scenario

POST, RECEIPT, SHEET, REQUEST, TEXTS = range(160, 165)
STORED, CLOSED, TOO_LONG, BAD_TEXT, TOO_FAST, _, _, REVOKED, UNKNOWN = range(1, 10)
AS_A_HOST = READER | {"X-Holdfast-Command": derive(SECRET, "host reports")}


def hex_id(data):
    return f"{int.from_bytes(data, 'little'):016x}"


class Student:
    def __init__(self, person: Person, browser=0):
        self.person, self.browser = person, browser

    def heard(self, kind):
        return [each[1:] for each in self.person.client.other_messages if each[0] == kind]

    def send(self, topic, choice=0, text=""):
        fields = {"browser": self.browser, "topic": int(topic, 16), "choice": choice, "text": text}
        self.person.client.send_bytes(bytes([POST]) + write(layout("ForumPost"), fields))

    def receipt(self, topic, is_question=False):
        return next((tuple(each[9:11]) for each in self.heard(RECEIPT)
                     if hex_id(each[:8]) == topic and each[8] == is_question), None)

    def post(self, topic, choice=0, text=""):
        """Gives the outcome, and the choice that is stored."""
        return until("a receipt", lambda: self.receipt(topic, text != "") or self.send(topic, choice, text))

    def sheet(self):
        for message in self.heard(SHEET)[-1:]:
            stream = io.BytesIO(message)
            _, poll, _, is_open = read_number(stream), hex_id(stream.read(8)), read_number(stream), stream.read(1)[0]
            return {"poll": poll, "is_open": is_open,
                    "counts": [read_number(stream) for _ in range(read_number(stream))],
                    "votes": {hex_id(stream.read(8)): read_number(stream) for _ in range(read_number(stream))}}
        return {}

    def until_shown(self, **wanted):
        until(f"a sheet with {wanted}", lambda: all(self.sheet().get(name) == wanted[name] for name in wanted))

    def ask_for_text(self, topic):
        self.person.client.send_bytes(bytes([REQUEST, 1]) + int(topic, 16).to_bytes(8, "little") + b"\0")


class ForumRig(CourseTest):
    def setUp(self):
        super().setUp()
        self.add_platform("attendance_days = 30\n")
        self.serve_course(with_picture=True)
        self.forum = f"/lectures/{self.lecture}/forum"
        self.viewers = iter(range(1, 100))

    def once_it_is_back(self, path=""):
        """A control service that has just started gives no forum until it has looked for copies."""
        return until("the forum", lambda: (answer := self.call(self.forum + path))[0] == 200 and answer)[1]

    def student(self, relay, ticket, browser=0):
        person = self.person(relay, ticket, next(self.viewers))
        until("a seat", lambda: person.client.sequence)
        return Student(person, browser)

    def open_poll(self, text="Which?", choices=("a", "b", "c")):
        return self.api(f"{self.forum}/polls", {"text": text, "choices": choices, "open": True})["poll"]

    def table(self, name):
        status, text = self.call(f"{self.forum}/{name}.csv")
        self.assertEqual(status, 200, text)
        return list(csv.DictReader(io.StringIO(text.removeprefix("\ufeff"))))

    def metric(self, relay, name):
        lines = get(self.admin_port[relay], "/metrics", READER)[1].splitlines()
        return next((float(line.split()[-1]) for line in lines if line.startswith(f"holdfast_relay_{name}")), 0)


class ForumTest(ForumRig):
    def test_a_class_asks_upvotes_and_answers(self):
        self.holdfast("course", "link", "7", "--stream", "algebra")
        ticket = self.ticket_of(self.launch({"sub": "ada", "name": "=Ada"}))
        until("her name", lambda: self.api("/students?find=ada")["students"])
        ada, phone = self.student(1, ticket), self.student(2, ticket)
        guest, guests_tab = self.student(2, self.link, 5), self.student(1, self.link, 5)
        question, text = "00000000000000a1", '=1+1, "<b>" \'; DROP TABLE stays -- \U0001f600'
        self.assertEqual(ada.post(question, text=text)[0], STORED)
        self.assertEqual(ada.post("00000000000000a2", text="x" * 281)[0], TOO_LONG)
        self.assertEqual(guests_tab.post("00000000000000a3")[0], UNKNOWN)
        [listed] = self.api(self.forum)["questions"]
        self.assertEqual([listed[name] for name in ("text", "state", "name")], [text, "waiting", "=Ada"])
        self.assertEqual(guest.heard(SHEET) + phone.heard(SHEET), [], "nothing is approved yet")

        self.api(f"{self.forum}/questions/{question}/approve", {})
        guest.until_shown(votes={question: 0})
        self.assertIn(text.encode(), until("its text", lambda: guest.heard(TEXTS) or guest.ask_for_text(question))[0])
        poll = self.open_poll(choices=["+a", "b"])
        for student, choice, first in ((ada, 1, 1), (phone, 0, 1), (guest, 0, 0), (guests_tab, 1, 0)):
            student.until_shown(poll=poll, is_open=1, counts=[])
            self.assertEqual(student.post(poll, choice), (STORED, first))
            self.assertEqual(student.post(question), (STORED, 0))
        overview = self.api(self.forum)
        self.assertEqual([overview["polls"][0][name] for name in ("counts", "shared_link_answers")], [[1, 1], 1])
        self.assertEqual(self.call(f"{self.forum}?since={overview['revision']}")[0], 204)
        self.api(f"{self.forum}/polls/{poll}/share", {})
        phone.until_shown(is_open=0, counts=[1, 1], votes={question: 2})

        self.assertEqual([(row["question"], row["name"], row["votes"]) for row in self.table("questions")],
                         [("'" + text, "'=Ada", "2")])
        self.assertEqual([(row["answer"], row["link"], row["student"]) for row in self.table("answers")],
                         [("'+a", "shared", ""), ("b", "personal", "ada")])
        self.assertEqual([(row["answer"], row["count"]) for row in self.table("polls")], [("'+a", "1"), ("b", "1")])
        self.api(f"{self.forum}/polls/{poll}/remove", {})
        self.assertEqual(self.table("answers") + self.table("polls"), [])

    def test_an_answer_waits_while_control_is_down_and_counts_though_the_poll_then_closes(self):
        [ticket] = self.tickets("ada")
        ada, poll = self.student(1, ticket), self.open_poll()
        ada.until_shown(poll=poll)
        self.kill(self.controls[0])
        ada.send(poll, 2)
        until("a wait", lambda: self.metric(1, "posts_wait_seconds") > 1)
        self.assertIsNone(ada.receipt(poll))
        self.relays[1].send_signal(signal.SIGSTOP)
        self.controls[0] = self.serve_control()
        until("the close", lambda: self.call(f"{self.forum}/polls/{poll}/close", {})[0] == 200)
        self.relays[1].send_signal(signal.SIGCONT)
        until("its answer", lambda: json.loads(self.once_it_is_back())["polls"][0]["counts"] == [0, 0, 1])


class PostgresqlForumTest(WithPostgresql, ForumTest):
    def test_an_answer_keeps_its_name_if_control_starts_before_its_database(self):
        [ticket] = self.tickets("ada")
        ada, poll = self.student(1, ticket), self.open_poll()
        ada.until_shown(poll=poll)
        self.kill(self.controls[0])
        self.crash_database()
        self.controls[0] = self.serve_control()
        ada.send(poll, 2)
        until("a wait", lambda: self.metric(1, "posts_wait_seconds") > 1)
        self.start_database()
        self.assertEqual(ada.post(poll, 2), (STORED, 2))
        self.once_it_is_back()
        self.assertEqual([(row["answer"], row["student"]) for row in self.table("answers")], [("c", "ada")])


class ForumLimitsTest(ForumRig):
    def test_another_class_is_shown_nothing_and_counts_for_nothing(self):
        law, link = self.book("law", 0, 3600, "--input", "test", "--class-size", 5)
        self.until_door(link, "open")
        stranger = Student(Person(self, self.viewer_port[1], link, 50, "law"))
        until("a seat", lambda: stranger.person.client.sequence)
        ada, poll = self.student(1, self.link), self.open_poll()
        ada.until_shown(poll=poll)
        stranger.ask_for_text(poll)
        self.assertEqual(stranger.post(poll)[0], UNKNOWN)
        until("another round", lambda: len(ada.heard(SHEET)) > 2)
        self.assertEqual(stranger.heard(SHEET) + stranger.heard(TEXTS), [])
        self.assertEqual(self.call(f"/lectures/{law}/forum/polls/{poll}/close", {})[0], 404)
        self.assertEqual(self.api(self.forum)["polls"][0]["answers"], 0)

    def test_what_a_student_posts_is_dropped_if_they_are_revoked_before_it_is_stored(self):
        ticket, other = self.tickets("ada", "bob")
        ada, bob, poll = self.student(1, ticket), self.student(1, other), self.open_poll()
        ada.until_shown(poll=poll)
        self.kill(self.controls[0])
        ada.send(poll, 1)
        bob.send(poll, 2)
        until("a wait", lambda: self.metric(1, "posts_wait_seconds") > 1)
        self.relays[1].send_signal(signal.SIGSTOP)
        self.controls[0] = self.serve_control()
        until("the revocation", lambda: self.call("/revocations", {"students": ["ada"]})[0] == 200)
        self.until_door(ticket, "revoked", 2)
        self.relays[1].send_signal(signal.SIGCONT)
        until("control's word on both", lambda: self.metric(1, "posts_refused_total") == 1)
        self.assertEqual(json.loads(self.once_it_is_back())["polls"][0]["counts"], [0, 0, 1])

    def test_bad_orders_are_refused_and_change_nothing(self):
        good = {"text": "Which?", "choices": ["a", "b"]}
        for change in ({"text": ""}, {"text": "x" * 281}, {"text": "a\0"}, {"choices": ["a"]}, {"choices": "ab"},
                       {"choices": ["a"] * 11}, {"choices": ["a", "b\nc"]}, {"choices": [1, 2]}, {"open": "yes"}):
            self.assertEqual(self.call(f"{self.forum}/polls", good | change)[0], 400, change)
        self.assertEqual([self.call(self.forum + path, headers=READER)[0] for path in ("", "/answers.csv")], [403, 403])
        self.assertEqual(self.call("/posts", {"revisions": [], "posts": [[1]]}, AS_A_HOST)[0], 400)
        self.assertEqual(self.call("/posts", {"revisions": [], "posts": []}, READER)[0], 403)
        later = self.book("law", 7200, 9000)[0]
        self.assertEqual(self.call(f"/lectures/{later}/forum/polls", good | {"open": True})[0], 409)
        for _ in range(2):
            draft = self.call(f"/lectures/{later}/forum/polls", good, WRITER | {"Idempotency-Key": "1"})[1]
        self.assertEqual(self.api(f"/lectures/{later}/forum")["polls"], [json.loads(draft)])
        self.assertEqual(self.api(self.forum)["polls"], [])


class SecondThreadTest(ForumRig):
    """At such a cap a thread has 16 seats, and so many waiting tabs make the next one wake."""

    def serve_relay(self, number, *arguments):
        return super().serve_relay(number, "--threads", 2, "--egress-mbps", 1_000_000, *arguments)

    def book(self, *arguments):
        return super().book(*arguments, "--max-mbps", 1000)

    def test_a_student_on_a_relays_second_thread_is_shown_a_poll_and_answers(self):
        until("the cap", lambda: self.metric(1, "cpu_seats") == 32)
        for tab in range(100, 116):
            idle = self.enterContext(socket.create_connection(("127.0.0.1", self.viewer_port[1]), PATIENCE_S))
            self.enterContext(Client(idle, f"{self.link}&tab={tab:016x}").incoming)
        ada, poll = self.student(1, self.link), self.open_poll()
        until("a second thread", lambda: self.metric(1, "threads_in_use") == 2)
        ada.until_shown(poll=poll)
        self.assertIn(b"Which?", until("its text", lambda: ada.heard(TEXTS) or ada.ask_for_text(poll))[0])
        self.assertEqual(ada.post(poll, 1), (STORED, 1))


@unittest.skipUnless(os.geteuid() == 0, "it needs root to name hosts")
class CopyRig(ForumRig):
    def database(self):
        (self.folder / "control").mkdir(exist_ok=True)
        return str(self.folder / "control/catalogue.sqlite")

    def replace_control(self, backup=None):
        self.kill(self.controls[0])
        shutil.rmtree(self.folder / "control")
        database = self.database()
        if backup:
            shutil.copy(backup, database)
        self.controls[0] = self.serve_control()

    def questions(self):
        return [each["text"] for each in json.loads(self.once_it_is_back())["questions"]]


class ForumCopyTest(CopyRig):
    def as_packaged(self, command):
        """Each relay is on a machine of its own."""
        words = super().as_packaged(command)
        if command[:2] != (HOLDFAST, "relay"):
            return words
        return ["unshare", "--uts", "sh", "-c", f'hostname relay{command[5]} && exec "$@"', "sh", *words]

    def test_a_swarms_confirmed_answers_outlast_a_relay_and_controls_disk(self):
        names = [f"s{number}" for number in range(5)]
        (self.folder / "tickets").write_text("\n".join(self.tickets(*names)))
        log = self.folder / "answers"
        self.start(HOLDFAST, "swarm", write_small_scenario(self.folder, 900), "--ticket", self.link, "--relay",
                   f"{self.place(1)},{self.place(2)}", "--student-tickets", self.folder / "tickets",
                   "--answers", log, "--answer-within", 2)

        def stored():
            with contextlib.suppress(OSError, json.JSONDecodeError):
                events = map(json.loads, log.read_text().splitlines())
                return {names[each["viewer"]]: str(each["choice"] + 1) for each in events if each["event"] == "stored"}
            return {}
        self.open_poll()
        until("a first receipt", stored)
        self.kill(self.relays[1])
        self.kill(self.controls[0])
        self.relays[1] = self.serve_relay(1)
        self.replace_control()
        confirmed = until("all receipts", lambda: len(found := stored()) == len(names) and found)

        rows = csv.DictReader(io.StringIO(self.once_it_is_back("/answers.csv")))
        self.assertEqual({row["student"]: row["choice"] for row in rows}, confirmed)
        self.assertEqual(json.loads(self.once_it_is_back())["polls"][0]["answers"], len(names))

    def test_the_forum_is_not_given_short_while_a_keeper_that_has_more_is_paused(self):
        def sql(database, statement):
            self.run_to_end("sqlite3", "-cmd", ".timeout 9000", database, statement)

        def has_students_log(relay):
            kept = self.disk(relay).with_suffix(".catalogue")
            with contextlib.suppress(OSError):
                return all(each.stat().st_size == (kept / each.name).stat().st_size
                           for each in Path(f"{self.database()}-copy").glob("students-*.log"))
        backup = self.folder / "old"
        sql(self.database(), f"VACUUM INTO '{backup}'")
        # This holds the keepers between the timetable and the students' rows.
        sql(backup, "CREATE TRIGGER fails BEFORE INSERT ON forum_topics BEGIN SELECT RAISE(FAIL, 'busy'); END")
        self.assertEqual(self.student(1, self.link).post("00000000000000a1", text="Why?")[0], STORED)
        self.book("lab", 7200, 9000)
        until("the question at both keepers", lambda: all(map(has_students_log, self.relays)))
        self.replace_control(backup)
        until("the timetable", lambda: '"lab"' in self.call("/lectures")[1])
        for relay in self.relays.values():
            relay.send_signal(signal.SIGSTOP)
        until("their loss", lambda: [each["state"] for each in self.api("/hosts")["hosts"]].count("lost") >= 2)
        self.assertEqual([self.call(self.forum + path)[0] for path in ("", "/questions.csv")], [503, 503])
        sql(self.database(), "DROP TRIGGER fails")
        for relay in self.relays.values():
            relay.send_signal(signal.SIGCONT)
        self.assertEqual(self.questions(), ["Why?"])


class NamesakeTest(CopyRig):
    def as_packaged(self, command):
        """Each relay is on a clone of control's machine, which has its name and was booted apart."""
        words = super().as_packaged(command)
        if command[:2] != (HOLDFAST, "relay"):
            return words
        boot = self.folder / f"boot{command[5]}"
        boot.write_text(f"{uuid.uuid4()}\n")
        return ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"',
                boot, *words]

    def test_a_question_is_confirmed_only_once_another_machine_has_it(self):
        state, question = self.disk(1).parent, "00000000000000a1"
        ada = self.student(1, self.link)
        folders = until("a relay's copy", lambda: list(state.glob("relay-*.catalogue")))
        for folder in {state / f"relay-{each}.catalogue" for each in self.relays} | set(folders):
            folder.mkdir(exist_ok=True)
            folder.chmod(0)
        until("a receipt or a fault", lambda: ada.send(question, text="Why?") or ada.receipt(question, True)
              or "No other machine takes a copy" in self.call("/status")[1] and self.questions())
        self.assertIsNone(ada.receipt(question, True))
        for folder in state.glob("relay-*.catalogue"):
            folder.chmod(0o750)
        self.assertEqual(ada.post(question, text="Why?")[0], STORED)
        self.kill(self.agent)
        shutil.rmtree(state / "agent-1.catalogue", ignore_errors=True)
        self.replace_control()
        until("the question", lambda: self.questions() == ["Why?"])

    def test_a_clone_with_the_same_boot_is_told_by_its_address(self):
        boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        for number, address in ((8, "127.0.0.1"), (9, "192.0.2.9")):
            offer = {"id": f"relay-{number}", "address": "127.0.0.1:1", "machine": socket.gethostname()}
            headers = AS_A_HOST | {"X-Holdfast-Boot": boot, "X-Holdfast-From": f"{address}:1"}
            text = until("its place in the bulletin", lambda: f'"relay-{number}"' in (
                answer := self.call("/reports", {"offer": offer}, headers)[1]) and answer)
            listed = json.loads(text.partition("\n")[2])["hosts"][offer["id"]]["offer"]
            self.assertEqual(listed["machine"] == offer["machine"], address == "127.0.0.1")


if __name__ == "__main__":
    unittest.main()
