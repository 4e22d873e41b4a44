"""Every kind of ticket and pass at every door of a campus, before, during and after a lecture."""

import unittest

from control_rig import in_seconds
from course_rig import CourseTest
from doors_rig import PICTURE, AtTheDoors, Doors, let_seconds_pass, platform_token
from rig import free_port, until


class OnACampus(AtTheDoors, CourseTest):
    def ticket(self, *arguments, **options):
        return self.holdfast("ticket", "--bare", "--stream", "physics", *arguments, **options).split()[0]

    def begin(self, line, start=0):
        lecture, link = self.book("physics", start, 3600, "--record", "--input", f"lavfi:{PICTURE}", "--class-size", 30)
        self.until_recorded(lecture)
        token = self.api(f"/lectures/{lecture}/keys", "")["caption_token"]
        until("a caption", lambda: self.post(token, line) == 202)
        return lecture, link, token

    def test_a_course_gets_its_own_lectures_alone(self):
        self.serve_course(with_picture=True)
        self.holdfast("lecture", "end", self.lecture)
        self.doors = Doors("physics", self.viewer_port[1], free_port())
        self.serve("recorder", "--config", self.hosts_config, "--id", 1, "--address", f"127.0.0.1:{free_port()}",
                   "--listen", f"127.0.0.1:{self.doors.recorder}")
        self.until_hosts(4)
        self.holdfast("revoke", "--student", "eve")
        self.kinds = {"tomorrow": self.book("physics", 86_400, 90_000)[1], "none": "",
                      "elsewhere": self.tickets("ada")[0], "revoked": self.ticket("--for", "eve"),
                      "course": self.ticket("--valid", "120d"), "personal": self.ticket("--for", "ada"),
                      "expired": self.ticket("--from", in_seconds(-7200), "--valid", "1h", code=1),
                      "platform": platform_token("physics", sub="grace")}
        let_seconds_pass(1)
        early = self.doors.join(self.kinds["platform"]).get("ticket")
        never = {"none": ("missing", []), "elsewhere": ("not_yet_valid", []), "revoked": ("revoked", []),
                 "tomorrow": ("not_yet_valid", []), "expired": ("expired", [])}
        of_all = ["course", "personal", "platform"]
        self.check("before", never | dict.fromkeys(of_all, ("not_yet_valid", [])))

        one, self.kinds["one"], token = self.begin(b"First class", start=-600)
        self.add_passes("one", *of_all)
        with self.subTest("a pass to wait with"):
            self.assertEqual((self.doors.live(early), self.doors.recordings(early)), (one, {}))
            self.kinds["pass of early"] = self.doors.join(early)["ticket"]
        of_one = [kind for kind in self.kinds if kind.startswith(("one", "pass"))]
        self.check("during", never | dict.fromkeys(of_all + of_one, (one, [one])), b"First class")

        self.holdfast("lecture", "end", one)
        self.until_door(self.kinds["one"], "ended")
        self.assertEqual(self.post(token, b"In private"), 401)
        ended = never | dict.fromkeys(of_one, ("ended", [one]))
        self.check("between", ended | dict.fromkeys(of_all, ("not_yet_valid", [one])))

        second_early = self.doors.join(self.kinds["platform"])["ticket"]
        two, self.kinds["two"], _ = self.begin(b"Second class")
        self.assertEqual(self.post(token, b"In private"), 401)
        self.assertEqual([self.doors.live(early), self.doors.live(second_early)], ["ended", two])
        self.check("during the next", ended | dict.fromkeys(of_all, (two, [one, two])) | {"two": (two, [two])},
                   b"Second class", [b"First class", b"In private"])


if __name__ == "__main__":
    unittest.main()
