"""Sends as a presenter's page does, with no browser."""

import contextlib
import itertools
import socket
import struct
import subprocess
import threading
import time

from room_rig import HEIGHT, WIDTH, stripes

SOUND, KEY, PAUSED = 1, 2, 4
SILENT_OPUS, PACKET_MS = b"\xf8\xff\xfe", 20


class PageCall(contextlib.ExitStack):
    """Its picture shows `number` in place of a room's, and is always a key."""

    def __init__(self, port, lecture, key, number, is_paused):
        super().__init__()
        self.picture = subprocess.run(
            ["ffmpeg", "-v", "error", "-f", "rawvideo", "-pix_fmt", "gray", "-s", f"{WIDTH}x{HEIGHT}", "-i", "-",
             "-c:v", "libaom-av1", "-pix_fmt", "yuv420p", "-f", "obu", "-"],
            input=stripes(number) + stripes(0), capture_output=True, check=True).stdout
        self.link = self.enter_context(socket.create_connection(("127.0.0.1", port)))
        self.link.sendall((f"GET /send?lecture={lecture}&key={key}&run={number:016x}&"
                           f"claim={int(time.time() * 1000) | 1:016x} HTTP/1.1\r\nHost: 127.0.0.1\r\n"
                           "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                           f"Sec-WebSocket-Key: {'A' * 22}==\r\n\r\n").encode())
        assert b" 101 " in self.link.recv(1024)
        ended = threading.Event()
        sender = threading.Thread(target=self.send_until, args=[ended, PAUSED * is_paused])
        sender.start()
        self.callback(sender.join)
        self.callback(ended.set)

    def send_until(self, ended, mark):
        began_at = time.monotonic()
        for count in itertools.count():
            if ended.wait(max(began_at + count * PACKET_MS / 1000 - time.monotonic(), 0)):
                return
            self.send(SOUND | mark, count + 1, count * PACKET_MS, SILENT_OPUS)
            if count % 5 == 0:
                self.send(KEY, count // 5 + 1, count * PACKET_MS, self.picture)
            with contextlib.suppress(BlockingIOError):
                self.link.recv(65536, socket.MSG_DONTWAIT)

    def send(self, flags, number, stamp_ms, data):
        piece = struct.pack("<cBIHHI", b"P", flags, number, 0, 1, stamp_ms) + data
        size = bytes([128 | len(piece)]) if len(piece) < 126 else b"\xfe" + len(piece).to_bytes(2, "big")
        self.link.sendall(b"\x82" + size + bytes(4) + piece)
