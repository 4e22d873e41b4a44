"""The lectures that last the whole run, with their presenters, students and captioners."""

import json
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from random import Random

from borrowed import ROOT, until
from campus import Campus
from hosts import ROLES
from network import dns_name
from office import HOUR, booking
from record import Entry

STREAMS = ("page", "hall", "test")
JOINS_UNTIL_S = 230


@dataclass
class Lecture:
    stream: str
    id: str
    ticket: str
    keys: Entry


def book(campus: Campus, stream: str, length_s: int = HOUR, **more: object) -> Lecture:
    start = int(time.time())
    lecture = campus.ask("open", campus.controls[0], "/lectures", booking(stream, start, length_s, **more),
                         who=stream, until=start + length_s)["answer"]["lecture"]
    return Lecture(stream, lecture, campus.output("ticket", "--bare", "--lecture", lecture),
                   campus.ask("setup", campus.controls[-1], f"/lectures/{lecture}/keys", "")["answer"])


def until_live(campus: Campus, lecture: Lecture) -> None:
    until(f"{lecture.stream} to be live", lambda: "live" == campus.ask(
        "setup", campus.controls[0], f"/lectures/{lecture.id}")["answer"].get("state"))


def open_pages(campus: Campus, page: Lecture, hall: Lecture) -> subprocess.Popen[str]:
    orders = {"trust": (campus.folder / "key.hash").read_text().strip(), "presenter": page.keys["presenter_page"],
              "hall": [hall.keys["presenter_urls"][0], hall.keys["backup_urls"][1]],
              "students": {who: campus.output("ticket", "--stream", page.stream, "--for", who).split()[-1]
                           for who in ("ada", "student-12")}}
    return subprocess.Popen(["node", Path(__file__).with_name("pages.mjs"), json.dumps(orders)], text=True,
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def follow_pages(campus: Campus, pages: subprocess.Popen[str]) -> None:
    for line in pages.stdout or ():
        campus.note(**json.loads(line))


def start_swarm(campus: Campus, lectures: list[Lecture], size: int, seed: int) -> subprocess.Popen[bytes]:
    """Half of each class is there from the start, and the rest keep coming."""
    scenario = json.loads((ROOT / "scenarios/lecture-small.json").read_text())
    relays, half = [1, len(ROLES["relay"])], max(1, size // 8)
    scenario["links"]["tcp"] = scenario["links"]["wired"] | {"udp_blocked": True}
    joins = [{"from_s": 0, "to_s": end_s, "count": half} for end_s in (2, JOINS_UNTIL_S)]
    scenario.update(
        duration_s=1800, events=[], checks={}, encoders=2, lectures=[{"name": each.stream} for each in lectures],
        sites=[scenario["sites"][0] | {"relays": relays, "max_viewers": 1000}],
        cohorts=[{"name": f"{each.stream}-{link}", "lecture": each.stream, "link": link, "count": 2 * half,
                  "relays": relays, "joins": joins} for each in lectures for link in ("campus", "home", "far", "tcp")])
    (campus.folder / "classes.json").write_text(json.dumps(scenario))
    with (campus.folder / "swarm.log").open("w") as log:
        return subprocess.Popen(
            [campus.program, "swarm", "classes.json", "--seed", str(seed), "--records", "records/swarm", "--threads=2",
             "--ca-file", "ca.crt", "--relay", ",".join(f"https://{dns_name(each)}:443" for each in ROLES["relay"]),
             "--ticket", lectures[0].ticket, "--lecture-tickets", ",".join(each.ticket for each in lectures)],
            cwd=campus.folder, stdout=log, stderr=log)


def caption(campus: Campus, random: Random, lecture: Lecture) -> None:
    token = {"Authorization": f"Bearer {lecture.keys['caption_token']}"}
    for number in campus.rounds(1):
        campus.ask("caption", random.choice(ROLES["relay"]), "/captions", f"{lecture.stream} {number}", token,
                   lecture=lecture.id)
