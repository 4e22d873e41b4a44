"""Students who try their links at every relay and recorder, and the operator who revokes some of them."""

import threading
import time
from contextlib import suppress
from random import Random
from secrets import randbits

from borrowed import protocol
from campus import Campus
from hosts import ROLES, role_of

NAMES = [f"student-{number}" for number in range(300)]


class Tickets:
    """Those that are tried, each with the name of its holder."""

    def __init__(self) -> None:
        self.issued: list[tuple[str, str, str]] = []

    def add(self, who: str, lecture: str, ticket: str) -> None:
        self.issued.append((who, lecture, ticket))

    def pick(self, random: Random) -> tuple[str, str, str]:
        return random.choice(random.choice([self.issued, self.issued[-3:], self.issued[:4]]))


def knock(campus: Campus, random: Random, tickets: Tickets, host: str) -> None:
    path = "/join" if role_of(host) == "relay" else "/recordings"
    for _ in campus.rounds(0.06):
        who, lecture, ticket = tickets.pick(random)
        campus.ask("door", host, f"{path}?ticket={ticket}", who=who, lecture=lecture)


def sit(campus: Campus, host: str, who: str, stream: str, ticket: str) -> None:
    """Watches on a WebSocket until it is closed, and notes when its last frame came."""
    sent, frames, last_frame = time.time(), 0, None
    with suppress(OSError, IndexError, AssertionError), campus.connect(host, 15) as link:
        client = protocol.Client(link, ticket)
        with client.incoming:
            hello = {"version": protocol.VERSION, "stream": stream, "viewer": randbits(64)}
            client.send(protocol.HELLO, "Hello", hello)
            while time.time() < sent + 25 and not campus.closing.is_set():
                client.step()
                if len(client.confirmed) > frames:
                    frames, last_frame = len(client.confirmed), time.time()
    campus.note("seat", sent=sent, host=host, who=who, frames=frames, last_frame=last_frame)


def enrol(campus: Campus, stream: str) -> list[str]:
    return campus.output("ticket", "--bare", "--stream", stream, "--for", *NAMES).split()


def revoke_students(campus: Campus, random: Random, tickets: Tickets, stream: str, lecture: str,
                    links: list[str]) -> None:
    """Each takes a seat and is revoked. Every third is let in again later."""
    for number, who, ticket in zip(campus.rounds(0), NAMES, links):
        tickets.add(who, lecture, ticket)
        door = campus.ask("door", random.choice(ROLES["relay"]), f"/join?ticket={ticket}", who=who, lecture=lecture)
        for contact in door["answer"].get("contacts", [])[:1]:
            threading.Thread(target=sit, args=[campus, contact.split(".")[0], who, stream, ticket]).start()
        time.sleep(3)
        campus.command("revoke", "revoke", "--student", who, who=who)
        if number % 3 == 2:
            campus.command("undo", "revoke", "--undo", "--student", NAMES[number - 1], who=NAMES[number - 1])
