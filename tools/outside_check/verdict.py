"""Counts the cases that each rule judged, and keeps those that broke it."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable

from records import SECOND

PROMISES = ("references", "checksums", "common", "membership", "recovery", "return", "join", "no_hiding",
            "key_frames", "merging", "seats", "masked", "sound")


class Verdict:
    def __init__(self) -> None:
        self.judged: Counter[str] = Counter()
        self.broken: dict[str, list[tuple[int, str]]] = defaultdict(list)

    def expect(self, rule: str, holds: bool, at: int, describe: Callable[[], str]) -> None:
        self.judged[rule] += 1
        if not holds:
            self.broken[rule].append((at, describe()))

    def text(self, examples: int, promises: Iterable[str] = PROMISES) -> str:
        lines = []
        for promise in promises:
            rules = sorted(rule for rule in self.judged if rule.startswith(promise + "."))
            failed = [rule for rule in rules if rule in self.broken]
            cases = ", ".join(f"{rule.partition('.')[2]} {self.judged[rule]}" for rule in rules)
            lines.append(f"{promise:<11} {'FAILS' if failed else 'holds' if rules else 'no case':<8}{cases}")
            for rule in failed:
                lines.append(f"    {rule}: {len(self.broken[rule])} times")
                lines += [f"      {at / SECOND:8.3f} s  {what}" for at, what in sorted(self.broken[rule])[:examples]]
        return "\n".join(lines)
