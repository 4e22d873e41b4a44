#!/usr/bin/env python3
"""Shows that the checker can fail: breaks the cores in one way at a time, and expects each to be caught.

A mutant is a few replacements in a copy of some source files. Only the objects that they reach are
compiled again, and linked ahead of the real libraries into a program in a temporary folder.
Build `holdfast` first.
"""

import argparse
import contextlib
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]

Table = dict[str, Any]
Sources = dict[Path, str]


class StaleMutant(Exception):
    """The text that a mutant replaces is gone, or no longer unique."""


def load(name: str) -> Table:
    return tomllib.loads((HERE / name).read_text())


def apply(edits: list[Table], sources: Sources) -> Sources:
    """Each edit's `find` must occur once in its folder. Differences in white space are ignored."""
    sources = dict(sources)
    for edit in edits:
        words = re.findall(r"\w+|\.\.\.|\S", edit["find"])
        pattern = re.compile(r"\s*".join("[^{};]*?" if word == "..." else re.escape(word) for word in words))
        files = [*(ROOT / "src" / edit["in"]).rglob("*.h"), *(ROOT / "src" / edit["in"]).rglob("*.cpp")]
        texts = {path: sources.get(path) or path.read_text() for path in files}
        found = [(path, match) for path, text in texts.items() for match in pattern.finditer(text)]
        if len(found) != 1:
            raise StaleMutant(f"`{edit['find']}` occurs {len(found)} times in src/{edit['in']}")
        path, match = found[0]
        put = edit["put"].replace("$0", match[0])
        sources[path] = texts[path][:match.start()] + put + texts[path][match.end():]
    return sources


def output_of(command: list[str], folder: Path) -> str:
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"{command[0]} failed:\n{done.stderr[:3000]}")
    return done.stdout


class Builder:
    """Builds variants of the program with the commands of a finished build."""

    def __init__(self, build: Path) -> None:
        self.build = build
        commands = output_of(["ninja", "-t", "commands", "holdfast-lab"], build).splitlines()
        self.link = [word for word in shlex.split(commands[-1]) if word not in (":", "&&")]
        self.compile = {words[words.index("-o") + 1]: words
                        for words in map(shlex.split, commands) if "-MF" in words}
        self.inputs: dict[str, set[Path]] = {}
        for entry in output_of(["ninja", "-t", "deps"], build).split("\n\n"):
            target, *needs = entry.splitlines() or [""]
            if (name := target.split(":")[0]) in self.compile and "/holdfast_" in name:
                own = (need.strip() for need in needs if not need.strip().startswith("/usr/include"))
                self.inputs[name] = {(build / need).resolve() for need in own}

    def make(self, sources: Sources, folder: Path) -> Path:
        if not sources:
            return self.build / "holdfast"
        folder.mkdir()
        for path, text in sources.items():
            copy = folder / path.relative_to(ROOT / "src")
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_text(text)
        objects = [self.compile_again(name, folder)
                   for name, inputs in self.inputs.items() if inputs & sources.keys()]
        link = list(self.link)
        at = link.index("-o")
        link[at:at + 2] = [*objects, "-o", str(folder / "holdfast"), "-s"]
        output_of([word for word in link if not word.startswith("-Wl,--dependency-file")], self.build)
        return folder / "holdfast"

    def compile_again(self, name: str, folder: Path) -> str:
        words = self.compile[name]
        source = (self.build / words[-1]).resolve()
        copy = folder / source.relative_to(ROOT / "src")
        made = str(folder / name.replace("/", "_"))
        first_flag = next(index for index, word in enumerate(words) if word.startswith("-"))
        flags = words[first_flag:words.index("-MD")]
        output_of([*words[:first_flag], f"-I{folder}", *flags, "-include", "utility", "-O1", "-w",
                   "-o", made, "-c", str(copy if copy.exists() else source)], self.build)
        return made


def write_scenario(name: str, changes: Table, seed: int, folder: Path) -> None:
    """A scenario here is the lecture's stream and links with a small fleet and a small audience."""
    scenario = json.loads((ROOT / "scenarios/lecture-small.json").read_text())
    relays = [0, changes.get("relays", 3) - 1]
    seats = changes.get("max_viewers", 100)
    scenario["sites"] = [scenario["sites"][0] | {"relays": relays, "max_viewers": seats,
                                                 "threads": changes.get("threads", 1)}]
    scenario["stream"]["phases"] = [{"kind": changes.get("screen", "steady"), "frames": 1}]
    for link, fields in changes.get("links", {}).items():
        if round_trips := fields.pop("rtt_ms_by_seed", None):
            fields["rtt_ms"] = round_trips[(seed - 1) % len(round_trips)]
        scenario["links"][link] = scenario["links"][fields.pop("like")] | fields
    scenario["cohorts"] = [
        {"name": link, "link": link, "count": count, "relays": home * 2 or relays, "zipf": 0,
         "joins": [{"from_s": from_s, "to_s": to_s, "count": count}]}
        for link, (count, from_s, to_s, *home) in changes["viewers"].items()]
    scenario |= {"name": name, "seeds": [seed], "duration_s": changes["duration_s"],
                 "encoders": changes.get("encoders", 1), "events": changes.get("events", []),
                 "checks": {"refusals": changes.get("refusals", "none"), "masked": changes.get("masked", False)}}
    (folder / f"{name}-{seed}.json").write_text(json.dumps(scenario))


@dataclass
class Bench:
    builder: Builder
    folder: Path
    seeds: int

    def violations(self, program: Path, mutant: Table, seed: int) -> list[Table]:
        report = self.folder / f"{mutant['name']}.report"
        name = mutant["scenario"]
        scenario = ROOT / f"scenarios/{name}.json" if "/" in name else self.folder / f"{name}-{seed}.json"
        done = subprocess.run([program, "sim", scenario, "--seed", str(seed), "--threads", "1", "--report", report],
                              capture_output=True, text=True, timeout=600)
        if done.returncode not in (0, 1):
            raise RuntimeError(f"it stopped before the checker could judge it: {done.stderr[-300:]}")
        found: list[Table] = json.loads(report.read_text())["first_violations"].get(mutant["check"].split(".")[0], [])
        return [violation for violation in found
                if violation["rule"].startswith(mutant["check"]) and mutant.get("says", "") in violation["what"]]

    def judge(self, mutant: Table) -> tuple[bool, str]:
        """It is caught if, on one seed, the check fails with it and holds without it."""
        try:
            setup = apply(mutant.get("setup", []), {})
            sound = self.builder.make(setup, self.folder / f"{mutant['name']}-sound")
            broken = self.builder.make(apply(mutant["edits"], setup), self.folder / mutant["name"])
            how = f"it survived {self.seeds} seeds of {mutant['scenario']}"
            for seed in range(1, self.seeds + 1):
                if found := self.violations(broken, mutant, seed):
                    if not (anyway := self.violations(sound, mutant, seed)):
                        return True, f"seed {seed}, {found[0]['at_s']:.2f} s: {found[0]['what']}"
                    how = f"seed {seed} fails without the mutant too: {anyway[0]['what']}"
        except (StaleMutant, RuntimeError) as error:
            return False, str(error)
        return False, how


def find_stale(mutants: list[Table]) -> int:
    stale = 0
    for mutant in mutants:
        try:
            apply(mutant.get("setup", []) + mutant["edits"], {})
        except StaleMutant as error:
            print(f"tests/mutants/mutants.toml, {mutant['name']}: {error}")
            stale += 1
    return stale


@contextlib.contextmanager
def workshop(keep: Path | None, build: Path) -> Iterator[Path]:
    """The usual folder has a fixed name, since a compiler's cache goes by the paths of the sources."""
    folder = (keep or build / "mutants").resolve()
    if not keep:
        shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    yield folder
    if not keep:
        shutil.rmtree(folder)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="default: all")
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    parser.add_argument("--seeds", type=int, default=12, help="how many a mutant may survive")
    parser.add_argument("--keep", type=Path, help="a new folder for the programs and scenarios")
    parser.add_argument("--match-only", action="store_true", help="only see that each edit still applies")
    flags = parser.parse_args()
    known = {name: mutant | {"name": name} for name, mutant in load("mutants.toml").items()}
    if unknown := set(flags.names) - known.keys():
        parser.error(f"no mutant is called {', '.join(unknown)}")
    mutants = [known[name] for name in flags.names or known]
    if flags.match_only:
        return 1 if find_stale(mutants) else 0
    caught = 0
    with workshop(flags.keep, flags.build) as folder:
        for seed in range(1, flags.seeds + 1):
            for name, changes in load("scenarios.toml").items():
                write_scenario(name, changes, seed, folder)
        bench = Bench(Builder(flags.build.resolve()), folder, flags.seeds)
        with ThreadPoolExecutor(int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))) as pool:
            for mutant, (is_caught, how) in zip(mutants, pool.map(bench.judge, mutants)):
                verdict = "caught" if is_caught else "MISSED"
                print(f"{verdict} {mutant['name']}, by {mutant['check']}: {how}", flush=True)
                caught += is_caught
    print(f"{caught} of {len(mutants)} mutants were caught.")
    return 0 if caught == len(mutants) else 1


if __name__ == "__main__":
    sys.exit(main())
