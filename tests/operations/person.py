"""A viewer with a ticket of its own, which costs far less than a browser."""

import contextlib
import socket
import threading

from protocol_test import HELLO, VERSION, Client
from rig import PATIENCE_S, until


class Person(threading.Thread):
    """Watches on a thread, which ends if the relay closes the connection."""

    def __init__(self, test, port, ticket, number, stream="lecture", tab=None, host="127.0.0.1"):
        super().__init__(daemon=True)
        self.link = test.enterContext(socket.create_connection((host, port), PATIENCE_S))
        self.client = Client(self.link, ticket if tab is None else f"{ticket}&tab={tab:016x}")
        test.addCleanup(self.hang_up)
        self.start()
        hello = {"version": VERSION, "stream": stream, "viewer": number}
        threading.Thread(target=self.ask_for_a_seat, args=[hello], daemon=True).start()

    def ask_for_a_seat(self, hello):
        """A relay that has just got the lecture may say "not just now"."""
        with contextlib.suppress(OSError):
            while self.is_alive() and not self.client.sequence:
                self.client.send(HELLO, "Hello", hello)
                self.join(0.3)

    def run(self):
        with contextlib.suppress(OSError, IndexError), self.client.incoming:
            while True:
                self.client.step()

    def hang_up(self):
        with contextlib.suppress(OSError):
            self.link.shutdown(socket.SHUT_RDWR)


def watching(people, frames=90):
    """Whether each is still connected after so many more frames."""
    goals = {each: len(each.client.confirmed) + frames for each in people}
    until("each to watch or be closed",
          lambda: all(len(each.client.confirmed) > goal or not each.is_alive() for each, goal in goals.items()))
    return [each.is_alive() for each in people]
