"""A campus on loopback whose presenters play clips of bench/av1/make_lecture.py. HOLDFAST names the build."""

import json
import os
import sys
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/operations"))
from control_rig import FIRST_PORT  # noqa: E402
from pool_rig import PoolRig  # noqa: E402
from rig import HOLDFAST, write_small_scenario  # noqa: E402

Event = dict[str, Any]


class Campus(PoolRig):  # type: ignore[misc]
    """Its three agents all use the same cores, and take any number of lectures."""

    encoders_cores = ",".join(map(str, os.sched_getaffinity(0)))

    def serve_agent(self, number: int) -> None:
        agent = self.start("taskset", "-c", self.encoders_cores, HOLDFAST, "agent", "--config", self.hosts_config,
                           "--id", number, "--max-leaders", 32, "--address", f"{self.hosts[number]}:{FIRST_PORT}",
                           "--records", self.folder / "encoders", process_group=0)
        self.addCleanup(self.kill_host, agent)
        self.assertTrue(agent.stdout.readline(), agent.log.read_text())
        self.agents[number] = agent
        self.logs.append((number, agent.log))

    def looped(self, clip: Path, seconds: int) -> Path:
        """Its pictures and its sound are looped apart, so that neither has a hole at a joint."""
        long: Path = self.folder / clip.name
        self.run_to_end("ffmpeg", "-v", "error", "-an", "-stream_loop", -1, "-i", clip, "-vn", "-stream_loop", -1,
                        "-i", clip, "-map", "0:v", "-map", "1:a", "-t", seconds, "-c:v", "copy", "-c:a", "aac",
                        "-aac_coder", "fast", "-af", "asetpts=N/SR/TB", long)
        return long

    def play(self, lecture: str, clip: Path) -> None:
        """Like OBS, and unlike FFmpeg by default, it does not gather its sound into bunches."""
        self.start("ffmpeg", "-v", "error", "-re", "-i", clip, "-c", "copy", "-muxdelay", 0, "-f", "mpegts",
                   self.url(lecture))

    def attend(self, lecture: str, ticket: str, joiners: int, seconds: float) -> None:
        """One student is there from the start, and the others come over that time."""
        (self.folder / lecture).mkdir()
        path = write_small_scenario(self.folder / lecture, 900)
        scenario = json.loads(path.read_text())
        joins = [{"from_s": at, "to_s": at + 0.1, "count": 1}
                 for at in [0, *(seconds * (each + 1) / joiners for each in range(joiners))]]
        scenario["cohorts"][0].update(count=len(joins), joins=joins)
        path.write_text(json.dumps(scenario))
        self.start(HOLDFAST, "swarm", path, "--relay", f"{self.place(1)},{self.place(2)}", "--ticket", ticket,
                   "--records", self.folder / lecture / "records")

    def of_first_student(self, lecture: str, event: str) -> list[Event]:
        events: list[Event] = self.events(self.folder / lecture / "records", "--event", event)
        return [each for each in events if each["viewer"] == events[0]["viewer"]]

    def of_encoders(self, lecture: str, event: str) -> list[Event]:
        events: list[Event] = self.events(self.folder / "encoders", "--event", event, "--lecture", lecture)
        return events


def between(events: list[Event], since: float, until: float) -> list[Event]:
    return [each for each in events if since <= each["at_us"] / 1e6 < until]


def lost_sound_ms(played: list[Event]) -> int:
    numbers = {each["report"] for each in played}
    return int(20 * (max(numbers) - min(numbers) + 1 - len(numbers))) if numbers else 0
