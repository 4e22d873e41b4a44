"""A student who plays a room's recording, and notes when each of its pictures and sounds was made."""

import http.client
import re
import time
from collections.abc import Sequence
from functools import cache

import marks
from campus import Campus
from network import dns_name
from record import Entry

Marks = Sequence[tuple[float, tuple[int, float]]]


@cache
def read_segment(film: bytes, origin: int, near: float) -> tuple[Marks, Marks]:
    pictures, samples = marks.decode(film, origin, True)
    return pictures, marks.read_tones(samples, origin, near)


def download(campus: Campus, host: str, folder: str) -> list[tuple[float, bytes]]:
    """Each segment that is served, with its time in the player."""
    connection = http.client.HTTPConnection(dns_name(host))
    connection.sock = campus.connect(host, 5)

    def get(name: str) -> bytes:
        connection.request("GET", folder + name)
        response = connection.getresponse()
        body = response.read()
        return body if response.status == 200 else b""

    segments, start, length, init = [], 0.0, 0.0, b""
    try:
        for line in get("index.m3u8").decode().splitlines():
            if found := re.match(r'#EXT-X-MAP:URI="([^"]+)', line):
                init = get(found[1])
            elif found := re.match(r"#EXTINF:([\d.]+)", line):
                length = float(found[1])
            elif line and not line.startswith("#"):
                if init and (body := get(line)):
                    segments.append((start, init + body))
                start += length
    finally:
        connection.close()
    return segments


def play(campus: Campus, course: Entry, host: str, ticket: str) -> Entry:
    """Its `pictures` and `tones` have their times in the player, their rooms and when they were made."""
    sent = time.time()
    listing = campus.ask("listing", host, f"/recordings?ticket={ticket}", lecture=course["lecture"])
    listed = listing["answer"].get("recordings", [])
    segments, is_whole = [], listing["status"] == 200
    for recording in listed:
        try:
            segments += download(campus, host, recording["url"])
        except (OSError, http.client.HTTPException):
            is_whole = False
    at = time.time()
    read = [(start, *read_segment(film, course["origin"], course["from"] + 30)) for start, film in segments]
    return campus.note("played", sent=sent, at=at, host=host, lecture=course["lecture"], is_whole=is_whole,
                       listed=[each["lecture"] for each in listed],
                       pictures=[(round(start + since, 3), *each) for start, its, _ in read for since, each in its],
                       tones=[(round(start + since, 3), *each) for start, _, its in read for since, each in its])
