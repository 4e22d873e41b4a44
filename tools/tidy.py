#!/usr/bin/env python3
"""Runs clang-tidy on the given files, except those that have passed before just as they are. Usage: tidy.py FILE...

A pass is remembered by the linter, its settings, the compile command and every file that is included. The checkout's
own path is left out, so all checkouts share what is remembered.
"""

import functools
import hashlib
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
PASSES = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "holdfast/tidy")
JOBS = int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))
TIDY = ["clang-tidy-22", "-p", "build", "--quiet", "--extra-arg=-fno-caret-diagnostics",
        "--extra-arg=-Wno-unknown-warning-option"]


@functools.cache
def fingerprint(path: str) -> str:
    return f"{path} {hashlib.sha256(Path(path).read_bytes()).hexdigest()}"


def includes_of(commands: list[dict[str, str]]) -> dict[str, list[str]]:
    """A source that cannot be scanned is left out, and clang-tidy says why."""
    with tempfile.NamedTemporaryFile("w") as database:
        json.dump(commands, database)
        database.flush()
        scan = subprocess.run(["clang-scan-deps-22", "-format=experimental-full", "-j", str(JOBS),
                               f"-compilation-database={database.name}"], capture_output=True)
    return {command["input-file"]: command["file-deps"]
            for unit in json.loads(scan.stdout)["translation-units"] for command in unit["commands"]}


def keys_of(sources: list[str]) -> dict[str, str]:
    commands = [each for each in json.loads((ROOT / "build/compile_commands.json").read_text())
                if each["file"] in sources]
    linter = [subprocess.check_output([TIDY[0], "--version"], text=True).partition("\n")[0], *TIDY]
    keys = {}
    for source, includes in includes_of(commands).items():
        settings = [str(file) for folder in Path(source).parents if (file := folder / ".clang-tidy").exists()]
        words = linter + [each["command"] for each in commands if each["file"] == source]
        words += map(fingerprint, settings + includes)
        keys[source] = hashlib.sha256("\n".join(words).replace(f"{ROOT}", "").encode()).hexdigest()
    return keys


def passes(source: str) -> bool:
    done = subprocess.run([*TIDY, source], cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(done.stdout, end="", flush=True)
    return done.returncode == 0


def main(sources: list[str]) -> int:
    keys = keys_of(sources)
    due = [source for source in sources if source not in keys or not (PASSES / keys[source]).exists()]
    with ThreadPoolExecutor(JOBS) as pool:
        passed = [source for source, has_passed in zip(due, pool.map(passes, due)) if has_passed]
    # A file that was edited meanwhile has not passed as it was.
    fingerprint.cache_clear()
    PASSES.mkdir(parents=True, exist_ok=True)
    for _, key in keys_of(passed).items() & keys.items():
        (PASSES / key).touch()
    print(f"clang-tidy read {len(due)} of {len(sources)} files. The others had passed as they are.")
    return int(len(passed) < len(due))


if __name__ == "__main__":
    sys.exit(main([str(Path(name).resolve()) for name in sys.argv[1:]]))
