"""Tries a ticket at each door behind which a lecture's content lies."""

import hmac
import json
import socket
import time

from control_rig import PLATFORM_SECRET
from lti_platform import encoded
from protocol_test import HELLO, VERSION, Client
from refusals_test import UPGRADE
from rig import PATIENCE_S, get, until

CAPTIONS, SUMMARY, ASK_FOR_TRANSCRIPT, TRANSCRIPT = 9, 70, 71, 72


def platform_token(stream, seconds=600, **claims):
    claims |= {"aud": "campus", "stream": stream, "exp": int(time.time()) + seconds}
    text = ".".join(encoded(json.dumps(part).encode()) for part in ({"alg": "HS256"}, claims))
    return f"{text}.{encoded(hmac.digest(PLATFORM_SECRET.encode(), text.encode(), 'sha256'))}"


class Doors:
    def __init__(self, stream, relay_port, recorder_port):
        self.stream, self.relay, self.recorder, self.viewers = stream, relay_port, recorder_port, 0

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
            for other in set(folders.values()) - {folder}:
                assert get(self.recorder, other.replace(other.split("/")[3], own_pass) + "index.m3u8")[0] == 403
        return folders

    def captions(self, ticket, last_line):
        """The bytes of the live captions and the transcript, once the transcript has come as far as that line."""
        self.viewers += 1
        with socket.create_connection(("127.0.0.1", self.relay), PATIENCE_S) as link:
            client, lines, greet_at = Client(link, f"{ticket}&tab={1:016x}"), b"", 0
            deadline = time.monotonic() + PATIENCE_S
            with client.incoming:
                while time.monotonic() < deadline:
                    if time.monotonic() > greet_at:
                        greet_at = time.monotonic() + 0.3
                        client.send(HELLO, "Hello", {"version": VERSION, "stream": self.stream, "viewer": self.viewers})
                    size = client.incoming.read(2)[1]
                    message = client.incoming.read(int.from_bytes(client.incoming.read(2)) if size == 126 else size)
                    if message[0] == SUMMARY:
                        request = bytes([ASK_FOR_TRANSCRIPT]) + message[1:9] + bytes(9)
                        link.sendall(b"\x82" + bytes([128 | len(request)]) + bytes(4) + request)
                    lines += message if message[0] in (CAPTIONS, TRANSCRIPT) else b""
                    if message[0] == TRANSCRIPT and last_line in message:
                        return lines
        raise AssertionError("gave up waiting for the transcript")
