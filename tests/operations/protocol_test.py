"""A client that knows only docs/protocol.md, and takes its layouts from that page's tables, can watch."""

import base64
import ctypes
import io
import re
import secrets
import socket
import time
import unittest
from typing import Any

from rig import PATIENCE_S, SOURCE, SecuredFleetTest

Fields = dict[str, Any]

PAGE = (SOURCE / "docs/protocol.md").read_text()
HELLO, PIECE, NOTICE, FEEDBACK = 1, 3, 5, 6
VERSION = int(re.findall(r"version (\d+)", PAGE)[0])
KEY_KINDS = (3, 4)
FRAME = "checksum:8, reference_checksum:8, epoch:8, id:id, serial, captured, codec, kind"

XXH3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
XXH3.argtypes = (ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64)
XXH3.restype = ctypes.c_uint64


def layout(name: str) -> str:
    """The last cell of the table's row for a message or a shared part; empty if there is none."""
    row = re.search(rf"^\| (?:\d+ \| )?{name} \|(?: \w+ \|)? (\w[^|]*,[^|]*) \|$", PAGE, re.MULTILINE)
    return row[1] if row else ""


def leb128(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + leb128(value >> 7)


def write(fields: str, values: Fields) -> bytes:
    """What `values` leaves out is zero."""
    out = b""
    for field in fields.partition(" of (")[0].split(", "):
        name, _, size = field.partition(":")
        if field in ("state", "arrivals"):
            out += write(layout(field), values.get(field, {}))
        elif "=" in field:
            assert field.partition("=")[0] not in values, "the simplest client needs no tagged field"
        elif field.startswith("{"):
            out += bytes([sum(values.get(flag, 0) << bit for bit, flag in enumerate(field[1:-1].split()))])
        elif field.endswith("[]"):
            items = values.get(field[:-2], [])
            out += leb128(len(items)) + b"".join(leb128(number) for item in items for number in item)
        elif size == "id":
            out += b"".join(map(leb128, divmod(values.get(name, 0), 1 << 32)))
        elif size == "text":
            out += leb128(len(values[name].encode())) + values[name].encode()
        else:
            out += values.get(name, 0).to_bytes(int(size), "little") if size else leb128(values.get(name, 0))
    return out


def read_number(stream: io.BytesIO) -> int:
    byte = stream.read(1)[0]
    return byte if byte < 128 else byte & 127 | read_number(stream) << 7


def read(fields: str, data: bytes) -> Fields:
    """Reads numbers up to `data` or the first flags."""
    stream = io.BytesIO(data)
    values: Fields = {}
    for name, size in re.findall(r"(\w+)(?::(\w+))?[^,]*", re.split(r", (?:data|\{)", fields)[0]):
        if size == "id":
            values[name] = read_number(stream) << 32 | read_number(stream)
        else:
            values[name] = int.from_bytes(stream.read(int(size)), "little") if size else read_number(stream)
    return values | {"data": stream.read()}


class Client:
    def __init__(self, connection: socket.socket, ticket: str) -> None:
        self.connection = connection
        self.incoming = connection.makefile("rb")
        key = base64.b64encode(secrets.token_bytes(16)).decode()
        connection.sendall((f"GET /watch?ticket={ticket} HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\n"
                            f"Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                            f"Sec-WebSocket-Key: {key}\r\n\r\n").encode())
        assert b" 101 " in self.incoming.readline()
        while self.incoming.readline().strip():
            pass
        self.state: Fields = {"number": 0, "tenure": 1, "settled": 1}
        self.pieces: dict[tuple[int, int], dict[int, bytes]] = {}
        self.confirmed: set[int] = set()
        self.sequence = 0
        self.fed_back_at = 0.0
        self.other_messages: list[bytes] = []

    def send(self, kind: int, name: str, values: Fields) -> None:
        self.state["number"] += 1
        self.send_bytes(bytes([kind]) + write(layout(name), values | {"state": self.state}))

    def send_bytes(self, message: bytes) -> None:
        size = bytes([128 | len(message)]) if len(message) < 126 else b"\xfe" + len(message).to_bytes(2, "big")
        self.connection.sendall(b"\x82" + size + bytes(4) + message)

    def step(self) -> None:
        size = self.incoming.read(2)[1]
        message = self.incoming.read(int.from_bytes(self.incoming.read(2), "big") if size == 126 else size)
        if message[0] not in (PIECE, NOTICE):
            self.other_messages.append(message)
            return
        fields = read(layout("Piece" if message[0] == PIECE else "Notice"), message[1:])
        self.sequence = fields["sequence"]
        if message[0] == NOTICE and fields["tenure"] == 1:
            self.state["lease"] = fields["stamp"] + 1_630_000
            if fields["stage"] == 1 and 0 < fields["credit_keys"] <= self.state.get("keys_verified", 0):
                self.state |= {"claim": 1} | {name: fields[name] for name in fields if name.startswith("credit_")}
        if (message[0] == PIECE and self.add(fields)) or time.monotonic() > self.fed_back_at + 0.01:
            self.fed_back_at = time.monotonic()
            self.send(FEEDBACK, "Feedback", {"arrivals": {
                "newest": self.sequence, "newest_at": int(self.fed_back_at * 1e6), "runs": [(self.sequence, 0)]}})

    def add(self, piece: Fields) -> bool:
        """True if it completes a frame. Nothing is lost on TCP, so parity is left aside."""
        count = -(-piece["frame_bytes"] // 1148)
        blocks = -(-count // 128)
        place = count * piece["block"] // blocks + piece["index"]
        have = self.pieces.setdefault((piece["id"], piece["kind"]), {})
        if place >= count * (piece["block"] + 1) // blocks or place in have:
            return False
        have[place] = piece["data"]
        if len(have) == count:
            self.confirm(b"".join(have[each] for each in range(count))[:piece["frame_bytes"]])
        return len(have) == count

    def confirm(self, sealed: bytes) -> None:
        frame = read(FRAME, sealed)
        content = XXH3(sealed[16:], len(sealed) - 16, 0).to_bytes(8, "little")
        assert XXH3(content, 8, frame["reference_checksum"]) == frame["checksum"]
        self.confirmed.add(frame["id"])
        newest = max(self.confirmed)
        bits = sum(1 << (newest - id_) for id_ in self.confirmed if newest - id_ < 128)
        self.state |= {"epoch": frame["epoch"], "newest": newest, "bits": bits}
        self.state["keys_verified"] = self.state.get("keys_verified", 0) + (frame["kind"] in KEY_KINDS)
        if frame["kind"] != 0:
            self.state["newest_spine"] = max(frame["id"], self.state.get("newest_spine", 0))


class ProtocolTest(SecuredFleetTest):
    def test_the_simplest_client_gets_frames_and_is_counted(self) -> None:
        address = ("127.0.0.1", self.relays[0].ports["viewer_port"])
        client = Client(self.enterContext(socket.create_connection(address, PATIENCE_S)), self.ticket())
        self.enterContext(client.incoming)
        client.send(HELLO, "Hello", {"version": VERSION, "stream": "lecture", "viewer": 7})
        deadline = time.monotonic() + PATIENCE_S
        while len(client.confirmed) < 60 or self.status()["fleet"]["members"] != 1:
            self.assertLess(time.monotonic(), deadline)
            client.step()
        self.assertGreater(max(map(len, client.pieces.values())), 128, "no frame had several blocks")


if __name__ == "__main__":
    unittest.main()
