"""A campus of two relays with one lecture open."""

import json
import os
import signal

from control_rig import FIRST_PORT, READER, ControlTest, own_loopback
from lti_platform import Platform
from person import Person
from rig import HOLDFAST, free_port, get, until


class CourseTest(ControlTest):
    def serve_course(self, with_picture=False):
        self.controls = [self.serve_control(index) for index in range(self.CONTROL_HOSTS)]
        self.relays = {number: self.serve_relay(number) for number in (1, 2)}
        if with_picture:
            self.agent = self.start(HOLDFAST, "agent", "--config", self.hosts_config, "--id", 1, "--max-leaders", 2,
                                    "--address", f"{own_loopback()}:{FIRST_PORT}", start_new_session=True)
            self.addCleanup(os.killpg, self.agent.pid, signal.SIGKILL)
        else:
            self.offer_encoders(2)
        for index in range(self.CONTROL_HOSTS):
            self.until_hosts(3, index)
        self.lecture, self.link = self.book("algebra", 0, 3600, "--input", "test", "--class-size", 5)
        for relay in self.relays:
            self.until_door(self.link, "open", relay)

    def tickets(self, *students, stream="algebra"):
        return self.holdfast("ticket", "--bare", "--stream", stream, "--for", *students).split()

    def person(self, relay, ticket, number):
        until("the stream", lambda: json.loads(get(self.admin_port[relay], "/status", READER)[1])["attached"])
        return Person(self, self.viewer_port[relay], ticket, number, "algebra", tab=number)

    def disk(self, relay):
        return self.folder / "hosts.toml.state" / f"relay-{relay}.bulletin"

    def add_platform(self, control_settings=""):
        self.platform, self.url = Platform(self), f"https://127.0.0.1:{free_port()}"
        text = self.config.read_text().replace("fleet = {", f'fleet = {{url = "{self.url}", ')
        self.config.write_text(f"{text}{control_settings}\n{self.platform.section()}")

    def launch(self, claims=None):
        return self.platform.launch(self.viewer_port[1], claims or {})

    def ticket_of(self, launched):
        self.assertEqual(launched.status, 303, launched.text)
        page, ticket = launched.headers["Location"].split("#ticket=")
        self.assertEqual(page, f"{self.url}/")
        return ticket
