"""The simplest client of docs/protocol.md, and a reader of archives."""

import base64
import ctypes
import io
import secrets
import struct
import subprocess
import time
from math import inf

XXH3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
XXH3.restype, XXH3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]


def read_archive(folder):
    """By docs/archive.md. Gives the checksums of frames, the numbers and checksums of sound, and the captions."""
    held, head = {"frames": set(), "sound": set(), "captions": []}, struct.Struct("<BBIIQQQI")
    for path in sorted(folder.glob("*.hfa")):
        data, at = path.read_bytes(), 20
        while at + head.size <= len(data):
            marker, kind, size, _, captured, _, check, _ = head.unpack_from(data, at)
            body, at = data[at + head.size:at + head.size + size], at + head.size + size
            if marker != 0xff or XXH3(body, len(body), int(folder.name, 16)) != check:
                break
            if kind == 1:
                held["frames"].add(int.from_bytes(body[:8], "little"))
            elif kind == 2:
                held["sound"].add((captured // 20_000, XXH3(body, len(body), 0)))
            elif kind == 3:
                held["captions"].append(body[8:].decode())
    return held


# docs/protocol.md, as far as the simplest client and its captions need it.
STATE = ("number withdrawals epoch:8 newest:id bits:16 newest_spine:id decoded:id "
         "least_term least_term_epoch:4 keys_verified freezes "
         "decode_fps time_left sound_from sound_bits tenure claim credit_serial credit_keys "
         "credit_well_at credit_proof lease flags:1")
HELLO = "version:1 stream:text viewer:8 sequence_base round_trip kbps source_now home_site:2 holder:8 proof:8 flags:1"
NOTICE = ("sequence echo:1 relay site:2 epoch:8 source source_now playout round_trip kbps holder:8 proof:8 "
          "tenure stage stamp "
          "credit_serial credit_keys credit_well_at credit_proof")
PIECE = "sequence echo:1 epoch:4 id:id kind frame_bytes block:1 index:1"
FRAME = ("checksum:8 reference_checksum:8 epoch:8 id:id serial captured codec kind level "
         "reference:id read_slot:1 refresh_slot:1")
KEYS = (3, 4)


def leb(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + leb(value >> 7)


def write(layout, values):
    out = b""
    for name, _, size in (field.partition(":") for field in layout.split()):
        value = values.get(name, 0)
        out += (leb(value >> 32) + leb(value & 0xffffffff) if size == "id"
                else leb(len(value)) + value.encode() if size == "text"
                else value.to_bytes(int(size), "little") if size else leb(value))
    return out


def number(stream):
    byte = stream.read(1)[0]
    return byte if byte < 128 else byte & 127 | number(stream) << 7


def read(layout, stream):
    return {name: number(stream) << 32 | number(stream) if size == "id"
            else stream.read(number(stream)).decode() if size == "text"
            else int.from_bytes(stream.read(int(size)), "little") if size else number(stream)
            for name, _, size in (field.partition(":") for field in layout.split())}


class Student:
    """One visit at one relay. It verifies each frame and its chain, and reads captions and the transcript."""

    def __init__(self, campus, host, ticket, stream, lecture=""):
        self.campus, self.host, self.ticket, self.stream, self.lecture = campus, host, ticket, stream, lecture
        self.status, self.seated, self.heard, self.refusal, self.ending, self.key = 0, None, None, None, "left", None
        self.frames, self.faults, self.sources, self.lines, self.transcript = [], [], [], {}, {}
        self.state, self.pieces, self.held, self.sequence = {"number": 0, "tenure": 1, "flags": 1}, {}, {}, 0
        self.next_line, self.next_page, self.reader, self.fed_at, self.log = None, 0, secrets.randbits(64), 0, 0
        self.viewer, self.stall_at, self.stalls, self.film, self.decoded = secrets.randbits(64), inf, [], [], (0, 0)

    def watch(self, seconds, is_done=lambda: False):
        end, key = time.time() + seconds, base64.b64encode(secrets.token_bytes(16)).decode()
        try:
            with self.campus.connect(self.host, 3) as self.link, self.link.makefile("rb") as incoming:
                self.link.sendall((f"GET /watch?ticket={self.ticket}&lecture={self.lecture} HTTP/1.1\r\n"
                                   f"Host: {self.host}\r\n"
                                   "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                                   f"Sec-WebSocket-Key: {key}\r\n\r\n").encode())
                self.status = int(incoming.readline().split()[1])
                while incoming.readline().strip():
                    pass
                if self.status != 101:
                    return self
                self.say(1, write(HELLO, {"version": 4, "stream": self.stream, "viewer": self.viewer}))
                while time.time() < end and not is_done() and self.refusal is None:
                    if time.time() > self.stall_at and not self.stalls:
                        self.stalls.append([time.time(), time.time() + 2.8])
                        time.sleep(2.8)
                    opcode, size = incoming.read(2)
                    message = incoming.read(int.from_bytes(incoming.read(2), "big") if size == 126 else size)
                    if opcode == 0x88:
                        self.ending = "closed"
                        return self
                    if opcode == 0x82:
                        self.take(message[0], io.BytesIO(message[1:]))
                self.send(bytes([7, 0]))
        except (OSError, ValueError, IndexError) as error:
            self.ending = type(error).__name__
        return self

    def send(self, message):
        size = bytes([128 | len(message)]) if len(message) < 126 else b"\xfe" + len(message).to_bytes(2, "big")
        self.link.sendall(b"\x82" + size + bytes(4) + message)

    def say(self, kind, before=b"", after=b""):
        self.state["number"] += 1
        self.send(bytes([kind]) + before + write(STATE, self.state) + after)

    def take(self, kind, stream):
        now, is_whole = time.time(), False
        if kind == 2:
            self.refusal = number(stream)
        elif kind == 9:
            head = read("log:8 oldest first end count", stream)
            self.next_line = max(self.next_line or 0, head["oldest"])
            for place in range(head["first"], head["first"] + head["count"]):
                line = read("id:8 after:8 epoch:4 posted age text:text", stream)
                if place == self.next_line:
                    self.lines[place], self.next_line = [line["id"], line["after"], line["text"], now], place + 1
            if self.next_line < head["end"]:
                self.send(b"\x0a" + write("log:8 next", {"log": head["log"], "next": self.next_line}))
        elif kind == 70:
            summary = read("log:8 count", stream)
            self.log = summary["log"]
            if self.next_page < summary["count"]:
                self.send(b"\x47" + write("log:8 next reader:8",
                                          {"log": self.log, "next": self.next_page, "reader": self.reader}))
        elif kind == 72:
            head = read("link:8 first flags:1 count", stream)
            for place in range(head["first"], head["first"] + head["count"]):
                self.transcript[place] = read("id:8 after:8 age text:text", stream)["text"]
                self.next_page += place == self.next_page
        elif kind == 5:
            notice = read(NOTICE, stream)
            self.sequence, self.seated, self.heard = notice["sequence"], self.seated or now, now
            if not self.sources or self.sources[-1][1] != notice["source"]:
                self.sources.append([now, notice["source"]])
            if notice["tenure"] == 1:
                self.state["lease"] = notice["stamp"] + 1_630_000
                if notice["stage"] == 1 and 0 < notice["credit_keys"] <= self.state.get("keys_verified", 0):
                    self.state |= {"claim": 1} | {name: notice[name] for name in notice if name.startswith("credit_")}
        elif kind == 3:
            piece = read(PIECE, stream)
            self.sequence, self.heard, is_whole = piece["sequence"], now, self.add(piece, stream.read())
        if kind in (3, 5) and (is_whole or now > self.fed_at + 0.01):
            self.fed_at = now
            self.say(6, after=leb(self.sequence) + leb(int(time.monotonic() * 1e6)) + leb(0) + leb(1)
                     + leb(self.sequence) + leb(0))

    def add(self, piece, data):
        count = -(-piece["frame_bytes"] // 1148)
        blocks = -(-count // 128)
        place = count * piece["block"] // blocks + piece["index"]
        have = self.pieces.setdefault((piece["epoch"], piece["id"], piece["kind"]), {})
        if place >= count * (piece["block"] + 1) // blocks or place in have:
            return False
        have[place] = data
        if len(have) < count:
            return False
        sealed = b"".join(have[each] for each in range(count))[:piece["frame_bytes"]]
        stream = io.BytesIO(sealed)
        frame = read(FRAME, stream)
        own = XXH3(sealed[16:], len(sealed) - 16, 0).to_bytes(8, "little")
        if XXH3(own, 8, frame["reference_checksum"]) != frame["checksum"]:
            self.faults.append(f"a bad checksum at {frame['id']}")
        if frame["kind"] == 5:
            self.faults.append("a checkpoint came")
        if frame["epoch"] != self.state.get("epoch") and frame["kind"] in KEYS:
            self.held, self.state["newest_spine"] = {}, 0
        if frame["kind"] in KEYS:
            self.key = stream.read()
            self.state["keys_verified"] = self.state.get("keys_verified", 0) + 1
        elif self.held.get(frame["reference"]) != frame["reference_checksum"]:
            self.faults.append(f"{frame['id']} came, whose reference {frame['reference']} was not confirmed")
            return False
        is_key = frame["kind"] in KEYS
        last = self.state.get("newest_spine", 0) if is_key else self.decoded[1]
        if frame["epoch"] != self.decoded[0] or frame["id"] > last:
            self.decoded, unit = (frame["epoch"], frame["id"]), self.key if is_key else stream.read()
            self.film.append((time.time(), is_key, unit if unit[:2] == b"\x12\x00" else b"\x12\x00" + unit))
        self.held[frame["id"]] = picture = frame["reference_checksum" if frame["kind"] == 4 else "checksum"]
        self.frames.append([time.time(), picture, frame["kind"], frame["epoch"], frame["id"]])
        newest = max(self.held)
        self.state |= {"epoch": frame["epoch"], "newest": newest,
                       "bits": sum(1 << n for n in range(128) if newest - n in self.held)}
        if frame["kind"] != 0:
            self.state["newest_spine"] = max(frame["id"], self.state.get("newest_spine", 0))
        return True

    def colours(self):
        """Of the middle of each picture."""
        pixels = subprocess.run(("ffmpeg -v error -f obu -i - -fps_mode passthrough -vf crop=8:8,scale=1:1 "
                                 "-pix_fmt rgb24 -f rawvideo -").split(),
                                input=b"".join(unit for *_, unit in self.film), capture_output=True).stdout
        return ["red" if pixels[at] > pixels[at + 2] else "blue" for at in range(0, len(pixels), 3)]

    def colour(self):
        return [None, *self.colours()][-1]
