#!/usr/bin/env python3
"""A booking that was removed before its start appears on the instructor's page once that time has passed."""
import time

from kit import CONTROL, main

# isort: split
from course_rig import CourseTest
from instructor_test import AsInstructor


class Find(AsInstructor, CourseTest):
    def find(self):
        self.serve_course()
        start_s = 600 if CONTROL else 15
        self.holdfast("lecture", "remove", self.book("law", start_s, 3600)[0])
        self.book("law", start_s + 60, 3600)
        time.sleep(20)
        states = [each["state"] for each in self.course(self.key("law"))["lectures"]]
        return len(states) == 1, f"one lecture was moved, and the page lists {states}"


main(Find)
