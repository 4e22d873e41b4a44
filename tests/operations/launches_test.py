"""Sign-ins while keys change, and what they keep and offer."""

import re
import threading
import time
import tomllib
import unittest
from concurrent.futures import ThreadPoolExecutor

from control_rig import WithPostgresql, in_seconds
from course_rig import CourseTest
from lti_platform import LTI, ROLES, request
from rig import HOLDFAST, PATIENCE_S, free_port


class LaunchesTest(CourseTest):
    def setUp(self):
        super().setUp()
        self.add_platform()

    def serve_course(self):
        super().serve_course()
        self.holdfast("course", "link", "7", "--stream", "algebra")

    def test_a_name_stays_and_an_instructor_is_offered_a_far_lecture(self):
        self.serve_course()
        with self.subTest("a launch with no name"):
            self.ticket_of(self.launch({"name": "Ada King", "email": "ak@example.edu"}))
            self.ticket_of(self.launch())
            self.assertEqual(self.holdfast("student", "ada"), "ada  Ada King  ak@example.edu\n")
        for day in range(1, 19):
            booking = {"stream": "algebra", "from": in_seconds(day * 86_400), "until": in_seconds(day * 86_400 + 600)}
            last = self.api("/lectures", booking | {"input": "test" if day < 18 else ""})["lecture"]
        self.assertIn(last, self.launch({LTI + "roles": [ROLES + "membership#Instructor"]}).text)
        self.assertEqual(request(self.viewer_port[1], "/present/").headers["Location"], "../present")

    def test_a_sign_in_outlasts_a_restart_of_control(self):
        self.serve_course()
        login = self.platform.login(self.viewer_port[1], {})
        self.kill(self.controls[0])
        with ThreadPoolExecutor() as pool:
            launches = [pool.submit(request, self.viewer_port[1], "/lti/launch", *login), pool.submit(self.launch)]
            time.sleep(3)
            self.serve_control()
        for launch in launches:
            self.assertEqual(self.door(self.ticket_of(launch.result())), "open")

    def test_a_sign_in_outlasts_a_change_of_the_signing_key(self):
        new = tomllib.loads(self.run_to_end(HOLDFAST, "secret", "--pair"))
        for file in (self.config, self.hosts_config):
            file.write_text(file.read_text().replace("public_keys = [", f"public_keys = ['{new['public_keys'][0]}', "))
        self.serve_course()
        begun = self.platform.login(self.viewer_port[1], {})
        self.kill(self.controls[0])
        self.config.write_text(self.config.read_text().replace(self.keys["signing_keys"][0], new["signing_keys"][0]))
        self.serve_control()
        self.ticket_of(request(self.viewer_port[1], "/lti/launch", *begun))

    def test_a_launch_is_tried_with_the_keys_that_were_on_their_way(self):
        handler, turns = self.platform.server.RequestHandlerClass, threading.Semaphore(0)
        answer, asked = handler.do_GET, threading.Event()
        self.serve_course()
        self.ticket_of(self.launch())
        handler.do_GET = lambda call: asked.set() or turns.acquire() and answer(call)
        self.addCleanup(turns.release, 100)
        self.platform.rotate_key()
        first, second = (self.platform.login(self.viewer_port[1], {}) for _ in range(2))
        with ThreadPoolExecutor() as browsers:
            browsers.submit(request, self.viewer_port[1], "/lti/launch", *first)
            self.assertTrue(asked.wait(PATIENCE_S))
            # Only the fetch that began before the second launch is ever answered.
            threading.Timer(0.3, turns.release).start()
            self.ticket_of(request(self.viewer_port[1], "/lti/launch", *second))


class TwoHostsTest(WithPostgresql, CourseTest):
    CONTROL_HOSTS = 2

    def serve_control(self, index=0):
        text = self.config.read_text()
        if index == 0:
            self.config.write_text(re.sub(r":\d+/keys", f":{free_port()}/keys", text))
        control = super().serve_control(index)
        self.config.write_text(text)
        return control

    def test_a_host_that_lacks_the_platforms_keys_leaves_the_launch_to_the_other(self):
        self.add_platform()
        self.serve_course()
        self.holdfast("course", "link", "7", "--stream", "algebra")
        self.ticket_of(self.launch())


if __name__ == "__main__":
    unittest.main()
