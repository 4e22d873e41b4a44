#!/usr/bin/env python3
"""A roster that was saved on Windows has a blank line, or a space after an id.

CONTROL=1 saves the same with LF.
"""
import subprocess

from rig import NEW, kit


def body(folder):
    subprocess.check_output([NEW, "init", "--config", folder / "hall"])
    counts = []
    for text in ("s1\ns2\n\n", "s1 \ns2\n"):
        (folder / "roster.txt").write_text(text, newline="\n" if kit.CONTROL else "\r\n")
        done = subprocess.run(["bash", "-c", '"$0" ticket --config hall --for $(cat roster.txt)', NEW], cwd=folder,
                              text=True, capture_output=True)
        counts.append(len(done.stdout.split()))
    return counts == [2, 2], f"expected two links from each roster; got {counts} {done.stderr.strip()}"


kit.main(body)
