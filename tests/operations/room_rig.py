"""A campus whose rooms send without a break, and a judge of what each lecture got.

Each picture shows its room's number and its own, and the tone changes at the hour. So a recording tells where and
when all of it was made.
"""

import array
import cmath
import ctypes
import itertools
import math
import operator
import socket
import struct
import subprocess
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime

from control_rig import FIRST_PORT, READER, ControlTest, own_loopback
from pool_rig import PoolRig
from recording_test import WithRecorders, fetch
from rig import HOLDFAST, free_port

WIDTH, HEIGHT, FPS, BITS = 128, 64, 10, 16
LOW_HZ, HIGH_HZ = 400, 1800  # which is no overtone of the other
SAMPLES_A_SECOND, LOUDNESS = 8000, 2**14
SRT = ctypes.CDLL("libsrt-gnutls.so.1.5")
SRTO_SNDSYN, SRTO_RCVSYN, SRTO_LATENCY, SRTO_PASSPHRASE, SRTO_STREAMID, SRTS_CONNECTED = 1, 2, 23, 26, 46, 5


def at(seconds):
    return datetime.fromtimestamp(seconds, UTC).isoformat()


def stripes(number):
    return b"".join(bytes([235 if number >> bit & 1 else 16]) * (WIDTH // BITS) for bit in range(BITS)) * (HEIGHT // 2)


def number_in(half):
    row = half[HEIGHT // 4 * WIDTH:]
    return sum((row[(2 * bit + 1) * WIDTH // BITS // 2] > 128) << bit for bit in range(BITS))


def make_clip(room, before_s, after_s, key_s):
    """Gives its MPEG-TS in messages, each with the time from the hour at which all of it has been made."""
    pictures = b"".join(stripes(room) + stripes(each) for each in range((before_s + after_s) * FPS))
    tone = f"aevalsrc='0.5*sin(2*PI*t*if(lt(t,{before_s}),{LOW_HZ},{HIGH_HZ}))':s=16000:d={before_s + after_s}"
    clip = subprocess.run(
        ["ffmpeg", "-v", "error", "-f", "rawvideo", "-pix_fmt", "gray", "-s", f"{WIDTH}x{HEIGHT}", "-r", str(FPS),
         "-i", "-", "-f", "lavfi", "-i", tone, "-c:v", "libx264", "-preset", "ultrafast", "-tune", "zerolatency",
         "-g", str(key_s * FPS), "-threads", "1", "-pix_fmt", "yuv420p", "-c:a", "aac", "-aac_coder", "fast",
         "-pes_payload_size", "0", "-f", "mpegts", "-"], input=pictures, capture_output=True, check=True).stdout
    packets, stamp, first_picture = [], 0, None
    for packet in (clip[each:each + 188] for each in range(0, len(clip), 188)):
        pes = packet[5 + packet[4] if packet[3] & 0x20 else 4:]
        if packet[1] & 0x40 and pes.startswith(b"\0\0\1"):
            high, middle, low = struct.unpack_from(">BHH", pes, 9)
            stamp = max(stamp, own := ((high & 14) << 29 | middle >> 1 << 15 | low >> 1) / 90_000)
            first_picture = first_picture or (pes[3] == 0xe0 and own)
        packets.append((stamp, packet))
    messages = []
    for stamp, group in itertools.groupby(packets, lambda each: each[0]):
        whole = b"".join(packet for _, packet in group)
        messages += [(stamp - first_picture - before_s + 0.13, whole[each:each + 1316])
                     for each in range(0, len(whole), 1316)]
    return messages


class SrtOutput:
    """Calls again by itself, as a room's encoder does."""

    def __init__(self, url, latency_ms=120):
        self.url, self.latency_ms = urllib.parse.urlsplit(url), latency_ms
        self.socket, self.dialled_at, self.is_up, self.calls = None, 0, False, 0

    def dial(self):
        self.close()
        self.socket, self.dialled_at = SRT.srt_create_socket(), time.monotonic()
        query = dict(urllib.parse.parse_qsl(self.url.query))
        for option, value in {SRTO_SNDSYN: bytes(4), SRTO_RCVSYN: bytes(4), SRTO_STREAMID: query["streamid"].encode(),
                              SRTO_LATENCY: struct.pack("i", self.latency_ms),
                              SRTO_PASSPHRASE: query["passphrase"].encode()}.items():
            assert SRT.srt_setsockflag(self.socket, option, value, len(value)) == 0
        host = socket.inet_aton(self.url.hostname)
        name = struct.pack("H", socket.AF_INET) + struct.pack(">H4s8x", self.url.port, host)
        SRT.srt_connect(self.socket, name, len(name))

    def send(self, message):
        was_up, self.is_up = self.is_up, self.socket is not None and SRT.srt_getsockstate(self.socket) == SRTS_CONNECTED
        self.calls += self.is_up and not was_up
        if self.is_up:
            SRT.srt_send(self.socket, message, len(message))
        elif time.monotonic() > self.dialled_at + 1:
            self.dial()

    def close(self):
        if self.socket is not None:
            SRT.srt_close(self.socket)


class RtmpOutput:
    calls = 1

    def __init__(self, url):
        self.sender = subprocess.Popen(["ffmpeg", "-v", "error", "-analyzeduration", "500000", "-f", "mpegts", "-i",
                                        "-", "-c", "copy", "-flush_packets", "1", "-f", "flv", url],
                                       stdin=subprocess.PIPE, bufsize=0)

    def send(self, message):
        self.sender.stdin.write(message)

    def close(self):
        self.sender.kill()
        self.sender.communicate()


def send_clips(hour, rooms, ended):
    """Each is a clip, its outputs, and how late it sends what it made at a time. Gives the most that it fell behind."""
    schedule = sorted(((hour + made + late(made), message, outputs) for clip, outputs, late in rooms
                       for made, message in clip), key=lambda each: each[0])
    began_at, behind = time.time(), 0
    for due, message, outputs in schedule:
        if due < began_at:
            continue
        if ended.wait(max(due - time.time(), 0)):
            break
        for output in outputs:
            output.send(message)
        behind = max(behind, time.time() - due)
    for _, outputs, _ in rooms:
        for output in outputs:
            output.close()
    return behind


@dataclass
class Got:
    """What a lecture's recording has. Times are from the hour."""

    rooms: set
    pictures: list
    tones: set


class RoomRig(WithRecorders, ControlTest):
    reader, kill_host, processes = READER, PoolRig.kill_host, PoolRig.processes
    AGENTS, RELAYS = 2, 3

    def setUp(self):
        super().setUp()
        SRT.srt_startup()
        SRT.srt_setloglevel(0)
        self.control = self.serve_control()
        self.ingest_ports = {number: (free_port(), free_port()) for number in (1, 2)}
        with self.hosts_config.open("a") as config:
            for number, (srt, rtmp) in self.ingest_ports.items():
                config.write(f'[ingests.{number}]\nlisten = "127.0.0.1:{srt}"\nrtmp_listen = "127.0.0.1:{rtmp}"\n')
        self.ingests = {number: self.serve_ingest(number) for number in self.ingest_ports}
        self.agents, self.logs = {}, []
        for number in range(1, self.AGENTS + 1):
            self.serve_agent(number)
        for number in range(1, self.RELAYS + 1):
            self.serve_relay(number)
        self.ports, self.recorders = {1: (free_port(), free_port())}, {}
        self.serve_recorder(1)
        self.until_hosts(self.AGENTS + self.RELAYS + 3)

    def serve_agent(self, number):
        agent = self.start(HOLDFAST, "agent", "--config", self.hosts_config, "--id", number, "--max-leaders", 32,
                           "--address", f"{own_loopback()}:{FIRST_PORT}", "--threads", 1, process_group=0)
        self.addCleanup(self.kill_host, agent)
        self.agents[number] = agent
        self.logs.append((number, agent.log))

    def start_recorder(self, number, *arguments):
        address, listen = (f"127.0.0.1:{port}" for port in self.ports[number])
        return self.serve("recorder", "--config", self.hosts_config, "--id", number, "--address", address, "--listen",
                          listen, *arguments)

    def serve_ingest(self, number):
        return self.serve("ingest", "--config", self.hosts_config, "--id", number)

    def add_room(self, name, **more):
        """Gives its keys."""
        return self.api(f"/rooms/{self.api('/rooms', {'room': name} | more)['id']}/keys", "")

    def make_clips(self, count, before_s, after_s, key_s=2):
        with ThreadPoolExecutor() as pool:
            return list(pool.map(lambda room: make_clip(room, before_s, after_s, key_s), range(count)))

    def book_turn(self, room, number, hour):
        """Gives the lectures before and after the hour."""
        return [self.api("/lectures", {"stream": f"{stream}-{number}", "room": room, "from": at(start), "record": True,
                                       "until": at(start + 600), "class_size": 1, "max_mbps": 0.5})["lecture"]
                for stream, start in (("early", hour - 600), ("late", hour))]

    def send(self, hour, rooms):
        """As send_clips() does, until the test ends."""
        ended = threading.Event()
        sender = threading.Thread(target=send_clips, args=[hour, rooms, ended])
        sender.start()
        self.addCleanup(sender.join)
        self.addCleanup(ended.set)

    def caption(self, token, text):
        return post_caption(self.place(3), token, text)

    def got(self, lecture, before_s):
        """Of one that has ended."""
        return got_from(self.archive(1, lecture), self.folder / f"{lecture}.mp4", before_s)


def post_caption(place, token, text):
    return fetch(f"http://{place}/captions", {"Authorization": f"Bearer {token}"}, text.encode())[0]


def got_from(archive, film, before_s):
    film.unlink(missing_ok=True)
    subprocess.run([HOLDFAST, "export", archive, "-o", film], capture_output=True)

    def decode(*form):
        return subprocess.run(["ffmpeg", "-v", "error", "-i", film, *form, "-"], capture_output=True).stdout
    video = decode("-vsync", "passthrough", "-s", f"{WIDTH}x{HEIGHT}", "-pix_fmt", "gray", "-f", "rawvideo")
    half = WIDTH * HEIGHT // 2
    numbers = [number_in(video[each:each + half]) for each in range(0, len(video), half)]
    sound = array.array("h", decode("-ac", "1", "-ar", str(SAMPLES_A_SECOND), "-f", "s16le"))
    return Got(set(numbers[::2]), [each / FPS - before_s for each in numbers[1::2]], tones_in(sound))


def tones_in(sound):
    """Those that have an eighth of their strength in any 20 ms. A click, as after a loss, is as strong beside them."""
    step = SAMPLES_A_SECOND // 50
    waves = {tone + off: [cmath.rect(2 / step, math.tau * (tone + off) * n / SAMPLES_A_SECOND) for n in range(step)]
             for tone in (LOW_HZ, HIGH_HZ) for off in (-200, 0, 200)}

    def is_in(part, tone):
        strengths = (abs(sum(map(operator.mul, part, waves[tone + off]))) for off in (0, -200, 200))
        return (own := next(strengths)) > LOUDNESS / 8 and own > 1.5 * max(strengths)
    return {tone for tone in (LOW_HZ, HIGH_HZ)
            if any(is_in(sound[start:start + step], tone) for start in range(0, len(sound), step))}
