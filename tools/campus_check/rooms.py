"""Rooms that send without a break, and in each one recorded lecture after another, with its class and instructor."""

import subprocess
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from random import Random

import marks
from borrowed import until
from campus import Campus
from hosts import ROLES
from instructors import Instructor
from office import booking
from pupils import Pupil
from record import Entry

COUNT, LENGTH_S, NOTICE_S = 2, 60, 20
STUDENTS = ("ada", "ada", "bo", "chatty")  # the first has two devices


class Rooms:
    def __init__(self, campus: Campus, random: Random) -> None:
        self.campus, self.seed, self.origin = campus, random.random(), int(time.time())
        self.courses: list[Entry] = []
        self.instructors: list[Instructor] = []
        self.pool = ThreadPoolExecutor(96)
        self.tasks: list[Future[None]] = []
        self.senders: list[subprocess.Popen[bytes]] = []
        self.timetables = [self.start(partial(self.keep_busy, room)) for room in range(COUNT)]

    def start(self, work: Callable[[], None]) -> Future[None]:
        task = self.pool.submit(work)
        task.add_done_callback(Future.result)  # logs a failure at once
        return task

    def settle(self, what: str, path: str, body: Entry | str) -> Entry:
        """Repeats a request of the operator's until it is done or refused."""
        while True:
            done = self.campus.ask(what, Random().choice(self.campus.controls), path, body, timeout_s=10)
            if 0 < done["status"] < 500 or self.campus.closing.wait(0.3):
                return dict(done["answer"])

    def set_up(self, room: int) -> None:
        keys = self.settle("setup", f"/rooms/{self.settle('setup', '/rooms', {'room': f'Room {room}'})['id']}/keys", "")
        urls = [keys["presenter_urls"][0], keys["backup_urls"][0]]
        with (self.campus.folder / f"room-{room}.log").open("w") as log:
            self.senders.append(subprocess.Popen(marks.sender(room, self.origin, urls), stderr=log))

    def keep_busy(self, room: int) -> None:
        self.set_up(room)
        start = self.origin + NOTICE_S + room * LENGTH_S // 2
        while not self.campus.closing.wait(start - NOTICE_S - time.time()):
            stream = f"room{room}-{start - self.origin}"
            fields = booking(stream, start, LENGTH_S, room=f"Room {room}", record="yes", max_mbps=0.5)
            if lecture := self.settle("booking", "/lectures", fields).get("lecture"):
                self.campus.ask("clash", self.campus.controls[-1], "/lectures",
                                booking(f"clash-{stream}", start + 10, LENGTH_S, room=f"room-{room}"), lecture=lecture)
                self.begin(self.campus.note("course", lecture=lecture, stream=stream, room=room, origin=self.origin,
                                            until=start + LENGTH_S, **{"from": start}))
            start += LENGTH_S

    def begin(self, course: Entry) -> None:
        def link(**fields: str) -> str:
            span = booking(course["stream"], time.time())
            return str(self.settle("setup", "/tickets", {"stream": span["stream"], "until": span["until"]} | fields)
                       .get("ticket"))

        random = Random(f"{self.seed} {course['stream']}")
        instructor = Instructor(self.campus, random, course, link(role="instructor"), link())
        self.courses.append(course)
        self.instructors.append(instructor)
        pupils = [Pupil(self.campus, Random(random.random()), course, who, link(**{"for": who})) for who in STUDENTS]
        self.tasks += [self.start(each.attend) for each in pupils]
        self.campus.closing.wait(course["from"] - time.time())
        self.tasks += [self.start(partial(instructor.trespass, self.courses)), self.start(instructor.moderate),
                       self.start(instructor.go_off_the_record), self.start(instructor.edit)]

    def finish(self) -> None:
        """Ends the last lectures, and reads what has become of all."""
        for task in self.timetables:
            task.result()
        for task in self.tasks:
            task.result()
        for course in self.courses:
            if course["until"] > time.time():
                self.campus.ask("dismissal", self.campus.controls[0], f"/lectures/{course['lecture']}/end", "")
        for sender in self.senders:
            sender.kill()

    def read_all(self) -> None:
        def read(instructor: Instructor) -> None:
            until("its forum", lambda: 0 < instructor.read_forum()["status"] < 500)
            for host in ROLES["recorder"]:
                last = until("its recording", lambda: (play := instructor.replay(host))["is_whole"] and play)
                self.campus.note(**last | {"what": "last play"})

        for _ in range(30):
            lines = self.campus.command("recordings", "recording", "list")["output"].splitlines()
            if not any(" coding " in line and " room" in line for line in lines):
                break
            time.sleep(2)
        list(self.pool.map(read, self.instructors))
