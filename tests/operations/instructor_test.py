"""What an instructor's link may do, through a relay, and all that it may not. browser.instructor has the page."""

import base64
import hmac
import json
import re
import time
import unittest
from datetime import datetime

import recording_test as base
from control_rig import SECRET, derive, in_seconds
from course_rig import CourseTest
from lti_platform import LTI, ROLES, encoded
from off_the_record_test import WithOneCourse
from rig import until

STEPS = ("ask", "download", "order")
LECTURE_ORDERS = ("extend", "record", "no-record", "forum/polls")
RECORDING_ORDERS = ("cut", "cut?anyway=1", "hide", "show")


def calls_about(lecture):
    """All that its own instructor may make."""
    return [*(("order", f"/lectures/{lecture}/{word}") for word in LECTURE_ORDERS),
            *(("order", f"/recordings/{lecture}/{word}") for word in RECORDING_ORDERS),
            ("ask", f"/lectures/{lecture}/forum"),
            *(("download", f"/lectures/{lecture}/{word}") for word in ("attendance", "forum/answers.csv"))]


def claims_of(ticket):
    return json.loads(base64.urlsafe_b64decode(ticket.split(".")[1] + "=="))


class AsInstructor:
    def key(self, stream, *more, code=0):
        return self.holdfast("ticket", "--bare", "--instructor", "--stream", stream, *more, code=code).strip()

    def post(self, step, text):
        """Gives control's status and text, or nothing if the relay has had no answer."""
        status, body, _ = base.fetch(f"http://{self.place(1)}/teach/{step}", data=text.encode())
        return status == 200 and (json.loads(body)["status"], json.loads(body)["body"])

    def teach(self, key, step, target, fields=None, name=""):
        """As the page does, it repeats what may yet be done."""
        def settled():
            answer = self.post(step, json.dumps({"key": key, "target": target, "body": json.dumps(fields or {}),
                                                 "name": name}))
            return answer and answer[0] < 500 and answer
        return until(f"an answer to {target}", settled)

    def course(self, key):
        status, text = self.teach(key, "ask", "/course")
        self.assertEqual(status, 200, text)
        return json.loads(text)


class GateTest(AsInstructor, CourseTest):
    def setUp(self):
        super().setUp()
        self.add_platform("attendance_days = 30")
        self.serve_course()
        self.holdfast("course", "link", "7", "--stream", "algebra")

    def booking(self, lecture):
        return {name: value for name, value in self.api(f"/lectures/{lecture}").items()
                if name in ("until", "record", "title")}

    def launch_instructor(self):
        page = self.launch({"sub": "mary", LTI + "roles": [ROLES + "membership#Instructor"]}).text
        return [re.search(f'{mark}#ticket=([^"]+)', page)[1] for mark in ("/teach", "/")]

    def test_an_instructor_can_touch_no_other_course_and_nothing_of_the_operators(self):
        other, _ = self.book("botany", 0, 3600, "--input", "test", "--title", "Ferns")
        before = [self.booking(each) for each in (self.lecture, other)]
        own, fields = f"/lectures/{self.lecture}", {"until": in_seconds(7200), "stream": "botany"}
        operators = ("/lectures", own, "/lectures?stream=algebra", "/tickets", "/timetable", "/hosts", "/rooms",
                     "/students?find=a", "/courses", "/revocations", "/reports", "/bulletin", "/stays", "/copies",
                     "/launches", "/instructors", "/status", f"/attendance?lecture={other}", "/course?stream=botany",
                     *(f"{own}/{word}" for word in ("keys", "end", "remove", "start", "forums", "record/x",
                                                    f"attendance?lecture={other}", f"forum/../../{other}/record",
                                                    f"forum/%2e%2e/%2e%2e/{other}/record")),
                     f"/recordings/{self.lecture}/hide/../../{other}/hide")
        for key in (self.key("algebra"), self.launch_instructor()[0]):
            self.assertEqual([each["lecture"] for each in self.course(key)["lectures"]], [self.lecture])
            for step, target in calls_about(other) + [(step, each) for each in operators for step in STEPS]:
                with self.subTest(step=step, target=target):
                    self.assertEqual(self.teach(key, step, target, fields)[0], 403)
            self.assertEqual(self.teach(key, "order", f"{own}/extend", fields)[0], 400)
            self.assertEqual(self.teach(key, "ask", f"{own}/record")[0], 403)
            self.assertNotEqual(self.door(key), "open")
        self.assertEqual([self.booking(each) for each in (self.lecture, other)], before)
        self.assertEqual(self.call("/instructors?step=ask", {"key": key, "target": "/course"})[0], 403,
                         "only a host may pass a call on")
        for text in ("", "[]", '{"key": 1}', "[" * 10_000):
            self.assertEqual(until("a refusal", lambda: self.post("ask", text))[0], 400)

    def test_no_link_but_an_instructors_opens_any_route(self):
        key, watching = self.launch_instructor()
        revoked_link, revoked_person = self.key("algebra"), self.key("algebra", "--for", "left")
        for each in (key, revoked_link, revoked_person):
            self.course(each)
        self.holdfast("revoke", "--link", f"{self.url}/teach#ticket={revoked_link}")
        self.holdfast("revoke", "--student", "left", "--stream", "algebra")

        def as_pass(claims):
            text = ".".join(encoded(json.dumps(part).encode()) for part in ({"alg": "HS256"}, claims | {"pass": True}))
            signer = derive(SECRET + self.keys["public_keys"][0], "platform passes").encode()  # every host has it
            return f"{text}.{encoded(hmac.digest(signer, text.encode(), 'sha256'))}"
        self.assertEqual(self.door(as_pass(claims_of(self.link))), "open")
        header, _, signature = self.link.split(".")
        links = {"none": "", "a lecture's": self.link, "a student's": self.tickets("ada")[0],
                 "a course's": self.holdfast("ticket", "--bare", "--stream", "algebra").strip(),
                 "signed in": self.ticket_of(self.launch()), "an instructor's, to watch with": watching,
                 "a pass": self.join(1, f"ticket={watching}")[1]["ticket"], "a host's": as_pass(claims_of(key)),
                 "spliced": f"{header}.{key.split('.')[1]}.{signature}",
                 "expired": self.api("/tickets", {"stream": "algebra", "role": "instructor",
                                                  "until": in_seconds(-120)})["ticket"],
                 "early": self.key("algebra", "--from", in_seconds(3600)),
                 "revoked": revoked_link, "of one who is revoked": revoked_person}
        before = self.booking(self.lecture)
        for name, link in links.items():
            for step, target in [("ask", "/course"), *calls_about(self.lecture)]:
                with self.subTest(name, target=target):
                    self.assertEqual(self.teach(link, step, target, {"until": in_seconds(7200)})[0], 401)
        self.assertEqual(self.booking(self.lecture), before)
        self.assertAlmostEqual(claims_of(key)["exp"], time.time() + 12 * 3600, delta=600)
        self.assertIn("whole stream", self.key("algebra", "--lecture", self.lecture, code=1))

    def test_an_extension_is_done_only_once_it_is_stored_and_takes_no_time_of_another_lecture(self):
        following, _ = self.book("algebra", 7200, 9000, "--title", "<b>Rings</b>")
        key, target, end = self.key("algebra"), f"/lectures/{self.lecture}/extend", in_seconds(5400)
        for until_s, words in ((60, "ends later already"), (8000, following), (90_000, "24 hours")):
            status, text = self.teach(key, "order", target, {"until": in_seconds(until_s)})
            self.assertEqual(status, 409, text)
            self.assertIn(words, text)
        self.kill(self.controls[0])
        call = {"key": key, "target": target, "body": json.dumps({"until": end})}
        self.assertFalse(self.post("order", json.dumps(call)))
        self.controls = [self.serve_control()]
        self.assertEqual(self.teach(key, "order", target, {"until": end}, "1"), (200, "{}"))
        self.kill(self.controls[0])
        self.serve_control()
        first, second = self.course(key)["lectures"]
        self.assertEqual(datetime.fromisoformat(first["until"]), datetime.fromisoformat(end))
        self.assertEqual((first["presenter_page"], second["title"]), ("", "<b>Rings</b>"))
        self.assertIn(f"/present#{following}.", second["presenter_page"])
        self.assertNotIn(self.api(f"/lectures/{following}/keys", "")["presenter_key"], second["presenter_page"])
        self.assertEqual(self.teach(key, "ask", f"/lectures/{self.lecture}/attendance"),
                         self.call(f"/attendance?lecture={self.lecture}"))

        # One that had begun may have left a recording.
        for lecture in (following, self.lecture):
            self.holdfast("lecture", "remove", lecture)
        self.assertEqual([each["lecture"] for each in self.course(key)["lectures"]], [self.lecture])


class RecordingTest(AsInstructor, WithOneCourse):
    def test_only_its_own_instructor_can_play_a_hidden_recording(self):
        self.serve_recorder(1)
        self.until_hosts(8)
        lecture = self.record(True)
        self.book("botany", 7200, 9000)
        key, student = self.key("law", "--for", "mary"), self.holdfast("ticket", "--bare", "--stream", "law").strip()
        played = until("a copy", lambda: [each for each in self.recordings(1, student) if each["seconds"] > 0])[0]

        def status_at(url):
            return base.fetch(f"{self.site(1)}{url}index.m3u8")[0]
        self.assertEqual(self.teach(key, "order", f"/recordings/{lecture}/hide")[0], 200)
        self.assertEqual((self.recordings(1, student), status_at(played["url"])), ([], 404))
        self.assertEqual(self.recordings(1, self.key("botany")), [])
        [own] = self.recordings(1, key)
        self.assertEqual((own["hidden"], status_at(own["url"])), (True, 200))
        self.assertNotIn(key, own["url"])
        self.assertEqual(self.teach(own["url"].split("/")[3], "ask", "/course")[0], 401)
        self.assertEqual(self.teach(key, "order", f"/recordings/{lecture}/show")[0], 200)
        self.assertEqual(status_at(played["url"]), 200)

        # A late copy of an order does not undo the one after it.
        for word, name in (("no-record", "1"), ("record", "2"), ("no-record", "3"), ("record", "2")):
            self.assertEqual(self.teach(key, "order", f"/lectures/{lecture}/{word}", name=name), (200, "{}"))
        [listed] = self.course(key)["lectures"]
        self.assertEqual((listed["record"], listed["lit"]), (False, False))
        self.holdfast("revoke", "--student", "mary")
        self.assertEqual((self.recordings(1, key), status_at(own["url"])), ("revoked", 403))


if __name__ == "__main__":
    unittest.main()
