"""Who was a member where, and whom each declaration of a common frame counts."""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import cache

from faults import Faults
from records import MS, NEVER, Event
from spans import Span

Citation = tuple[str, int]  # session, report


@dataclass
class Membership:
    viewer: str
    relay: str
    start: int
    end: int
    section: int
    first_view: int
    end_view: int = NEVER


@dataclass
class Citing:
    """A report or a declaration, with the reports that it cites."""
    event: Event
    cited: list[Citation] = field(default_factory=list)
    views: dict[int, int] = field(default_factory=dict)  # of its own relay's other sections


class Views:
    def __init__(self, server_events: list[Event], faults: Faults) -> None:
        self.faults = faults
        self.reports: dict[Citation, Citing] = {}
        self.declarations: list[Citing] = []
        self.in_session: dict[str, list[Membership]] = defaultdict(list)
        self.of_viewer: dict[str, list[Membership]] = defaultdict(list)
        self.heard_times: dict[str, list[int]] = defaultdict(list)
        citing: dict[int, Citing] = {}
        for each in server_events:
            if each.name == "report_sent":
                self.reports[each.session, each.report] = citing[each.log] = Citing(each)
            elif each.name == "common_declared":
                citing[each.log] = Citing(each)
                self.declarations.append(citing[each.log])
            elif each.name == "cited" and each.count:
                citing[each.log].views[each.count] = each.view
            elif each.name == "cited":
                citing[each.log].cited.append((each.session, each.report))
            elif each.name in ("promoted", "demoted", "detached"):
                self.apply(each)
        for each in server_events:
            if each.name == "report_heard" and (report := self.reports.get((each.session, each.report))):
                self.heard_times[report.event.node].append(each.at)

    def apply(self, event: Event) -> None:
        if event.name == "promoted":
            death = self.faults.death_after(event.node, event.at - 20 * MS)
            member = Membership(event.viewer, event.node, event.at, death, event.count, event.view)
            self.in_session[event.session].append(member)
            self.of_viewer[event.viewer].append(member)
            return
        for member in self.in_session[event.session]:
            if member.section != event.count:
                continue
            if event.name == "detached":
                member.end = min(member.end, event.at)
            elif member.viewer == event.viewer and member.end_view == NEVER:
                member.end, member.end_view = min(member.end, event.at), event.view

    @cache
    def counted_by(self, citation: Citation) -> list[tuple[str, Event]]:
        """Each viewer, with the report of its own relay."""
        report = self.reports.get(citation)
        if not report:
            return []
        views = {0: report.event.view, **report.views}
        own = [(member.viewer, report.event) for member in self.in_session[citation[0]]
               if member.first_view <= views.get(member.section, -1) < member.end_view]
        return own + [each for child in report.cited for each in self.counted_by(child)]

    def counted(self, declaration: Citing) -> dict[str, Event]:
        return dict(each for citation in declaration.cited for each in self.counted_by(citation))

    @cache
    def losses(self, relay: str, silence: int) -> list[Span]:
        """Its deaths, and the times that no parent heard it for `silence` while some fault was in force."""
        times = self.heard_times[relay]
        unheard = [(last, then) for last, then in zip(times, [*times[1:], NEVER])
                   if then - last > silence and self.faults.during(last, last + silence)]
        deaths = [(each.start, each.end) for each in self.faults.of_servers
                  if each.kind == "kill" and each.node == relay]
        return deaths + [(last, then) for last, then in unheard if not any(last <= at < then for at, _ in deaths)
                         or min(at for at, _ in deaths if last <= at) - last > silence]
