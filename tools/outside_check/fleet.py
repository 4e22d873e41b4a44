"""The notes, and what the servers recorded of frames, sessions and declarations."""
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from spans import NEVER

Line = dict[str, Any]
ENCODER = 4294967295
KEY_KINDS = ("shared_key", "join_key")
EVENTS = ("captured", "made", "verified", "key_accepted", "common_declared", "cited", "report_sent", "report_heard",
          "sent_upward", "attached", "detached", "fed_by", "promoted", "demoted")


def picture_of(frame: int) -> int:
    """A frame is one number: epoch, term, capture and version, from high to low. This drops the version."""
    return frame >> 2


def capture_of(frame: int) -> int:
    return frame >> 2 & 0xFFFFFFFF


def run_of(frame: int) -> int:
    return frame >> 34


def name_of(frame: int) -> str:
    return f"{run_of(frame) & 0xFFFF}:{capture_of(frame)}.{frame & 3}"


def index_of(node: str) -> int:
    return int(node.partition("-")[2] or 0)


@dataclass(slots=True)
class Frame:
    made: int
    captured: int
    checksum: str
    reference: int | None


@dataclass(slots=True)
class Report:
    """A relay's report, or an encoder's declaration."""
    line: Line
    cites: list[tuple[str, int]] = field(default_factory=list)


@dataclass
class Session:
    relay: int
    parent: int
    start: int
    end: int = NEVER


@dataclass
class Membership:
    session: str
    first_view: int
    start: int
    end_view: int = NEVER
    end: int = NEVER


class Fleet:
    def __init__(self, lines: Iterable[Line], clock_error: int) -> None:
        self.clock_error = clock_error
        self.notes: dict[str, list[Line]] = defaultdict(list)
        self.lines: dict[str, list[Line]] = defaultdict(list)
        self.epochs: dict[str, int] = {}
        self.reports: dict[tuple[str, int], Report] = {}
        self.declarations: list[Report] = []
        self.sessions: dict[str, Session] = {}
        self.memberships: dict[str, list[Membership]] = defaultdict(list)
        self._citing: dict[int, Report] = {}
        for line in lines:
            if "note" in line:
                self.notes[line["note"]].append(line)
            else:
                self._take(line)
        (self.run,) = self.notes["run_start"]
        self.start: int = self.run["at_us"]
        self.end: int = self.notes["run_end"][0]["at_us"]
        self.relays = {note["relay"]: note for note in self.notes["relay"]}
        self.viewers = {note["number"]: note for note in self.notes["viewer"]}
        self.lives = {note["viewer"]: note for note in self.notes["life"]}
        self._index_frames()
        self._end_killed_sessions()

    def frame(self, line: Line) -> int:
        epoch = self.epochs.setdefault(line["epoch"], len(self.epochs))
        return int(epoch << 50 | line["term"] << 34 | line["frame"] << 2 | line["version"])

    def reference(self, line: Line) -> int:
        return int(self.epochs[line["epoch"]] << 50 | line["reference_term"] << 34 | line["reference"] << 2
                   | line["reference_version"])

    def round_trip(self, relay: int) -> int:
        return int(self.run["encoder_round_trip_us"] + self.relays[relay]["core_round_trip_us"])

    def cited(self, citing: Report) -> list[Report | None]:
        """Every report below this one, at any depth. None stands for one that was never sent."""
        reports = [self.reports.get(key) for key in citing.cites]
        return reports + [deeper for report in reports if report for deeper in self.cited(report)]

    def _take(self, line: Line) -> None:
        event, at = line["event"], line["at_us"]
        if "epoch" in line:
            self.frame({"frame": 0, "version": 0, **line})
        if event == "cited":
            self._citing[line["log"]].cites.append((line["session"], line["report"]))
        elif event == "report_sent":
            self._citing[line["log"]] = self.reports[line["session"], line["report"]] = Report(line)
            self.lines["sent_upward"].append(line)
        elif event == "common_declared":
            self._citing[line["log"]] = Report(line)
            self.declarations.append(self._citing[line["log"]])
        elif event == "attached":
            self.sessions[line["session"]] = Session(index_of(line["node"]), line["relay"], at)
        elif event == "detached":
            self.sessions[line["session"]].end = at
        elif event == "promoted":
            self.memberships[line["viewer"]].append(Membership(line["session"], line["view"], at))
        elif event == "demoted":
            for membership in self.memberships[line["viewer"]]:
                if membership.session == line["session"] and membership.end == NEVER:
                    membership.end_view, membership.end = line["view"], at
        else:
            self.lines["coded" if event in ("made", "verified") else event].append(line)

    def _index_frames(self) -> None:
        captured = {picture_of(self.frame(line)): line["at_us"] - line["count"] for line in self.lines["captured"]}
        self.made = [line for line in self.lines["coded"] if line["event"] == "made"]
        self.keys = {self.frame(line): line for line in self.made if line["frame_kind"] in KEY_KINDS}
        self.frames: dict[int, Frame] = {}
        for line in self.made:
            if line["frame_kind"] != "join_key":
                frame = self.frame(line)
                reference = None if line["frame_kind"] == "shared_key" else self.reference(line)
                self.frames[frame] = Frame(line["at_us"], captured[picture_of(frame)], line["checksum"], reference)
        # For each capture, when the first frame of any later one was made. In a split, two terms run side by side.
        self.superseded: dict[int, int] = {}
        earliest = NEVER
        for frame in sorted(self.frames, key=lambda frame: -self.frames[frame].captured):
            self.superseded.setdefault(picture_of(frame), earliest)
            earliest = min(earliest, self.frames[frame].made)

    def _end_killed_sessions(self) -> None:
        for fault in self.notes["fault"]:
            if (fault["kind"], fault["target"]) == ("kill", "relay"):
                for session in self.sessions.values():
                    if session.relay == fault["id"] and session.start <= fault["from_us"]:
                        session.end = min(session.end, fault["from_us"])
        for memberships in self.memberships.values():
            for membership in memberships:
                membership.end = min(membership.end, self.sessions[membership.session].end)
