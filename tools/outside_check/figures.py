"""What students saw and heard, with no fault of a server left out."""

from collections import Counter

from faults import spans_of
from records import MS, NEVER, SECOND
from run import Run
from sound import listen
from spans import touches


def percentile(weights: Counter[int], share: float) -> int | None:
    rest = share * weights.total()
    for value in sorted(weights):
        rest -= weights[value]
        if rest <= 0:
            return value
    return None


def worst_cases(run: Run, count: int) -> list[str]:
    """The longest raw gap and hole of each of the viewers who had the longest."""
    gaps: list[tuple[int, int, str]] = []
    holes: list[tuple[int, int, str]] = []
    for viewer in run.covered:
        own = spans_of(viewer.own_blocks)
        raw = [gap for gap in viewer.gaps if not touches(own, *gap)]
        for cases, spans in ((gaps, raw), (holes, listen(run, viewer).holes)):
            cases.append((*max(((end - start, start) for start, end in spans), default=(0, 0)), viewer.name))
    return [f"{what} of {length // MS} ms at {start / SECOND:.3f} s, {name}"
            for what, cases in (("raw gap", gaps), ("hole", holes)) for length, start, name in sorted(cases)[-count:]]


def measure(run: Run) -> dict[str, float | None]:
    ages: Counter[int] = Counter()  # milliseconds spent at each age
    skews: Counter[int] = Counter()
    joins: Counter[int] = Counter()
    worst_gaps, holes, watched, gaps = [], [], 0, 0
    for viewer in run.covered:
        if not viewer.pictures:
            continue
        own = spans_of(viewer.own_blocks)
        raw = [(picture, end) for picture, (start, end) in zip(viewer.pictures, viewer.gaps)
               if not touches(own, start, end)]
        for picture, end in raw:
            if picture.captured != -NEVER:
                ages.update(range((picture.at - picture.captured) // MS, (end - picture.captured) // MS))
        gaps += len(raw)
        worst_gaps.append(max((end - picture.at for picture, end in raw), default=0))
        asked = max((each.at for each in viewer.named["asked"] if each.at <= viewer.times[0]), default=viewer.times[0])
        joins[(viewer.times[0] - asked) // MS] += 1
        hearing = listen(run, viewer)
        holes += [end - start for start, end in hearing.holes]
        skews.update(skew // MS for skew in hearing.skews)
        watched += viewer.end - viewer.times[0]
    minutes = max(watched, 1) / (60 * SECOND)
    return {
        "viewers": len(worst_gaps), "refused": sum(bool(each.refusals) for each in run.covered), "raw_gaps": gaps,
        "shared_keys": sum(each.kind == "shared_key" for each in run.named["made"]),
        "raw_gap_max_ms": max(worst_gaps, default=0) // MS,
        "viewers_over_150ms": sum(gap > 150 * MS for gap in worst_gaps),
        "viewers_over_250ms": sum(gap > 250 * MS for gap in worst_gaps),
        "age_p50_ms": percentile(ages, 0.5), "age_p99_ms": percentile(ages, 0.99),
        "join_p99_ms": percentile(joins, 0.99), "holes": len(holes), "holes_per_min": round(len(holes) / minutes, 3),
        "hole_max_ms": max(holes, default=0) // MS, "skew_p99_ms": percentile(skews, 0.99)}
