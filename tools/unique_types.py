#!/usr/bin/env python3
"""Fails if two files define a type of the same name in the same namespace.

Such a program compiles and links, and then runs one type's inline code on the other's memory.
Each layer's namespace rules that out between layers, but not within one.
"""

import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path


def defined_types(file: Path) -> Iterator[str]:
    """Relies on clang-format's layout. A type in an unnamed namespace cannot clash."""
    namespaces: list[str] = []
    for line in file.read_text().splitlines():
        if opened := re.fullmatch(r"namespace ?([\w: ]*) \{", line):
            namespaces.append(opened[1])
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif named := re.match(r"(?:class|struct|enum class) (?:alignas\(\w+\) )?([\w:]+) [^;]*?\{", line):
            if "" not in namespaces:
                yield "::".join([*namespaces, named[1]])


def main() -> int:
    root = Path(__file__).resolve().parents[1]
    places: dict[str, set[str]] = defaultdict(set)
    for file in subprocess.check_output(["git", "ls-files", "*.h", "*.cpp"], cwd=root, text=True).split():
        for name in defined_types(root / file):
            places[name].add(file)
    clashes = {name: files for name, files in places.items() if len(files) > 1}
    for name, files in clashes.items():
        print(f"error: {name} is defined in {' and '.join(sorted(files))}")
    return 1 if clashes else 0


if __name__ == "__main__":
    sys.exit(main())
