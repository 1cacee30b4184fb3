"""What a coordinator knows of the areas: who is there, and what each has reported."""

from collections import OrderedDict, defaultdict
from dataclasses import dataclass, field
from math import inf
from statistics import median_low

from swingwatch.arrays import DEADLINE_S, STEP_S, WINDOW_S
from swingwatch.estimator.certify.sources import Lines
from swingwatch.protocol.clock import MAX_LINK_DELAY_S, AreaClocks, Ratchet
from swingwatch.protocol.heard import Heard
from swingwatch.protocol.messages import ClusterTime, Health, WindowClosed
from swingwatch.protocol.owed import Receipts
from swingwatch.protocol.quorum import Quorum
from swingwatch.protocol.status import AreaStatus
from swingwatch.protocol.timing import EARLY_S, REVISABLE_S, Pace, latest_end

LIVE_FOR_S = STEP_S + 1.0
TELL_TIME_EVERY_S = 30.0
WRONG_CLOCK_S = 0.25
BEHIND_SHOWN_S = 60.0
HUNG_AFTER_S = STEP_S + DEADLINE_S  # its next report is past its deadline
STARTING_WINDOWS = WINDOW_S // STEP_S  # an area that reports nothing by then has no samples


@dataclass
class LinkedArea:
    told_time_at_s: float = -inf
    is_told_the_most: bool = False  # until then, its clock may be slow by the link's delay
    has_data: bool = False  # and reports it in time, so that asking it again is worth while
    newest_sample_s: float = inf  # if it has not said
    behind_at_s: float = -inf
    is_out_of_step: bool = False  # the last window that it closed was not the current one
    has_stalled: bool = False  # its streams are further behind than at its last report
    starting_windows: int = STARTING_WINDOWS  # left, or 0 once it has reported
    health: Health = field(default_factory=Health)
    # These five are from the coordinator's monotonic clock.
    spoke_at_s: float = inf
    wall: Ratchet = field(default_factory=lambda: Ratchet(memory=5))
    steady: Ratchet = field(default_factory=lambda: Ratchet(memory=5))
    sample_offset_s: float | None = None
    kept_offset_s: float | None = None

    def has_all_of(self, end: int) -> bool:
        """A refit before then would be spent on a part of the window."""
        return self.newest_sample_s >= end - EARLY_S


@dataclass
class Reports:
    """An area's first stands, and an empty one only says not to wait for it."""

    quorum: Quorum
    by_area: dict[int, bytes] = field(default_factory=dict)
    spans_s: dict[int, int] = field(default_factory=dict)  # given only when they were asked for

    def add(self, area: int, report: bytes, now_s: float) -> bool:
        """True if the wait has changed."""
        if area in self.by_area:
            return False
        self.by_area[area] = report
        return self.quorum.heard(area, now_s)


class Roster:
    def __init__(self, ids: list[int], hostile_budget: int, pace: Pace) -> None:
        self.ids, self.hostile_budget, self._pace = ids, hostile_budget, pace
        self.lines: Lines = {}
        self.linked: dict[int, LinkedArea] = {}
        self.heard, self.receipts = Heard(), Receipts()
        self.late_by_end: defaultdict[int, set[int]] = defaultdict(set)
        self._windows: dict[int, Reports] = {}
        self._heard_at_s: OrderedDict[int, float] = OrderedDict()  # the oldest first
        self._clocks_end = 0
        self.have_samples_jumped = False  # in some area, since `clocks` was called
        self._recorded_end = 0

    def link_up(self, area: int, now_s: float | None) -> None:
        self.linked[area] = LinkedArea()
        if now_s is not None:
            self._hear(area, now_s)

    def link_down(self, area: int, now_s: float | None) -> None:
        self.linked.pop(area, None)
        if now_s is not None:
            for reports in self._windows.values():
                reports.quorum.excuse(area, now_s)

    def live(self, now_s: float) -> set[int]:
        return self.linked.keys() & self._heard_lately(now_s).keys()

    def with_data(self, areas: list[int], end: int, now_s: float) -> set[int]:
        """Those of them that are worth asking again about that window."""
        live = ((area, self.linked[area]) for area in self.live(now_s).intersection(areas))
        return {area for area, presence in live if presence.has_data and presence.has_all_of(end)}

    def reach(self, now_s: float) -> int:
        """Areas heard lately, linked or not: the leader sends more, so it notices a loss first."""
        return len(self._heard_lately(now_s))

    def is_overloaded(self, since_s: float) -> bool:
        """Whether more areas than may lie have said since then that they are behind."""
        behind = sum(presence.behind_at_s >= since_s for presence in self.linked.values())
        return behind > self.hostile_budget

    def recorded(self, end: int) -> None:
        """An area that was too slow for this window would be too slow to revise one."""
        if end > self._recorded_end and (reports := self._windows.get(end)):
            for area in self.linked.keys() - reports.by_area.keys():
                self.linked[area].has_data = False
        self._recorded_end = end

    def gather(self, pace: Pace, now_s: float) -> Reports:
        return Reports(Quorum(len(self.ids), self.live(now_s), self.hostile_budget, pace))

    def reports_of(self, end: int, now_s: float) -> Reports:
        if end not in self._windows:
            self._forget(now_s)
            self._windows[end] = self.gather(self._pace, now_s)
        return self._windows[end]

    def closed(self, area: int, said: WindowClosed, steady_s: float, now_s: float | None) -> bool:
        """True if the wait for its window has changed."""
        presence = self.linked.get(area) or self.linked.setdefault(area, LinkedArea())
        presence.has_data = bool(said.report) and said.end > self._recorded_end
        presence.starting_windows = 0 if said.report else max(presence.starting_windows - 1, 0)
        presence.health, newest_s = said.health, said.newest_sample_s
        presence.newest_sample_s = inf if newest_s is None else newest_s
        presence.spoke_at_s = steady_s
        self.receipts.heard(area, said.old_swing)
        presence.wall.add(said.wall_s - steady_s)
        if said.steady_s is not None:
            presence.steady.add(said.steady_s - steady_s)
        self._note_samples(presence, None if newest_s is None else newest_s - steady_s)
        presence.kept_offset_s = None if said.kept_s is None else said.kept_s - steady_s
        if now_s is not None:
            self.heard.add(area, said.end, True, said.report, now_s)
            for end, report in said.late_reports:
                self.heard.add(area, end, False, report, now_s)
            presence.behind_at_s = now_s if said.is_behind else presence.behind_at_s
        presence.is_out_of_step = now_s is None or not -DEADLINE_S < said.end - now_s < 1
        if now_s is None or said.end % STEP_S or presence.is_out_of_step:
            return False
        self._hear(area, now_s)
        if said.late_span_s:
            first_s, last_s = said.late_span_s
            oldest = latest_end(max(first_s, now_s - REVISABLE_S)) + STEP_S
            for end in range(oldest, min(said.end, int(last_s) + WINDOW_S + 1), STEP_S):
                if presence.has_all_of(end):
                    self.late_by_end[end].add(area)
        return self.reports_of(said.end, now_s).add(area, said.report, now_s)

    def _note_samples(self, presence: LinkedArea, offset_s: float | None) -> None:
        before_s, presence.sample_offset_s = presence.sample_offset_s, offset_s
        moved_s = 0.0 if offset_s is None or before_s is None else offset_s - before_s
        presence.has_stalled = moved_s < -MAX_LINK_DELAY_S
        self.have_samples_jumped |= moved_s > STEP_S

    def tell_time(
        self, area: int, steady_s: float, now_s: float, is_confirmed: bool
    ) -> tuple[int, ClusterTime]:
        """The first time on a link, it also asks for the reports that may have been lost."""
        presence = self.linked[area]
        since_s = self.heard.wanted_since_s(now_s) if presence.told_time_at_s == -inf else None
        presence.told_time_at_s = now_s
        told = ClusterTime(now_s, since_s, is_confirmed)
        if (lead_s := presence.steady.offset_s) is not None:
            told.most_offset_s, presence.is_told_the_most = now_s - steady_s - lead_s, True
        return area, told

    def is_time_for_clocks(self, now_s: float) -> bool:
        """True once a window, between solves: that is how often the areas say their time."""
        end, self._clocks_end = self._clocks_end, latest_end(now_s - STEP_S / 2)
        return end != self._clocks_end

    def clocks(self) -> AreaClocks:
        present, self.have_samples_jumped = self.linked.values(), False
        walls = [p.wall.offset_s for p in present if p.wall.offset_s is not None]
        samples = [p.sample_offset_s for p in present if p.sample_offset_s is not None]
        medians = [median_low(v) if 2 * len(v) > len(self.ids) else None for v in (walls, samples)]
        stamps_s = [p.newest_sample_s for p in present if p.sample_offset_s is not None]
        kept_s = [p.kept_offset_s for p in present if p.kept_offset_s is not None]
        stalled_s = [s for p in present if p.has_stalled and (s := p.sample_offset_s) is not None]
        return AreaClocks(medians[0], medians[1], samples, stamps_s, kept_s, stalled_s)

    def forget_times(self) -> None:
        """Cluster time has stepped, so every area must be told, and hand over again."""
        for presence in self.linked.values():
            presence.told_time_at_s = presence.behind_at_s = -inf
        for by_time in (self._windows, self._heard_at_s, self.late_by_end):
            by_time.clear()

    def owed_the_time(self, steady_s: float, now_s: float) -> list[int]:
        """One whose clock is wrong is told once a window."""
        owed = []
        for area, presence in self.linked.items():
            offset_s = presence.wall.offset_s
            right = offset_s is not None and abs(steady_s + offset_s - now_s) < WRONG_CLOCK_S
            right &= not presence.is_out_of_step
            right &= presence.is_told_the_most or presence.steady.offset_s is None
            if abs(now_s - presence.told_time_at_s) > (TELL_TIME_EVERY_S if right else 0):
                owed.append(area)
        return owed

    def statuses(
        self, weights: dict[int, float], steady_s: float, now_s: float
    ) -> list[AreaStatus]:
        statuses = [AreaStatus(area, weight=weights.get(area, 0.0)) for area in self.ids]
        for status in statuses:
            presence = self.linked.get(status.area)
            if presence and (hung_s := steady_s - presence.spoke_at_s) > HUNG_AFTER_S:
                status.connected, status.hung_s = True, round(hung_s, 1)
            elif presence:
                status.connected, health = True, presence.health
                status.sensors, status.usable_sensors = health.sensors, health.usable_sensors
                status.problems, status.is_starting = health.problems, presence.starting_windows > 0
                status.ailing, status.streams = health.ailing, health.streams
                status.backlog = health.backlog
                status.is_behind = presence.behind_at_s >= now_s - BEHIND_SHOWN_S
                if (offset_s := presence.wall.offset_s) is not None:
                    status.clock_offset_s = round(steady_s + offset_s - now_s, 3)
        return statuses

    def _hear(self, area: int, now_s: float) -> None:
        self._heard_at_s[area] = now_s
        self._heard_at_s.move_to_end(area)

    def _heard_lately(self, now_s: float) -> dict[int, float]:
        heard = self._heard_at_s
        while heard and abs(now_s - heard[next(iter(heard))]) >= LIVE_FOR_S:
            heard.popitem(last=False)
        return heard

    def _forget(self, now_s: float) -> None:
        self._windows = {end: g for end, g in self._windows.items() if now_s - end < DEADLINE_S}
        for end in [end for end in self.late_by_end if now_s - end > REVISABLE_S]:
            del self.late_by_end[end]
