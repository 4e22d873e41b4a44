"""What every host of poll.py knows beforehand: the class, the campus's files, and what happens when."""

import base64
import hmac
import json
import secrets
import subprocess
import sys
import time
import tomllib
from collections import Counter
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import NamedTuple

SOURCE = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(SOURCE / "bench/fleet"))
from plan import write_certificates  # noqa: E402

STREAM = "algebra"
ADMIN_PORT, FLEET_PORT, CONTROL_PORT, VIEWER_PORT, AGENT_PORT, INGEST_PORT = 7402, 7403, 7404, 7443, 7500, 7599
ANSWER_WITHIN_S, JOINS_A_SECOND, SETTLES_S = 8, 400, 10
# From the start of a phase with kills:
RELAY_DOWN_S, CONTROL_DOWN_S = (3, 20), (5, 8)


class Phase(NamedTuple):
    name: str
    from_s: int
    until_s: int
    has_poll: bool
    victim: int | None  # the relay that is killed, before control is


@dataclass
class Plan:
    control: str  # it runs the encoder too
    relays: list[str]
    students: int
    threads: int
    fps: int
    seed: int

    @staticmethod
    def load(folder: Path) -> "Plan":
        return Plan(**json.loads((folder / "plan.json").read_text()))

    @property
    def joins_s(self) -> int:
        return max(self.students // JOINS_A_SECOND, 5)

    @property
    def phases(self) -> list[Phase]:
        phases = [Phase("the joins", 0, -(-(self.joins_s + SETTLES_S) // 5) * 5, False, None)]
        of_mean_size = len(self.relays) // 4
        for name, lasts_s, has_poll, victim in (
                ("no poll, no fault", 20, False, None), ("a poll", 20, True, None),
                ("a poll and the kills", 35, True, of_mean_size),
                ("the kills with no poll", 35, False, of_mean_size + 1)):
            phases.append(Phase(name, phases[-1].until_s, phases[-1].until_s + lasts_s, has_poll, victim))
        return phases

    def write(self, folder: Path, program: Path, database: str) -> None:
        folder.mkdir(parents=True)
        (folder / "plan.json").write_text(json.dumps(asdict(self)))
        (folder / "class.json").write_text(json.dumps(self.scenario()))
        write_certificates(folder, self.relays)
        keys = tomllib.loads(subprocess.check_output([program, "secret", "--pair"], text=True))
        secret, admin_token, token, platform_secret = (secrets.token_hex(32) for _ in range(4))
        text = f"""fleet = {{secret = "{secret}", admin_token = "{admin_token}"}}
            access = {{platform_secrets = ["{platform_secret}"], platform_audience = "campus"}}
            [control]
            address = ["{self.control}:{CONTROL_PORT}"]
            public_keys = {keys["public_keys"]}\n"""
        (folder / "hosts.toml").write_text(text)
        (folder / "control.toml").write_text(
            f'{text}token = "{token}"\nsigning_keys = {keys["signing_keys"]}\nattendance_days = 30\n'
            + (f'database = "{database}"\n' if database else ""))
        (folder / "link").write_text(platform_ticket(platform_secret))
        (folder / "tickets").write_text(
            "\n".join(platform_ticket(platform_secret, sub=name_of(each)) for each in range(self.students)))

    def scenario(self) -> object:
        scenario = json.loads((SOURCE / "scenarios/lecture-small.json").read_text())
        links = [each["link"] for each in scenario["cohorts"] if scenario["links"][each["link"]]["covered"]
                 for _ in range(each["count"])]
        counts = Counter(links[number * len(links) // self.students] for number in range(self.students))
        relays = [0, len(self.relays) - 1]
        return scenario | {
            "duration_s": self.phases[-1].until_s + 1, "seeds": [self.seed], "events": [],
            "checks": {"key_free_s": [], "refusals": "none"},
            "sites": [scenario["sites"][0] | {"relays": relays, "max_viewers": self.students}],
            "cohorts": [{"name": link, "link": link, "count": count, "relays": relays, "zipf": 0.3,
                         "joins": [{"from_s": 0, "to_s": self.joins_s, "count": count}]}
                        for link, count in counts.items()]}


def name_of(student: int) -> str:
    return f"s{student}"


def platform_ticket(secret: str, **claims: object) -> str:
    def encoded(data: bytes) -> bytes:
        return base64.urlsafe_b64encode(data).rstrip(b"=")
    claims |= {"aud": "campus", "stream": STREAM, "exp": int(time.time()) + 86_400}
    signed = b".".join(encoded(json.dumps(each).encode()) for each in ({"alg": "HS256"}, claims))
    return (signed + b"." + encoded(hmac.digest(secret.encode(), signed, "sha256"))).decode()
