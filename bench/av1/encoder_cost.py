#!/usr/bin/python3
"""The CPU and memory of a leader and its standby that get a lecture of make_lecture.py over SRT, and the bytes and
the PSNR of what they make. A viewer joins every 10 s. Each program that is named runs at the same time.
"""

import argparse
import contextlib
import json
import os
import secrets
import socket
import statistics
import struct
import subprocess
import tempfile
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

WIDTH, HEIGHT, FPS = 2560, 1440, 30
# A capture's number is this close to its number in the clip.
SLACK = 8
Usage = tuple[float, float]  # CPU seconds, and MB


def free_address() -> str:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{probe.getsockname()[1]}"


def usage(pid: int) -> Usage:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / 100, int(fields[23]) * 4096e-6


def play(program: str, clip: Path, seconds: int, folder: Path) -> list[list[Usage]]:
    """Gives both encoders' usage at each second."""
    fleet, inputs, relay = [free_address(), free_address()], [free_address(), free_address()], free_address()
    (folder / "fleet.toml").write_text(f"fleet.encoder = {fleet}\n[relays.0]\n")
    world = json.loads((Path(__file__).parents[2] / "scenarios/full-gigabit.json").read_text())
    joins = {"from_s": 4, "to_s": seconds - 4, "count": seconds // 10}
    world |= {"duration_s": seconds, "cohorts": [world["cohorts"][0] | {"count": seconds // 10, "joins": [joins]}]}
    (folder / "world.json").write_text(json.dumps(world))
    env = os.environ | {f"HOLDFAST_{name}": secrets.token_hex(32) for name in ("FLEET_SECRET", "ACCESS_SIGNING_KEYS")}
    config = f"--config={folder}/fleet.toml"
    with contextlib.ExitStack() as running:
        def start(*command: Any) -> subprocess.Popen[bytes]:
            log = running.enter_context((folder / "log").open("a"))
            process = running.enter_context(subprocess.Popen(command, env=env, stdout=log, stderr=log))
            running.callback(process.terminate)
            return process

        encoders = [start(program, "encoder", config, f"--id={n + 1}", f"--listen={fleet[n]}",
                          f"--admin-listen={free_address()}", f"--input=srt://{inputs[n]}?mode=listener",
                          f"--save-stream={folder}/{n}.ivf") for n in (0, 1)]
        running.callback(start(program, "relay", config, "--id=0", f"--listen={relay}",
                               f"--fleet-listen={free_address()}", f"--admin-listen={free_address()}").kill)
        time.sleep(4)
        outputs = [word for place in inputs for word in ("-c", "copy", "-f", "mpegts", f"srt://{place}")]
        source = start("ffmpeg", "-nostdin", "-v", "error", "-re", "-i", clip, *outputs)
        env["HOLDFAST_TICKET"] = subprocess.check_output([program, "ticket", config, "--bare"], env=env, text=True)[:-1]
        start(program, "swarm", folder / "world.json", f"--relay={relay}")
        samples = []
        while source.poll() is None:
            samples.append([usage(encoder.pid) for encoder in encoders])
            time.sleep(1)
    return samples


def sizes_by_id(saved: Path) -> dict[int, int]:
    data, at, sizes = saved.read_bytes(), 32, {}
    while at < len(data):
        size, number = struct.unpack_from("<II", data, at)  # the id's upper half is the leader's term
        sizes[number] = size
        at += 12 + size
    return sizes


def lumas(*source: Any) -> Iterator[Any]:
    command = ["ffmpeg", "-nostdin", "-v", "fatal", "-threads", "1", *source, "-fps_mode", "passthrough",
               "-vf", "extractplanes=y", "-f", "rawvideo", "-"]
    with subprocess.Popen(["nice", "-n", "10", *command], stdout=subprocess.PIPE, pipesize=1 << 20) as decoder:
        assert decoder.stdout
        while luma := decoder.stdout.read(WIDTH * HEIGHT):
            yield np.frombuffer(luma, np.uint8).reshape(HEIGHT, WIDTH)


def error(one: Any, other: Any) -> float:
    return float(np.square(one.astype(np.float32) - other).mean())


def decibels(saved: Path, numbers: list[int], lossless: Path) -> dict[int, float]:
    """Of every fifth frame, against the original that it is most like."""
    originals, read, found = lumas("-i", lossless), 0, {}
    near: deque[Any] = deque(maxlen=2 * SLACK)
    for number, luma in zip(numbers, lumas("-c:v", "libdav1d", "-i", saved)):
        while read < number + SLACK and (original := next(originals, None)) is not None:
            near.append(original)
            read += 1
        if number % 5 == 0:
            best = min(near, key=lambda each: error(each[::12], luma[::12]))
            found[number] = 10 * np.log10(255 ** 2 / error(best, luma))
    return found


def measure(program: str, clip: Path, has_psnr: bool) -> str:
    scenes = [line.split() for line in clip.with_suffix(".scenes").read_text().splitlines()]
    kinds = [kind for kind, count in scenes for _ in range(int(count))]

    def by_kind(values: dict[int, float]) -> str:
        groups: dict[str, list[float]] = {"all": list(values.values())}
        for number, value in values.items():
            groups.setdefault(kinds[np.clip(number, 0, len(kinds) - 1)], []).append(value)
        return ", ".join(f"{kind} {statistics.mean(group):.2f}" for kind, group in sorted(groups.items()))

    lines = [program]
    with tempfile.TemporaryDirectory() as folder:
        samples = play(program, clip, len(kinds) // FPS, Path(folder))
        # The roles may change, so the leader is taken to be the busier one in each second.
        seconds = [sorted((after[n][0] - before[n][0], after[n][1]) for n in (0, 1))
                   for before, after in zip(samples, samples[1:])]
        for role, n in (("leader", 1), ("standby", 0)):
            cores = {at * FPS: second[n][0] for at, second in enumerate(seconds)}
            memory = [second[n][1] for second in seconds]
            lines.append(f"  {role}'s cores: {by_kind(cores)}, busiest second {max(cores.values()):.2f}; "
                         f"MB: median {statistics.median(memory):.0f}, most {max(memory):.0f}")
        saved = max(Path(folder).glob("*.ivf"), key=lambda each: len(sizes_by_id(each)))
        sizes = sizes_by_id(saved)
        # The first page turn ties the captures' numbers to the clip's.
        turn = int(scenes[0][1])
        offset = next(number for number, size in sizes.items() if number > turn / 2 and size > 20_000) - turn
        sizes = {number - offset: size for number, size in sizes.items()}
        rates = {number: sizes.get(number, 0) * FPS * 8e-3 for number in range(min(sizes) + 1, len(kinds))}
        lines.append(f"  kbit/s: {by_kind(rates)}; {list(rates.values()).count(0)} captures skipped")
        if has_psnr:
            lines.append(f"  dB: {by_kind(decibels(saved, list(sizes), clip.with_suffix('.mkv')))}")
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clip", type=Path, help="NAME.ts")
    parser.add_argument("programs", nargs="+", help="builds of holdfast")
    parser.add_argument("--no-psnr", action="store_true")
    options = parser.parse_args()
    with ThreadPoolExecutor(len(options.programs)) as pool:
        for result in pool.map(lambda program: measure(program, options.clip, not options.no_psnr), options.programs):
            print(result)


if __name__ == "__main__":
    main()
