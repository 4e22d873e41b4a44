"""Where everything is in a load test on many hosts, as plan.py wrote it down."""

import json
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("HOLDFAST", ROOT / "build/holdfast"))
FLEET_PORT = 7400
ADMIN_PORT = 7410
PROBE_PORT = 7420
RECORDS_PORT = 7430
VIEWER_PORT = 7443
# Each lecture's encoders add its index to these.
ENCODER_PORTS = 7500
ENCODER_ADMIN_PORTS = 7600
MOST_LECTURES = 100
ENCODERS_S, RELAYS_S, SWARM_S = 21, 20, 15  # how long before the run each starts


@dataclass(frozen=True)
class Lecture:
    stream: str
    hosts: list[str]  # of its encoders, by their slots
    screen_lead_s: float  # how long before the run its screen began
    flags: list[str]  # its rates and delay
    id: str | None  # if the scenario names its lectures


@dataclass(frozen=True)
class Layout:
    encoder_hosts: list[str]
    relays: dict[int, str]  # their hosts, by their ids
    viewer_hosts: list[str]  # with none, each relay's host runs the viewers whose home it is
    judge: str
    duration_s: float
    admin_token: str
    lectures: list[Lecture]
    environment: dict[str, str]  # of the relays and the swarms
    faults: list[dict[str, Any]]  # as faults.py writes them

    @staticmethod
    def load(plan: Path) -> "Layout":
        fields = json.loads((plan / "layout.json").read_text())
        return Layout(**fields | {"relays": {int(relay): host for relay, host in fields["relays"].items()},
                                  "lectures": [Lecture(**lecture) for lecture in fields["lectures"]]})

    @property
    def hosts(self) -> list[str]:
        return [*self.encoder_hosts, *self.relays.values(), *self.viewer_hosts]

    def role_of(self, host: str) -> str:
        return "encoder" if host in self.encoder_hosts else "viewer" if host in self.viewer_hosts else "relay"
