"""Where everything is in a load test on many hosts, as plan.py wrote it down."""

import json
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("HOLDFAST", ROOT / "build/holdfast"))
ENCODER_HOSTS = 2  # the first two hosts run an encoder of each lecture, and nothing else
FLEET_PORT = 7400
ADMIN_PORT = 7410
PROBE_PORT = 7420
RECORDS_PORT = 7430
VIEWER_PORT = 7443
# Each lecture's encoders add its index to these.
ENCODER_PORTS = 7500
ENCODER_ADMIN_PORTS = 7600
MOST_LECTURES = 100


def read_lectures(plan: Path) -> dict[str, Any]:
    """Those of its bulletin, by their streams. Only a plan of several lectures has one."""
    lectures = json.loads((plan / "bulletin").read_text().partition("\n")[2])["lectures"]
    return {lecture["booking"]["stream"]: lecture | {"id": name} for name, lecture in lectures.items()}


@dataclass(frozen=True)
class Layout:
    hosts: list[str]  # after the encoders', one for each relay, by its id
    judge: str
    duration_s: float
    admin_token: str
    streams: list[str]  # of the lectures
    environment: dict[str, str]  # of the relays and the swarms
    faults: list[dict[str, Any]]  # as a scenario's events

    @staticmethod
    def load(plan: Path) -> "Layout":
        return Layout(**json.loads((plan / "layout.json").read_text()))

    @property
    def relay_hosts(self) -> list[str]:
        return self.hosts[ENCODER_HOSTS:]

    @property
    def relays(self) -> range:
        return range(len(self.relay_hosts))
