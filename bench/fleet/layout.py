"""Where everything is in a load test on many hosts, as plan.py wrote it down."""

import json
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("HOLDFAST", ROOT / "build/holdfast"))
ENCODER_HOSTS = 2  # the first two hosts run an encoder each, and nothing else
ENCODER_PORT = 7400
ENCODER_ADMIN_PORT = 7410
PROBE_PORT = 7420
RECORDS_PORT = 7430
# Each relay adds its id to these.
VIEWER_PORTS = 10000
FLEET_PORTS = 12000
ADMIN_PORTS = 14000
MOST_RELAYS = 2000


@dataclass(frozen=True)
class Layout:
    hosts: list[str]
    relays_per_host: int
    duration_s: float
    admin_token: str
    ticket: str
    faults: list[dict[str, Any]]

    @staticmethod
    def load(plan: Path) -> "Layout":
        return Layout(**json.loads((plan / "layout.json").read_text()))

    @property
    def relay_hosts(self) -> int:
        return len(self.hosts) - ENCODER_HOSTS

    @property
    def relays(self) -> range:
        return range(self.relay_hosts * self.relays_per_host)

    def host_of(self, relay: int) -> str:
        return self.hosts[ENCODER_HOSTS + relay // self.relays_per_host]

    def relays_on(self, host: int) -> range:
        first = (host - ENCODER_HOSTS) * self.relays_per_host
        return range(first, first + self.relays_per_host) if host >= ENCODER_HOSTS else range(0)
