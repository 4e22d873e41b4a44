"""Spans of time, in microseconds."""
from collections.abc import Iterable

MS = 1000
SECOND = 1_000_000
NEVER = 1 << 62

Span = tuple[int, int]


def join(spans: Iterable[Span], closer_than: int = 0) -> list[Span]:
    joined: list[Span] = []
    for start, end in sorted(spans):
        if joined and start - joined[-1][1] <= closer_than:
            joined[-1] = (joined[-1][0], max(end, joined[-1][1]))
        else:
            joined.append((start, end))
    return joined


def touching(spans: Iterable[Span], start: int, end: int) -> list[Span]:
    return [span for span in spans if span[0] <= end and span[1] >= start]


def net(start: int, end: int, left_out: Iterable[Span]) -> int:
    return end - start - sum(min(end, b) - max(start, a) for a, b in join(touching(left_out, start, end)))


def without(start: int, end: int, left_out: Iterable[Span]) -> list[Span]:
    rest = []
    for a, b in join(touching(left_out, start, end)):
        rest.append((start, a))
        start = b
    return [(a, b) for a, b in [*rest, (start, end)] if b > a]
