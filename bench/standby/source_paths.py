#!/usr/bin/env python3
"""Measures what students see when the leading encoder is killed, for each way in which a source can reach two.

Real processes on loopback: FFmpeg sends H.264 over SRT, the encoders make AV1, and a swarm watches through 3 relays.
"""

import argparse
import json
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
VIEWERS = 12
RELAYS = 3
KILL_AT_S = 12
RESTART_S = 1  # as the packaged service does
RECONNECT_S = 2
SCREEN = ("ffmpeg -v quiet -re -f lavfi -i testsrc=size=1280x720:rate=30 -pix_fmt yuv420p "
          "-c:v libx264 -preset veryfast -tune zerolatency -g 60").split()
WAYS = {"relay": "to a relay, which copies it to both",
        "either": "to one, then to the other once it notices; the first stays down",
        "first": "only ever to the first, which restarts"}


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


class Run(ExitStack):
    def __init__(self, program: Path, folder: Path) -> None:
        super().__init__()
        self.program, self.folder = program, folder
        self.inputs = [f"srt://127.0.0.1:{free_port()}" for _ in range(2)]
        self.relays_input = f"srt://127.0.0.1:{free_port()}"
        self.relays = [f"127.0.0.1:{free_port()}" for _ in range(RELAYS)]
        encoders = [f"127.0.0.1:{free_port()}" for _ in range(2)]
        lines = ["[fleet]", 'log_level = "off"', f"encoder = {json.dumps(encoders)}"]
        for number, (listen, url) in enumerate(zip(encoders, self.inputs), 1):
            lines += [f"[encoders.{number}]", f'listen = "{listen}"', f'input = "{url}?mode=listener"']
        for number, listen in enumerate(self.relays):
            lines += [f"[relays.{number}]", f'listen = "{listen}"']
        lines += [f'input = "{self.relays_input}?mode=listener"']
        (folder / "fleet.toml").write_text("\n".join(lines))

    def start(self, *command: object) -> "subprocess.Popen[bytes]":
        process = self.enter_context(
            subprocess.Popen([str(word) for word in command], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL,
                             stderr=subprocess.DEVNULL))
        self.callback(process.kill)
        return process

    def serve(self, role: str, number: int) -> "subprocess.Popen[bytes]":
        return self.start(self.program, role, "--config", self.folder / "fleet.toml", "--id", number,
                          "--records", self.folder / "records")

    def send(self, way: str, attempt: int) -> "subprocess.Popen[bytes]":
        if way == "relay":
            return self.start(*SCREEN, "-f", "mpegts", self.relays_input)
        return self.start(*SCREEN, "-f", "mpegts", self.inputs[attempt % 2 if way == "either" else 0])

    def watch(self, seconds: int) -> "subprocess.Popen[bytes]":
        scenario = json.loads((ROOT / "scenarios/lecture-small.json").read_text())
        span = [0, RELAYS - 1]
        scenario.update(duration_s=seconds, encoders=2, events=[], checks={},
                        sites=[scenario["sites"][0] | {"relays": span}],
                        cohorts=[{"name": "wired", "link": "wired", "count": VIEWERS, "relays": span,
                                  "joins": [{"from_s": 1, "to_s": 2, "count": VIEWERS}]}])
        (self.folder / "viewers.json").write_text(json.dumps(scenario))
        return self.start(self.program, "swarm", self.folder / "viewers.json", "--relay", ",".join(self.relays),
                          "--records", self.folder / "records")

    def measure(self, way: str, seconds: int) -> None:
        leader = self.serve("encoder", 1)
        others = [self.serve("encoder", 2), *(self.serve("relay", number) for number in range(RELAYS))]
        time.sleep(1)
        attempts = 0
        sender = self.send(way, attempts)
        swarm = self.watch(seconds)
        time.sleep(KILL_AT_S)
        if any(server.poll() is not None for server in (leader, *others)):
            raise RuntimeError("a server has exited by itself; another program may have had its port")
        leader.kill()
        if way != "either":
            time.sleep(RESTART_S)
            self.serve("encoder", 1)
        while swarm.poll() is None:
            if sender.poll() is not None:
                time.sleep(RECONNECT_S)
                attempts += 1
                sender = self.send(way, attempts)
            time.sleep(0.02)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--way", choices=WAYS, action="append")
    options = parser.parse_args()
    for way in options.way or WAYS:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            with Run(options.program, folder) as run:
                run.measure(way, options.seconds)
            subprocess.run([options.program, "check", folder / "records", "--report", folder / "report.json"],
                           stdout=subprocess.DEVNULL, check=False)
            report = json.loads((folder / "report.json").read_text())
        print(f"{WAYS[way]}: longest raw gap {report['all']['raw_gap_ms']['max']:.0f} ms,",
              f"{report['key_bytes_to_members']} bytes of keys to members,",
              f"{report['violations']['checksums']} wrong pictures", flush=True)


if __name__ == "__main__":
    main()
