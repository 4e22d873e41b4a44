"""A record that is being judged, and what the rules have found in it."""

from borrowed import Verdict
from record import Entry, Record


class Hearing:
    def __init__(self, record: Record) -> None:
        self.record, self.verdict = record, Verdict()

    def expect(self, rule: str, holds: bool, at: float, what: object) -> None:
        self.verdict.expect(rule, holds, int(1e6 * (at - self.record.start)), lambda: f"{what}{self.scene(at)}")

    def expect_of(self, rule: str, holds: bool, entry: Entry) -> None:
        shown = ("host", "who", "stream", "lecture", "status", "code", "answer", "output", "errors")
        self.expect(rule, holds, entry["at"], holds or " ".join(str(entry[key])[:200] for key in shown if key in entry))

    def scene(self, at: float) -> str:
        near = [f"{each.get('how', what)} {each.get('host', 'here')} {each['sent'] - at:+.1f} to {each['at'] - at:+.1f}"
                for what in ("stall", "upgrade", "fault") for each in self.record.all(what)
                if each["sent"] - 1 <= at <= each["at"] + 5]
        return f" [{'; '.join(near[:7])}]"
