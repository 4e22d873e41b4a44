"""What the encoders made, by their own records."""

from bisect import bisect_right
from collections import defaultdict

from records import NEVER, Event, FrameId


class Stream:
    def __init__(self, events: dict[str, list[Event]]) -> None:
        self.made = {each.frame: each for each in events["made"] if each.kind != "join_key"}
        self.join_keys = {each.frame: each for each in events["made"] if each.kind == "join_key"}
        self.checkpoints = {(each.frame, each.checksum) for each in events["checkpointed"]}
        self.sounds = {(each.epoch, each.report, each.checksum): each.at - each.count for each in events["sounded"]}
        self.captures = {each.frame[:3]: each.at - each.count for each in events["captured"]}
        self.made_times: dict[str, list[int]] = defaultdict(list)
        self.run_starts: dict[tuple[str, int], int] = {}
        self.leaders: list[tuple[int, str]] = []  # when each encoder made the first frame of a later run
        for each in self.made.values():
            self.made_times[each.node].append(each.at)
            if each.frame[:2] not in self.run_starts:
                self.run_starts[each.frame[:2]] = each.at
                self.leaders.append((each.at, each.node))

    def is_of_earlier_run(self, frame: FrameId, other: FrameId) -> bool:
        """Terms order the runs of one epoch. Two epochs can overlap in a split, so their runs go by their starts."""
        if frame[0] == other[0]:
            return frame[1] < other[1]
        return self.run_starts.get(frame[:2], NEVER) < self.run_starts.get(other[:2], NEVER)

    def making(self, frame: FrameId, kind: str) -> Event | None:
        made = (self.join_keys if kind == "join_key" else self.made).get(frame)
        return made if made and made.kind == kind else None

    def first_made_after(self, encoder: str, at: int) -> int:
        times = self.made_times[encoder]
        index = bisect_right(times, at)
        return times[index] if index < len(times) else NEVER

    def leader_at(self, at: int) -> str:
        return next((node for since, node in reversed(self.leaders) if since <= at), "encoder")
