"""The students and captioners of change.py. They run in processes of their own, so that none waits for another."""

import math
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any, NamedTuple

from person import Person
from rig import until
from room_rig import post_caption


class Door(NamedTuple):
    place: str  # HOST:PORT of one of the lecture's relays
    stream: str
    ticket: str
    caption_token: str


class Seen(NamedTuple):
    """Times are from the hour."""

    was_seated: bool
    live_s: float
    answers: tuple[int, int]  # to a caption that is too soon for the late lecture, and one too late for the early
    too_soon_s: float


def attend(hour: int, until_s: float, early: Door, late: Door) -> Seen:
    def sleep_until(from_the_hour: float) -> None:
        time.sleep(max(hour + from_the_hour - time.time(), 0))

    def connect() -> Any:
        host, port = late.place.split(":")
        with suppress(AssertionError):
            return Person(owner, int(port), late.ticket, 1, late.stream, host=host)

    def caption(door: Door, at_s: float) -> tuple[int, float]:
        sleep_until(at_s)
        began_s = time.time() - hour
        return post_caption(door.place, door.caption_token, "Of the other class."), began_s

    owner = unittest.TestCase()
    student = until("a seat", connect).client
    with ThreadPoolExecutor(2) as captioners:
        too_soon, too_late = captioners.submit(caption, late, -1.5), captioners.submit(caption, early, 0)
        sleep_until(-1.5)
        was_seated = student.sequence > 0
        while not student.confirmed and time.time() < hour + until_s:
            time.sleep(0.02)
        live_s = time.time() - hour if student.confirmed else math.inf
    sleep_until(until_s)
    owner.doCleanups()
    return Seen(was_seated, live_s, (too_soon.result()[0], too_late.result()[0]), too_soon.result()[1])


def attend_all(hour: int, until_s: float, turns: list[list[Door]]) -> list[Seen]:
    with ThreadPoolExecutor(len(turns)) as pool:
        return list(pool.map(lambda turn: attend(hour, until_s, *turn), turns))
