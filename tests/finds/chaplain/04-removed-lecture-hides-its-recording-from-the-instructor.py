#!/usr/bin/env python3
"""Students can play a removed lecture's recording, and its instructor's page no longer lists it."""
from kit import CONTROL, main

# isort: split
from instructor_test import AsInstructor
from off_the_record_test import WithOneCourse
from rig import until


class Find(AsInstructor, WithOneCourse):
    def find(self):
        self.serve_recorder(1)
        self.until_hosts(8)
        lecture = self.record(True)
        key, student = self.key("law"), self.holdfast("ticket", "--bare", "--stream", "law").strip()

        def playable():
            return [each["lecture"] for each in self.recordings(1, student) if each["seconds"] > 0]
        until("a copy", playable)
        self.holdfast("lecture", "end" if CONTROL else "remove", lecture)
        self.until_whole(1, lecture)
        listed = [each["lecture"] for each in self.course(key)["lectures"]]
        return set(playable()) <= set(listed), f"students can play {playable()}, and the instructor has {listed}"


main(Find)
