"""Passes one SRT call on, and sees whether its listener hangs up on it."""

import select
import socket
import threading

from rig import free_port

SHUTDOWN = b"\x80\x05"
HANDSHAKE = b"\x80\x00"


class SrtTap(threading.Thread):
    def __init__(self, listeners_port):
        super().__init__(daemon=True)
        self.port, self.listener = free_port(), ("127.0.0.1", listeners_port)
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", self.port))
        self.is_hung_up_on = False
        self.start()

    def run(self):
        """It repeats the caller's last packet, so that a slow machine's listener is still called when it is back."""
        with self.socket:
            last, caller = self.socket.recvfrom(2000)
            call = None
            while not self.is_hung_up_on:
                is_ready = select.select([self.socket], [], [], 1)[0]
                packet, sender = self.socket.recvfrom(2000) if is_ready else (last, caller)
                self.socket.sendto(packet, self.listener if sender == caller else caller)
                if sender == caller:
                    last = packet
                elif not packet.startswith(HANDSHAKE):
                    call = call or packet[12:16]
                    self.is_hung_up_on = packet.startswith(SHUTDOWN) and packet[12:16] == call
