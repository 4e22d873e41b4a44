"""A timetable that follows an iCalendar file or feed."""

import http.server
import threading
import unittest
from datetime import datetime, timedelta, timezone

from control_rig import ControlTest, WithPostgresql
from rig import until

FIRST = datetime.now(timezone.utc).replace(hour=9, minute=0, second=0, microsecond=0) + timedelta(days=3)


def at(day, hours=0):
    return f"{FIRST + timedelta(days=day, hours=hours):%Y%m%dT%H%M%SZ}"


def event(uid, summary, start, *more):
    return "\r\n".join(["BEGIN:VEVENT", f"UID:{uid}", f"SUMMARY:{summary}", f"DTSTART:{start}", "DURATION:PT1H", *more,
                        "END:VEVENT\r\n"])


def physics(*more):
    return event("p", "PHYS 101: Forces", at(0), "RRULE:FREQ=DAILY;COUNT=4", "LOCATION:Hall A", *more)


def calendar(*events):
    return f"BEGIN:VCALENDAR\r\nVERSION:2.0\r\n{''.join(events)}END:VCALENDAR\r\n"


LAW = event("l", "Law of torts", at(0, 2))


class CalendarTest(ControlTest):
    def setUp(self):
        super().setUp()
        self.control = self.serve_control()
        self.serve_relay(1)
        self.offer_encoders(4)
        self.until_hosts(2)

    def read(self, *events, flags=(), code=0):
        (file := self.folder / "term.ics").write_text(calendar(*events))
        return self.holdfast("lecture", "add", "--calendar", file, *flags, code=code)

    def booked(self, course="PHYS%20101"):
        """By their hours after the first."""
        return {(datetime.fromisoformat(each["from"]) - FIRST) // timedelta(hours=1): each
                for each in self.api(f"/lectures?stream={course}")["lectures"]}

    def test_a_file_moves_and_cancels_its_own_lectures_and_undoes_no_order(self):
        self.assertIn("5 booked", self.read(physics(), LAW, flags=("--class-size", 9, "--record")))
        first = self.booked()
        self.assertEqual({hour: (each["title"], each["room"], each["class_size"], each["record"])
                          for hour, each in first.items()},
                         {hour: ("PHYS 101: Forces", "Hall A", 9, True) for hour in (0, 24, 48, 72)})
        self.assertIn("0 booked, 4 unchanged, 0 removed", self.read(physics()))
        self.assertEqual((self.booked(), list(self.booked("Law%20of%20torts"))), (first, [2]))

        self.holdfast("lecture", "no-record", "PHYS 101")
        self.holdfast("lecture", "remove", first[72]["lecture"])
        moved = event("p", "A guest", at(2, 0.5), f"RECURRENCE-ID:{at(2)}", "LOCATION:Hall A")
        said = self.read(physics(f"EXDATE:{at(0)},{at(1)}"), moved, flags=["--record"])
        self.assertRegex(said, "stays removed(.|\n)*stays as ordered(.|\n)*1 booked, 1 unchanged, 2 removed")
        self.assertEqual({hour: (each["title"], each.get("record", False)) for hour, each in self.booked().items()},
                         {0: ("PHYS 101: Forces", False), 48: ("A guest", True)})

        self.assertIn("record stays as ordered", self.read(physics(), flags=["--record"]))
        self.assertEqual([each["from"] for each in self.booked().values()], [first[h]["from"] for h in (0, 24, 48)])
        self.read(event("p", "PHYS 101", at(1), f"RECURRENCE-ID:{at(1)}", "STATUS:CANCELLED"))
        self.assertEqual(list(self.booked()), [0, 48])
        self.read(event("p", "Another course with that UID", at(5)))
        self.assertEqual(list(self.booked()), [0, 48])

    def test_a_lecture_leaves_its_room_even_if_it_gets_no_other(self):
        def rooms(*places, code=0):
            self.read(*(event(n, f"Law {n}", at(0), f"LOCATION:{each}") for n, each in enumerate(places)), code=code)
            return [self.booked(f"Law-{n}")[0].get("room", "") for n in range(2)]
        self.assertEqual(rooms("A", "B"), ["A", "B"])
        self.assertEqual(rooms("B", "A"), ["B", "A"])
        self.assertEqual(rooms("A", "A", code=1), ["", "A"])

    def test_lectures_that_have_opened_swap_rooms_and_keep_their_orders(self):
        start = f"{datetime.now(timezone.utc) + timedelta(minutes=10):%Y%m%dT%H%M%SZ}"

        def rooms(*places):
            self.read(*(event(n, f"Law {n}", start, f"LOCATION:{each}") for n, each in enumerate(places)),
                      flags=["--record"])
            return [(each["room"], each.get("record", False)) for n in range(2)
                    for each in self.booked(f"Law-{n}").values()]
        rooms("A", "B")
        for n in range(2):
            self.until_door(self.holdfast("ticket", "--bare", "--stream", f"Law {n}").strip(), "open")
        # The rig's agent runs no encoder that could confirm it.
        self.assertIn("that is stored", self.holdfast("lecture", "no-record", "Law 0", code=1))
        self.assertEqual(rooms("B", "A"), [("B", False), ("A", True)])

    def test_a_file_of_rows_swaps_rooms_too(self):
        span = f"{FIRST.isoformat()},{(FIRST + timedelta(hours=1)).isoformat()}"
        for art, law in ("AB", "BA"):
            (file := self.folder / "term.csv").write_text(f"course,from,until,room\nart,{span},{art}\nlaw,{span},{law}")
            self.holdfast("lecture", "add", "--csv", file)
        self.assertEqual([self.booked(each)[0]["room"] for each in ("art", "law")], ["B", "A"])

    def test_a_moved_lecture_takes_its_orders_along_and_a_cancelled_one_leaves_its_room(self):
        def read(hours, *more):
            self.read(event("p", "PHYS 101", at(0, hours), "RRULE:FREQ=DAILY;COUNT=3", "LOCATION:A", *more),
                      flags=["--record"])
            return {hour: (each.get("room"), each.get("record", False)) for hour, each in self.booked().items()}
        read(0)
        self.holdfast("lecture", "no-record", self.booked()[24]["lecture"])
        for _ in range(2):
            self.assertEqual(read(20), {20: ("A", True), 44: ("A", False), 68: ("A", True)})
        self.assertEqual(read(20, f"EXDATE:{at(1, 20)}"), {20: ("A", True), 44: (None, False), 68: ("A", True)})

    def test_an_order_outlasts_a_move_back_a_clash_and_a_new_topic(self):
        self.read(event("x", "Art", at(0, 9), "LOCATION:A"), event("m", "Medicine", at(0), "LOCATION:A"))
        self.holdfast("lecture", "no-record", "Medicine")
        for summary, hours, code in ("Medicine", 3, 0), ("Medicine", 0, 0), ("Medicine", 9, 1), ("Medicine A", 5, 0):
            self.read(event("m", summary, at(0, hours), "LOCATION:A"), flags=["--record"], code=code)
        self.assertEqual([(each["stream"], each.get("record", False)) for each in self.api("/lectures")["lectures"]],
                         [("Medicine-A", False), ("Art", False)])

    def test_a_lecture_that_is_on_can_be_cancelled(self):
        start = f"{datetime.now(timezone.utc) - timedelta(minutes=2):%Y%m%dT%H%M%SZ}"
        self.read(event("l", "Law", start, "LOCATION:A"))
        self.assertIn("0 removed", self.read(event("l", "Law", start, "LOCATION:A")))
        self.assertIn("0 removed", self.read(event("l", "Law of torts", start, "LOCATION:A"), code=1))
        self.assertIn("1 removed", self.read(event("l", "Law", start, "LOCATION:A", "STATUS:CANCELLED")))

    def test_one_date_can_be_given_to_another_course(self):
        self.read(physics())
        self.read(physics(), event("p", "Guest", at(1), f"RECURRENCE-ID:{at(1)}", "X-HOLDFAST-STREAM:law"))
        self.assertEqual((list(self.booked()), list(self.booked("law"))), ([0, 48, 72], [24]))

    def serve_feed(self, answer):
        class Feed(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                said = dict(answer)
                self.send_response_only(302 if self.path == "/secret" else said["status"])
                self.send_header("Location", "/moved")
                self.end_headers()
                self.wfile.write(said["text"].encode())
        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Feed))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}/secret"

    def test_control_follows_a_feed_by_itself_and_shows_what_fails(self):
        def says(words):
            return words in self.call("/status")[1]
        url = self.serve_feed(answer := {"status": 200, "text": calendar(physics(), LAW)})
        self.kill(self.control)
        settings = self.config.read_text()
        self.config.write_text(f'{settings}calendars = ["{url}#recorded=yes"]\n')
        self.assertRegex(self.holdfast("control", code=2), "control.calendars: after # it takes only")
        self.config.write_text(f'{settings}calendars = ["{url}#record=yes&class_size=9"]\ncalendar_period_s = 1\n')
        log = self.serve_control().log
        first = until("its lectures", self.booked)
        self.assertEqual([(each["class_size"], each["record"]) for each in first.values()], [(9, True)] * 4)
        for status, text, words in ((500, calendar(LAW), "status 500"), (200, calendar(LAW)[:-15], "cut short"),
                                    (200, calendar(LAW, physics("EXDATE:Easter")), "EXDATE: cannot be read")):
            answer.update(status=status, text=text)
            until(words, lambda: says(words))
            self.assertTrue(says("Calendar 1 is not booked whole") and not says("secret"))
            self.assertEqual(self.booked(), first)
        answer.update(text=calendar(LAW))
        until("its change", lambda: not self.booked() and not says("Calendar 1"))
        self.assertNotIn("/secret", log.read_text())

    def test_a_feed_removes_what_it_no_longer_has_unless_it_fails(self):
        url = self.serve_feed(answer := {})

        def follow(text, status=200, code=0):
            answer.update(text=text, status=status)
            said = self.holdfast("lecture", "add", "--calendar", url, code=code)
            self.assertNotIn("secret", said)
            return said
        self.read(event("b", "Botany", at(0)))
        follow(calendar(physics(), LAW))
        before = self.api("/lectures")
        for text, status, code, words in (
                (calendar(LAW), 500, 1, "status 500"), ("", 200, 1, "is empty"), (calendar(), 200, 1, "no events"),
                ("<html>", 200, 1, "no iCalendar"), (calendar(LAW)[:-15], 200, 1, "cut short"),
                (calendar(event("o", "Old", at(-9))), 200, 0, "0 removed"),
                (calendar(LAW, physics("EXDATE:Easter")), 200, 1, "EXDATE: cannot be read")):
            with self.subTest(words):
                self.assertIn(words, follow(text, status, code))
                self.assertEqual(self.api("/lectures"), before)
        self.assertIn("4 removed", follow(calendar(LAW)))
        self.assertEqual([each["stream"] for each in self.api("/lectures")["lectures"]], ["Botany", "Law-of-torts"])

    def test_a_course_has_its_name_in_every_command(self):
        said = self.read(event("e", "Économie", at(0), "RRULE:FREQ=YEARLY"), event("x", "Law", at(0, 1)),
                         event("y", "Law", at(0, 1), "LOCATION:B"), code=1)
        self.assertRegex(said, "Repeats are booked until(.|\n)*line 16: .* the event of line 10 has the same course")
        stream = self.booked("%C3%89conomie")[0]["stream"]
        self.assertIn(stream, self.holdfast("lecture", "list", "--stream", "Économie"))
        self.assertIn(stream, self.holdfast("course", "link", "7", "--stream", "Économie"))
        self.book("PHYS 101")
        ticket = self.holdfast("ticket", "--bare", "--stream", "PHYS 101", "--for", "ada").strip()
        self.until_door(ticket, "open")
        self.holdfast("lecture", "keys", "PHYS 101")
        self.holdfast("revoke", "--student", "ada", "--stream", "PHYS 101")
        self.until_door(ticket, "revoked")


class PostgresqlTest(WithPostgresql, CalendarTest):
    pass


if __name__ == "__main__":
    unittest.main()
