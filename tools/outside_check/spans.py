"""Stretches of time, and their arithmetic."""

from collections.abc import Iterable

Span = tuple[int, int]


def union(spans: Iterable[Span], slack: int = 0) -> list[Span]:
    """Sorted, with those that are at most `slack` apart joined."""
    joined: list[Span] = []
    for start, end in sorted(spans):
        if joined and start <= joined[-1][1] + slack:
            joined[-1] = (joined[-1][0], max(end, joined[-1][1]))
        else:
            joined.append((start, end))
    return joined


def touches(spans: Iterable[Span], start: int, end: int) -> bool:
    return any(first <= end and start <= last for first, last in spans)


def covered(spans: Iterable[Span], start: int, end: int) -> int:
    return sum(max(0, min(last, end) - max(first, start)) for first, last in union(spans))


def without(start: int, end: int, spans: Iterable[Span]) -> list[Span]:
    rest = []
    for first, last in union(spans):
        if start < min(first, end):
            rest.append((start, min(first, end)))
        start = max(start, last)
    return rest + [(start, end)] * (start < end)
