"""Passes a sender's datagrams on to two ports, of which the second gets them late."""

import collections
import socket
import threading
import time


class LateFork:
    def __init__(self, first, second, delay_s):
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 0))
        self.socket.settimeout(0.005)
        self.port = self.socket.getsockname()[1]
        self.held_until = 0
        self.is_over = False
        self.thread = threading.Thread(target=self.run, args=(first, second, delay_s))

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_over = True
        self.thread.join()
        self.socket.close()

    def hold_up(self, seconds):
        """Returns once the second port has had what waited meanwhile."""
        self.held_until = time.monotonic() + seconds
        time.sleep(seconds + 0.2)

    def run(self, first, second, delay_s):
        waiting = collections.deque()
        while not self.is_over:
            try:
                waiting.append((time.monotonic() + delay_s, self.socket.recv(65536)))
                self.socket.sendto(waiting[-1][1], ("127.0.0.1", first))
            except TimeoutError:
                pass
            while waiting and max(waiting[0][0], self.held_until) <= time.monotonic():
                self.socket.sendto(waiting.popleft()[1], ("127.0.0.1", second))
