#!/usr/bin/env python3
"""Plays change.py on many hosts, which share nothing but these settings and the time.

usage: HOSTS=IP,IP,... HOST=INDEX KEYS=FILE HOUR=SECONDS_SINCE_1970 [the settings of change.py] spread.py

Run it on each host, 2 minutes or more before the hour. KEYS holds what `holdfast secret --pair` has printed.
The first host runs control, the recorder, the senders and the students, and prints the result. The next two are the
ingest hosts, three more share the relays, and each further one is an agent. For 100 rooms give 16 hosts of 8 cores.
The secrets are those of the tests and nothing has a certificate, so the network must be private.
"""

import json
import os
import time
import tomllib
import unittest
from pathlib import Path
from typing import Any

from change import AFTER_S, Change, busy_seconds  # which puts the rigs on the path
from control_rig import FIRST_PORT, ControlTest
from recording_test import fetch
from rig import HOLDFAST

HOSTS, HOST, HOUR = os.environ["HOSTS"].split(","), int(os.environ["HOST"]), int(os.environ["HOUR"])
FIRST_INGEST, FIRST_RELAY, FIRST_AGENT = 1, 3, 6
CONTROL_PORT, RECORDER_PORT, REPLAY_PORT, INGEST_PORT, VIEWER_PORTS, FLEET_PORTS = 7401, 7402, 7403, 7404, 7500, 7600


def host_of(relay: int) -> int:
    return FIRST_RELAY + relay % (FIRST_AGENT - FIRST_RELAY)


class Spread(Change):
    def setUp(self) -> None:
        ControlTest.setUp(self)
        keys = tomllib.loads(Path(os.environ["KEYS"]).read_text())
        for file in (self.hosts_config, self.config):
            text = file.read_text().replace(f"127.0.0.1:{self.apis[0]}", f"{HOSTS[0]}:{CONTROL_PORT}")
            for name, key in keys.items():
                text = text.replace(str(self.keys[name]), str(key))
            file.write_text(text)
        self.apis: list[int] = [CONTROL_PORT]
        self.agents: dict[int, Any] = {}
        self.mortal: dict[str, Any] = {}
        self.serve_own_part(HOSTS[HOST])

    def serve_own_part(self, own: str) -> None:
        config = ("--config", self.hosts_config, "--id")
        if HOST == 0:
            self.mortal["control"] = self.serve("control", "--config", self.config, "--listen",
                                                f"0.0.0.0:{CONTROL_PORT}")
            # Its copies all start just as the students are timed.
            self.start("nice", "-n", 19, HOLDFAST, "recorder", *config, 1, "--dir", self.folder / "disk-1", "--address",
                       f"{own}:{RECORDER_PORT}", "--listen", f"127.0.0.1:{REPLAY_PORT}", "--advertise", own)
            self.until_hosts(3 + self.RELAYS + len(HOSTS) - FIRST_AGENT)
        elif HOST < FIRST_RELAY:
            ingest = self.serve("ingest", *config, HOST, "--listen", f"{own}:{INGEST_PORT}")
            self.mortal |= {"ingest": ingest} if HOST == FIRST_INGEST else {}
        elif HOST < FIRST_AGENT:
            for relay in (each for each in range(1, self.RELAYS + 1) if host_of(each) == HOST):
                self.serve("relay", *config, relay, "--listen", self.place(relay), "--fleet-listen",
                           f"{own}:{FLEET_PORTS + relay}", "--admin-listen", "127.0.0.1:0", "--egress-mbps", 1000)
        else:
            self.addCleanup(self.kill_host, self.start(
                HOLDFAST, "agent", *config, HOST, "--max-leaders", 32, "--address", f"{own}:{FIRST_PORT}", "--threads",
                1, process_group=0))

    def place(self, relay: int) -> str:
        return f"{HOSTS[host_of(relay)]}:{VIEWER_PORTS + relay}"

    def door(self, ticket: str, relay: int) -> Any:
        return json.loads(fetch(f"http://{self.place(relay)}/join?ticket={ticket}")[1]).get("code", "open")

    def choose_hour(self) -> int:
        return HOUR

    def victims(self) -> dict[str, Any]:
        return self.mortal

    def test_serve(self) -> None:
        killed_s, busy = self.kill_before(HOUR), busy_seconds()
        time.sleep(AFTER_S)
        print(f"{(busy_seconds() - busy) / AFTER_S:.1f} cores from {killed_s:.1f} s on")
        time.sleep(6)


if __name__ == "__main__":
    unittest.main(defaultTest="Spread.test_serve" if HOST else "Spread.test_change")
