"""What a shard found: violations by clause, and the samples behind the figures."""
from collections import Counter, defaultdict
from itertools import accumulate

from spans import MS, SECOND

CHECKS = ("references", "checksums", "common", "membership", "recovery", "return", "join", "no_hiding",
          "key_frames", "merging", "seats", "masked")
EXAMPLES = 4


def percentiles(weights: dict[int, float]) -> str:
    values = sorted(value for value, weight in weights.items() if weight)
    totals = list(accumulate(weights[value] for value in values))
    return "  ".join(f"{name} {next(v for v, total in zip(values, totals) if total >= share * totals[-1])}"
                     for name, share in (("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999), ("max", 1)) if values)


class Verdict:
    def __init__(self, start: int) -> None:
        self.start = start
        self.counts: Counter[str] = Counter()
        self.examples: dict[str, list[tuple[int, str]]] = defaultdict(list)
        # A named table of sums: histograms in ms, tallies of what was judged, and seats by instant.
        self.sums: dict[str, dict[int, float]] = {}
        self.worst_gaps: list[tuple[int, int, str]] = []

    def fail(self, clause: str, at: int, words: str) -> None:
        self.counts[clause] += 1
        self.examples[clause] = sorted([*self.examples[clause], (at, words)])[:EXAMPLES]

    def table(self, name: str) -> dict[int, float]:
        return self.sums.setdefault(name, defaultdict(float))

    def tally(self, name: str, count: int = 1) -> None:
        self.table(f"judged {name}")[0] += count

    def add(self, other: "Verdict") -> None:
        self.counts += other.counts
        self.worst_gaps += other.worst_gaps
        for clause, examples in other.examples.items():
            self.examples[clause] = sorted(self.examples[clause] + examples)[:EXAMPLES]
        for name, table in other.sums.items():
            own = self.table(name)
            for key, amount in table.items():
                own[key] += amount

    def show(self) -> None:
        print(", ".join(f"{int(table[0]):,} {name[7:]}" for name, table in self.sums.items() if "judged" in name))
        steps = self.table("age steps")
        ages = range(min(steps, default=0), max(steps, default=0))
        self.sums["age"] = dict(zip(ages, accumulate(steps[age] for age in ages)))
        for name in ("raw gap", "age", "delay", "join", "failover"):
            print(f"{name + ' ms':12}", percentiles(self.table(name)))
        long_gaps = [gap for gap in self.worst_gaps if gap[0] > 250 * MS]
        print(f"viewers with a raw gap over 250 ms: {len(long_gaps)} of {len(self.worst_gaps)}; by second:",
              Counter((at - self.start) // SECOND for _, at, _ in long_gaps).most_common(8))
        for length, at, words in sorted(self.worst_gaps, reverse=True)[:EXAMPLES]:
            print(f"  {length // MS} ms at {(at - self.start) / SECOND:.3f} s: {words}")
        for clause, count in sorted(self.counts.items()):
            print(f"FAILS {clause}: {count}")
            for at, words in self.examples[clause]:
                print(f"  {(at - self.start) / SECOND:.3f} s: {words}")
        failed = {clause.split(".")[0] for clause in self.counts}
        print("holds:", " ".join(check for check in CHECKS if check not in failed))
