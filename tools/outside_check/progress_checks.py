"""The rest of check 6: nobody is stuck, and a fleet that is left alone settles."""

from faults import spans_of
from records import MS, NEVER, SECOND
from run import Run
from spans import Span, without
from verdict import Verdict
from viewers import FRESH, Viewer


def calms(run: Run) -> list[Span]:
    edges = [0, *(edge for fault in run.faults.of_servers for edge in (fault.start, fault.end) if edge != NEVER)]
    return without(0, run.end, ((edge, edge + 10 * SECOND) for edge in edges))


def check_served(run: Run, viewer: Viewer, rule: str, stretches: list[Span], limit: int, verdict: Verdict) -> None:
    served = viewer.refusals + [(each.at, each.at) for each in viewer.pictures if each.at - each.captured < FRESH]
    for stretch in stretches:
        starved = [at for start, end in without(*stretch, served) for at in range(start, end - limit, 100 * MS)
                   if run.faults.has_route(viewer.number, at, at + limit)]
        if stretch[1] - stretch[0] > limit:
            verdict.expect(rule, not starved, min(starved, default=0),
                           lambda: f"{viewer.name} has nothing fresh until {(starved[-1] + limit) / SECOND:.1f} s")


def check(run: Run, verdict: Verdict) -> None:
    for start, end in calms(run):
        leads = [each for each in run.named["led"] if start <= each.at <= end]
        verdict.expect("return.leaders", len(leads) <= 1, start, lambda: f"encoders start to lead {len(leads)} times")
    for viewer in run.covered:
        asks = [each.at for each in viewer.named["asked"]]
        own = spans_of(viewer.own_blocks)
        if asks:
            check_served(run, viewer, "return.stuck", without(asks[0], viewer.end, own), 10 * SECOND, verdict)
            recent = [(start, end + 10 * SECOND) for start, end in own + [(at, at) for at in asks]]
            settled = [each for start, end in calms(run)
                       for each in without(max(start, asks[0]), min(end, viewer.end), recent)]
            check_served(run, viewer, "return.settled", settled, 2 * SECOND, verdict)
