"""Students of the rooms' lectures, written from docs/protocol.md. They note what they see and hear, and post."""

import io
import time
from collections.abc import Iterator
from contextlib import suppress
from random import Random
from secrets import randbits
from socket import socket

import marks
from borrowed import protocol
from campus import Campus
from hosts import ROLES
from record import Entry

SOUND, POST, RECEIPT, SHEET = 4, 160, 161, 162
FRAME = protocol.FRAME + ", level, reference:id, read_slot:1, refresh_slot:1"
INNER = 0
QUESTION_EACH_S, REPEAT_S = 14, 0.5
MOST_A_MINUTE, LONGEST_QUESTION = 5, 280


def read_id(stream: io.BytesIO) -> str:
    return stream.read(8)[::-1].hex()


def read_sheet(stream: io.BytesIO) -> Entry:
    def each_item() -> Iterator[int]:
        yield from range(protocol.read_number(stream))

    number = protocol.read_number
    return {"revision": number(stream), "poll": read_id(stream), "choices": number(stream),
            "is_open": stream.read(1)[0], "counts": [number(stream) for _ in each_item()],
            "votes": {read_id(stream): number(stream) for _ in each_item()}}


class Viewer(protocol.Client):  # type: ignore[misc]
    """It keeps the payloads that a player would decode."""

    def __init__(self, connection: socket, ticket: str) -> None:
        super().__init__(connection, ticket)
        self.payloads: list[bytes] = []
        self.packets: dict[int, bytes] = {}
        self.confirmed: set[int] = set()
        self.decoded = (0, 0)
        self.shown = (0, 0)  # its epoch, and when it was captured
        self.unshown: set[int] = set()  # places in `payloads`

    def confirm(self, sealed: bytes) -> None:
        frame = protocol.read(FRAME, sealed)
        if frame["epoch"] != self.decoded[0]:
            self.confirmed.clear()
            self.state["newest_spine"] = 0
        super().confirm(sealed)
        self.confirmed = {each for each in self.confirmed if self.state["newest"] - each < 128}
        self.pieces.pop((frame["id"], frame["kind"]), None)
        if frame["epoch"] != self.decoded[0] or frame["id"] > self.decoded[1]:
            self.decoded = frame["epoch"], frame["id"]
            if frame["epoch"] == self.shown[0] and frame["captured"] < self.shown[1]:
                self.unshown.add(len(self.payloads))
            else:
                self.shown = frame["epoch"], frame["captured"]
            self.payloads.append(frame["data"])

    def hear(self, stream: io.BytesIO) -> None:
        stream.read(4)
        for _ in range(protocol.read_number(stream)):
            captured = protocol.read_number(stream)
            self.packets.setdefault(captured, stream.read(protocol.read_number(stream)))


class Pupil:
    """One device of a student. It repeats each post until its receipt comes, at whichever relay seats it."""

    def __init__(self, campus: Campus, random: Random, course: Entry, who: str, ticket: str) -> None:
        self.campus, self.random, self.course, self.ticket = campus, random, course, ticket
        self.names = {"who": who, "lecture": course["lecture"]}
        self.pending: dict[tuple[str, bool], Entry] = {}
        self.voted: set[str] = set()
        self.sheet: Entry = {}
        self.asks_at = self.repeats_at = 0.0

    def post(self, topic: str, choice: int = 0, text: str = "") -> None:
        self.pending[topic, bool(text)] = self.campus.note("post", topic=topic, choice=choice, text=text, **self.names)

    def ask(self) -> None:
        """The chatty student goes past the limits of a question's length, and of questions in a minute."""
        texts = [f"{self.names['who']} asks <b>\"{time.time()}\"</b>, é"]
        if self.names["who"] == "chatty":
            texts = ["x" * (LONGEST_QUESTION + 1), *(texts * (MOST_A_MINUTE + 1))]
        for text in texts:
            self.post(f"{randbits(64):016x}", text=text)
        self.asks_at = time.time() + QUESTION_EACH_S * (10 if len(texts) > 1 else 1)

    def take(self, host: str, viewer: Viewer, message: bytes) -> None:
        stream = io.BytesIO(message[1:])
        if message[0] == SOUND:
            viewer.hear(stream)
        elif message[0] == RECEIPT:
            topic, (is_question, outcome, choice) = read_id(stream), stream.read(3)
            self.pending.pop((topic, bool(is_question)), None)
            self.campus.note("receipt", host=host, topic=topic, is_question=is_question, outcome=outcome,
                             choice=choice, **self.names)
        elif message[0] == SHEET and (sheet := read_sheet(stream)) != self.sheet:
            self.sheet = sheet
            self.campus.note("sheet", host=host, **sheet, **self.names)
            topics = dict.fromkeys(sheet["votes"], 1) | ({sheet["poll"]: sheet["choices"]} if sheet["is_open"] else {})
            for topic in set(topics) - self.voted:
                self.voted.add(topic)
                self.post(topic, self.random.randrange(topics[topic]))

    def is_over(self) -> bool:
        return bool(time.time() > self.course["until"] + 8 or self.campus.closing.is_set())

    def watch(self, host: str, viewer: Viewer) -> None:
        hello = {"version": protocol.VERSION, "stream": self.course["stream"], "viewer": randbits(64)}
        viewer.send(protocol.HELLO, "Hello", hello)
        while not self.is_over():
            viewer.step()
            while viewer.other_messages:
                self.take(host, viewer, viewer.other_messages.pop(0))
            if viewer.sequence and time.time() > self.asks_at:
                self.ask()
            if self.pending and time.time() > self.repeats_at:
                self.repeats_at = time.time() + REPEAT_S
                for post in list(self.pending.values())[:8]:
                    fields = post | {"topic": int(post["topic"], 16), "late": int(1e6 * (time.time() - post["at"]))}
                    viewer.send_bytes(bytes([POST]) + protocol.write(protocol.layout("ForumPost"), fields))

    def attend(self) -> None:
        visits = []
        while not self.is_over():
            door = self.campus.ask("pupil's door", self.random.choice(ROLES["relay"]), f"/join?ticket={self.ticket}")
            for contact in door["answer"].get("contacts", [])[:1]:
                host, sent = contact.split(".")[0], time.time()
                with suppress(OSError, IndexError, AssertionError), self.campus.connect(host, 3) as link:
                    viewer = Viewer(link, self.ticket)
                    visits.append((host, sent, viewer))
                    with viewer.incoming:
                        self.watch(host, viewer)
            time.sleep(0.3)
        origin = self.course["origin"]
        for host, sent, viewer in visits:
            pictures = marks.decode(marks.as_ivf(viewer.payloads), origin, False)[0] if viewer.payloads else []
            samples = marks.decode_opus([viewer.packets[each] for each in sorted(viewer.packets)])
            tones = marks.read_tones(samples, origin, self.course["from"] + 30)
            self.campus.note("visit", sent=sent, host=host, frames=len(viewer.payloads),
                             pictures=[each for at, each in pictures if round(marks.FPS * at) not in viewer.unshown],
                             tones=sorted({tone for _, tone in tones}), **self.names)
