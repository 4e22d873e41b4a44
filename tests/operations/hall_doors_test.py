"""Every kind of ticket and pass at every door of a hall, before, during and after a lecture."""

import base64
import contextlib
import json
import shutil
import socket
import subprocess
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from control_rig import PLATFORM_SECRET, in_seconds
from doors_rig import PICTURE, AtTheDoors, Doors, let_seconds_pass, platform_token, signed
from known_issue import known_issue
from protocol_test import HELLO, VERSION, Client
from recording_test import fetch
from rig import HOLDFAST, SecuredFleetTest, free_port, until


def claims_of(ticket):
    return json.loads(base64.urlsafe_b64decode(ticket.split(".")[1] + "=="))


class InAHall(AtTheDoors, SecuredFleetTest):
    def holdfast(self, *arguments, **options):
        output = super().holdfast(*arguments, **options)
        if arguments[0] == "init":
            self.recorder_port, self.call = free_port(), f"srt://127.0.0.1:{free_port()}"
            revoked = self.holdfast("revoke", "--student", "eve", code=1).splitlines()[-1]
            access = f'[access]\n{revoked}\nplatform_secrets = ["{PLATFORM_SECRET}"]\nplatform_audience = "campus"\n'
            self.config.write_text(self.config.read_text().replace("[access]\n", access) + f"""
                [recorders.1]
                address = "127.0.0.1:{free_port()}"
                listen = "127.0.0.1:{self.recorder_port}"\n""")
            self.variables["HOLDFAST_ENCODER_INPUT"] = f"{self.call}?mode=listener"
        return output

    def present(self):
        return self.start("ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", PICTURE, "-c:v", "libx264", "-tune",
                          "zerolatency", "-g", 10, "-threads", 1, "-pix_fmt", "yuv420p", "-f", "mpegts",
                          f"{self.call}?connect_timeout=60000")

    def open_doors(self):
        self.recorder = self.start(HOLDFAST, "recorder", "--id", 1, env=self.environment())
        self.doors = Doors("lecture", self.relays[0].ports["viewer_port"], self.recorder_port)

    def link(self, **claims):
        return signed({"stream": "lecture"} | claims, self.setting("access", "signing_keys")[0])

    def wait_with(self, ticket):
        client = Client(self.enterContext(socket.create_connection(("127.0.0.1", self.doors.relay))), ticket)
        self.enterContext(client.incoming)
        return client

    def test_a_class_that_waits_beyond_its_hours_does_not_get_the_next_one(self):
        self.open_doors()
        self.kinds = {"course": self.ticket()}

        def wait_with_last_seconds():
            link = self.link(nbf=int(time.time()) - 3600, exp=int(time.time()) + 3)
            with contextlib.suppress(KeyError, AssertionError):
                return (given := self.doors.join(link)["ticket"]), self.wait_with(given)
        self.kinds["pass"], waiter = until("a pass", wait_with_last_seconds)
        invited = self.wait_with(self.kinds["course"])

        def is_closed():
            invited.send(HELLO, "Hello", {"version": VERSION, "stream": "lecture", "viewer": 1})
            try:
                waiter.send(HELLO, "Hello", {"version": VERSION, "stream": "lecture", "viewer": 2})
            except ConnectionError:
                return True
        until("the waiter to be sent away", is_closed)
        self.kinds["link"] = self.ticket("--from", in_seconds(-3600), "--valid", "1h", code=1)
        let_seconds_pass(1)
        self.present()
        one = self.doors.live(self.kinds["course"])
        self.until_recorded(one)
        self.assertEqual(self.doors.live(self.kinds["pass"]), "expired")
        self.assertEqual([self.doors.recordings(self.kinds[kind]) for kind in ("pass", "link")], [{}, {}])
        with self.subTest("a link for the next hour"):
            hour = int(time.time()) + 29
            self.assertTrue(self.doors.join(self.link(nbf=hour, exp=hour + 3600)).get("code") == "not_yet_valid"
                            or time.time() >= hour)
        with self.subTest("no slow clock at the end can make a watcher's pass one that waited for the next"):
            until("a pass with no time", lambda: "iat" not in claims_of(
                self.doors.join(platform_token("lecture"))["ticket"]))

    def test_a_link_for_one_lecture_outlasts_a_restart_and_not_a_new_count(self):
        def restart(loses_disks):
            for server in (self.encoder, *self.relays):
                server.kill()
                server.wait()
            if loses_disks:
                shutil.rmtree(f"{self.config}.state")
            let_seconds_pass(1)
            self.encoder = self.serve("encoder")
            self.variables["HOLDFAST_FLEET_ENCODER"] = f"127.0.0.1:{self.encoder.ports['fleet_port']}"
            self.relays = [self.serve("relay", "--id", 11)]
            return Doors("lecture", self.relays[0].ports["viewer_port"], 0)
        # It is made as old as clocks may differ.
        claims = claims_of(self.ticket("--lecture", "next"))
        old = self.link(**claims | {"made": claims.get("made", 0) - 30})
        until("the count on each disk", lambda: len(list(self.folder.rglob("*.plan"))) == 3)
        self.assertEqual(restart(loses_disks=False).live(old), claims["lecture"])
        self.assertEqual(restart(loses_disks=True).live(old), "ended")
        self.open_doors()
        one = claims["lecture"]
        self.kinds = {"course": self.ticket(), "old": old, "new": self.ticket("--lecture", one)}
        self.present()
        self.until_recorded(one)
        self.check("after the loss", {"course": (one, [one]), "old": ("ended", []), "new": (one, [one])})

    @known_issue("undated-restore", "after an undated recording")
    def test_a_link_for_one_lecture_opens_none_of_a_count_that_goes_on_from_restored_recordings(self):
        self.open_doors()
        course, claims, now = self.ticket(), claims_of(self.ticket("--lecture", "next")), int(time.time())
        one, two = claims["lecture"], f"{int(claims['lecture'], 16) + 1:016x}"
        old = self.link(**claims | {"lecture": two, "made": now - 60})

        def door_after_a_loss(counted_since):
            for server in (self.recorder, self.encoder, *self.relays):
                server.kill()
                server.wait()
            state = Path(f"{self.config}.state")
            shutil.rmtree(state)
            (state / "recorder-1" / one).mkdir(parents=True)
            (state / "recorder-1" / one / "recording.json").write_text(json.dumps([{
                "lecture": one, "stream": "lecture", "from": now - 600, "until": now - 300, "ended": True, "format": 1,
                "counted_since": counted_since}]))
            self.open_doors()
            until("the recorder to skip its id", lambda: two in self.recorder.log.read_text())
            self.encoder = self.serve("encoder")
            self.variables["HOLDFAST_FLEET_ENCODER"] = f"127.0.0.1:{self.encoder.ports['fleet_port']}"
            self.relays = [self.serve("relay", "--id", 11)]
            doors = Doors("lecture", self.relays[0].ports["viewer_port"], 0)
            until("the relay to skip it", lambda: doors.join(course).get("lecture") == two)
            self.assertEqual(doors.live(self.ticket("--lecture", two)), two)
            return doors.live(old)
        self.assertEqual(door_after_a_loss(counted_since=now - 900), "ended")
        self.assertEqual(door_after_a_loss(counted_since=0), "ended", "after an undated recording")

    def test_each_class_gets_its_own_lecture_alone(self):
        self.open_doors()
        token = self.setting("access", "caption_token")
        one = self.doors.join(self.ticket())["lecture"]
        two = f"{int(one, 16) + 1:016x}"
        self.kinds = {"none": "", "forged": self.ticket(env={"HOLDFAST_ACCESS_SIGNING_KEYS": "f" * 64}),
                      "elsewhere": self.ticket("--stream", "seminar"), "revoked": self.ticket("--for", "eve"),
                      "tomorrow": self.ticket("--from", in_seconds(86_400)), "course": self.ticket("--valid", "120d"),
                      "personal": self.ticket("--for", "ada", "--valid", "1h"), "platform": platform_token("lecture"),
                      "one": self.ticket("--lecture", one, "--valid", "1h"), "two": self.ticket("--lecture", two)}
        self.add_passes("personal", "platform", "one")
        never = {"none": ("missing", []), "forged": ("forged", []), "elsewhere": ("wrong_stream", []),
                 "revoked": ("revoked", []), "tomorrow": ("not_yet_valid", [])}
        of_all = ["course", "personal", "platform"]
        of_one = ["one", "pass of one", "pass of personal", "pass of platform"]
        of_two = ["next class", "pass of next class"]
        early = never | {"two": ("not_yet_valid", [])}
        self.check("before", early | dict.fromkeys(of_all + of_one, (one, [])))

        presenter = self.present()
        self.until_recorded(one)
        until("a caption", lambda: self.post(token, b"First class") == 202)
        command = (HOLDFAST, "caption", "--url", f"http://127.0.0.1:{self.doors.relay}")
        captioner = self.enterContext(subprocess.Popen(command, stdin=subprocess.PIPE, env=self.environment()))
        during = early | dict.fromkeys(of_all + of_one, (one, [one]))
        self.check("during", during, b"First class")

        presenter.terminate()
        until("the presenter to be missed", lambda: self.status()["source"] == "disconnected")
        let_seconds_pass(3)
        self.kinds["next class"] = self.ticket("--from", in_seconds(0), "--valid", "2h")
        self.add_passes("next class")
        let_seconds_pass(2)
        self.check("after the last picture", during | dict.fromkeys(of_two, (one, [])))
        with self.subTest("the captions after the last picture"), ThreadPoolExecutor() as readers:
            # The next class listens for as long as the last one takes to read its transcript twice.
            own = readers.submit(lambda: [self.doors.captions(self.kinds[at], b"First class") for at in of_one[1:3]])
            heard = readers.map(lambda kind: self.doors.captions(self.kinds[kind], b"First class", own.done), of_two)
            self.assertEqual((list(heard), len(own.result())), ([b"", b""], 2))

        self.holdfast("lecture", "end")
        until("the end", lambda: self.doors.join(self.kinds["two"]).get("not_started"))
        with self.subTest("a late caption"):
            self.assertEqual(until("an encoder", lambda: {self.post(token, b"In private")} - {503}), {409})
        ended = never | dict.fromkeys(of_one, ("ended", [one]))
        of_two.append("two")
        self.check("between", ended | dict.fromkeys(of_all, (two, [one])) | dict.fromkeys(of_two, (two, [])))

        past = self.ticket("--from", in_seconds(-3600), "--valid", "1h", code=1)
        let_seconds_pass(1)
        self.holdfast("lecture", "start")
        self.present()
        self.until_recorded(two)
        until("captions to be taken", lambda: self.post(token, b"Good morning") == 202)
        captioner.communicate(b"Second class\n")
        self.assertEqual(captioner.returncode, 0)
        late = f"http://127.0.0.1:{self.doors.relay}/captions?lecture={one}"
        self.assertEqual(fetch(late, {"Authorization": f"Bearer {token}"}, b"In private")[0], 409)
        self.check("during the next", ended | dict.fromkeys(of_all, (two, [one, two]))
                   | dict.fromkeys(of_two, (two, [two])), b"Second class", [b"First class", b"In private"])
        self.assertEqual(list(self.doors.recordings(past)), [one])

    def ticket(self, *arguments, **options):
        return self.holdfast("ticket", "--bare", *arguments, **options).split()[0]


if __name__ == "__main__":
    unittest.main()
