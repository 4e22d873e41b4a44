#!/usr/bin/env python3
"""A campus lecture's first leader has 6 s of a recording, so its standby takes over. That one's host then dies.

All other hosts have the whole 60 s. CONTROL=1 gives the first leader all of it too.
"""
import re
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../almanac"))
import sites  # noqa: E402


class Host(sites.Host):
    """Each agent has its own disk at one path."""

    def launch(self, *command):
        if self.name.startswith("agent"):
            command = ("unshare", "--mount", "sh", "-c", 'mount --bind "$0" "$1" && shift && exec "$@"', self.disk,
                       self.site.folder / "talks", *command)
        return super().launch(*command)


def body(folder):
    (folder / "talks").mkdir()
    subprocess.check_call([*"ffmpeg -v error -f lavfi -i testsrc=s=160x90:r=30 -f lavfi -i sine -t 60 -g 15".split(),
                           "-muxrate", "1M", talk := folder / "talk.ts"])
    sites.kit.Host = Host
    site = sites.Campus(folder, agent=3, recorder=0)
    lecture = site.book("physics", input=str(folder / "talks/talk.ts"))

    def encoders():
        return site.api(f"/lectures/{lecture['id']}")["encoders"]

    def leader():
        return sites.until("a leader", lambda: [
            f"agent-{each['agent']}" for each in encoders() if each["state"] == "leads"])[0]

    def give(name, data):
        (part := site.hosts[name].disk / "part").write_bytes(data)
        part.rename(part.with_name("talk.ts"))

    whole = talk.read_bytes()
    first = f"agent-{sites.until('its encoders', encoders)[0]['agent']}"
    give(first, whole[:None if sites.CONTROL else len(whole) // 10])
    site.until_live(lecture)
    for name in {"agent-1", "agent-2", "agent-3"} - {first}:
        give(name, whole)
    visit = site.seat("relay-3", lecture["ticket"], "physics")
    time.sleep(12)
    assert sites.CONTROL or leader() != first, "the standby did not take over"
    assert visit.frames[-1][0] > time.time() - 1, "the lecture stood before the kill"
    site.hosts[leader()].kill()
    killed = time.time()
    time.sleep(30)
    late = sum(kind < 3 and at > killed + 10 for at, _, kind, *_ in visit.frames)
    for name in ("agent-1", "agent-2", "agent-3"):
        print(name, re.findall(r'"notice":"input \S+ ([^"]*)', (folder / f"{name}.log").read_text()))
    return late > 100, f"expected the lecture to go on; came {late} frames from 10 to 30 s after the kill"


sites.main(body)
