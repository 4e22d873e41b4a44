"""Everything that the checks read of one run."""

from collections import defaultdict

from faults import Faults
from records import MS, Event, Records, encoder_node, relay_node
from stream import Stream
from viewers import Viewer
from views import Views


class Run:
    def __init__(self, records: Records, clock_error: int) -> None:
        self.clock_error = clock_error
        self.setting = records.noted("run_start")[0]
        self.end: int = min(note["at_us"] for note in records.noted("run_end"))
        self.relays = {note["relay"]: note for note in records.noted("relay")}
        self.server_events: list[Event] = []
        self.named: dict[str, list[Event]] = defaultdict(list)
        of_viewer: dict[str, list[Event]] = defaultdict(list)
        for each in records.events:
            if each.viewer:
                of_viewer[each.viewer].append(each)
            if not each.viewer or each.name in ("promoted", "demoted"):
                self.server_events.append(each)
                self.named[each.name].append(each)
        self.stream = Stream(self.named)
        encoders = list(map(encoder_node, range(self.setting.get("encoders", 1))))
        self.faults = Faults(records.noted("fault"), self.named["fed_by"], list(map(relay_node, self.relays)), encoders)
        self.views = Views(self.server_events, self.faults)
        notes = {note["number"]: note for note in records.noted("viewer")}
        self.viewers = {life["viewer"]: Viewer(notes[life["number"]], life, self.end, of_viewer[life["viewer"]],
                                               self.stream, self.faults) for life in records.noted("life")}
        self.covered = [viewer for viewer in self.viewers.values() if viewer.is_covered]
        self.join_limits = {viewer.id: viewer.join_limit(self.relays, self.stream) for viewer in self.covered}

    def lag_limit(self, relay: str) -> int:
        """1,500 ms, the allowance of 250 ms, and the round trip from the encoder to that relay."""
        note = self.relays[int(relay.partition("-")[2])]
        return int(1750 * MS + self.setting["encoder_round_trip_us"] + note["core_round_trip_us"] + self.clock_error)
