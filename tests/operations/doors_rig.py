"""Tries a ticket at each door behind which a lecture's content lies."""

import hmac
import itertools
import json
import math
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from control_rig import PLATFORM_SECRET
from lti_platform import encoded
from protocol_test import HELLO, VERSION, Client
from recording_test import fetch
from refusals_test import UPGRADE
from rig import PATIENCE_S, get, until

CAPTIONS, SUMMARY, ASK_FOR_TRANSCRIPT, TRANSCRIPT = 9, 70, 71, 72
NOT_YET = b"\x02\x05"  # a refusal by a relay that has just started
PICTURE = "testsrc=size=320x180:rate=10"


def signed(claims, key):
    text = ".".join(encoded(json.dumps(part).encode()) for part in ({"alg": "HS256"}, claims))
    return f"{text}.{encoded(hmac.digest(key.encode(), text.encode(), 'sha256'))}"


def platform_token(stream, seconds=600, **claims):
    return signed(claims | {"aud": "campus", "stream": stream, "exp": int(time.time()) + seconds}, PLATFORM_SECRET)


class Doors:
    def __init__(self, stream, relay_port, recorder_port):
        self.stream, self.relay, self.recorder = stream, relay_port, recorder_port
        self.viewers = itertools.count(1)

    def join(self, ticket):
        return json.loads(get(self.relay, f"/join?ticket={ticket}")[1])

    def live(self, ticket):
        """The lecture that it may watch, or the code of its refusal. /join and /watch must agree."""
        answer = self.join(ticket)
        assert (get(self.relay, f"/watch?ticket={ticket}", UPGRADE)[0] == 101) == ("code" not in answer), answer
        return answer.get("code") or answer["lecture"]

    def recordings(self, ticket):
        """The folder of each that it is offered, by lecture. Each must be served, and open nothing else."""
        def ask():
            status, text = get(self.recorder, f"/recordings?ticket={ticket}")
            return status not in (0, 503) and json.loads(text)
        folders = {each["lecture"]: each["url"] for each in until("the recorder", ask).get("recordings", [])}
        for folder in folders.values():
            own_pass = folder.split("/")[3]
            assert get(self.recorder, folder + "index.m3u8")[0] != 403
            assert get(self.recorder, folder.replace(own_pass, ticket) + "index.m3u8")[0] == 403
            assert "code" in self.join(own_pass)
            again = json.loads(get(self.recorder, f"/recordings?ticket={own_pass}")[1]).get("recordings", [])
            assert [each["url"].split("/")[2:4] for each in again] == [folder.split("/")[2:4]], again
            for other in set(folders.values()) - {folder}:
                assert get(self.recorder, other.replace(other.split("/")[3], own_pass) + "index.m3u8")[0] == 403
        return folders

    def captions(self, ticket, last_line, is_enough=lambda: False):
        """The bytes of the live captions and the transcript, until that has come as far as the line."""
        hello = {"version": VERSION, "stream": self.stream, "viewer": next(self.viewers)}
        with socket.create_connection(("127.0.0.1", self.relay), PATIENCE_S) as link:
            client, lines, greet_at = Client(link, f"{ticket}&tab={1:016x}"), b"", 0
            deadline = time.monotonic() + PATIENCE_S
            with client.incoming:
                while time.monotonic() < deadline:
                    if time.monotonic() > greet_at:
                        greet_at = time.monotonic() + 0.3
                        client.send(HELLO, "Hello", hello)
                    size = client.incoming.read(2)[1]
                    message = client.incoming.read(int.from_bytes(client.incoming.read(2)) if size == 126 else size)
                    if message.startswith(NOT_YET):
                        time.sleep(0.3)
                        greet_at = 0
                    if message[0] == SUMMARY:
                        request = bytes([ASK_FOR_TRANSCRIPT]) + message[1:9] + bytes(9)
                        link.sendall(b"\x82" + bytes([128 | len(request)]) + bytes(4) + request)
                    lines += message if message[0] in (CAPTIONS, TRANSCRIPT) else b""
                    if is_enough() or (message[0] == TRANSCRIPT and last_line in message):
                        return lines
        raise AssertionError("gave up waiting for the transcript")


def let_seconds_pass(count):
    """Tickets and lectures are timed in whole seconds."""
    moment = math.ceil(time.time()) + count
    until("a later second", lambda: time.time() > moment)


class AtTheDoors:
    maxDiff = None

    def post(self, token, text):
        address = f"http://127.0.0.1:{self.doors.relay}/captions"
        return fetch(address, {"Authorization": f"Bearer {token}"}, text)[0]

    def add_passes(self, *kinds):
        for kind in kinds:
            self.kinds[f"pass of {kind}"] = self.doors.join(self.kinds[kind])["ticket"]
            self.assertNotEqual(self.kinds[f"pass of {kind}"], self.kinds[kind])

    def until_recorded(self, lecture):
        until("a copy", lambda: lecture in self.doors.recordings(self.kinds["course"]))

    def check(self, when, expected, said=None, unsaid=()):
        """For each kind of ticket: its live lecture or its refusal, and its recordings."""
        with self.subTest(when):
            self.assertEqual({kind: (self.doors.live(ticket), sorted(self.doors.recordings(ticket)))
                              for kind, ticket in self.kinds.items()}, expected)
        admitted = [ticket for ticket in self.kinds.values() if said and "code" not in self.doors.join(ticket)]
        with self.subTest(f"the captions {when}"), ThreadPoolExecutor(len(self.kinds)) as readers:
            lines = b"".join(readers.map(lambda ticket: self.doors.captions(ticket, said), admitted))
            self.assertEqual([each for each in unsaid if each in lines], [])
