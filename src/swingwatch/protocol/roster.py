"""What a coordinator knows of the areas: who is there, and what each has reported."""

from collections import OrderedDict, defaultdict
from collections.abc import Iterable, Set
from dataclasses import dataclass, field
from math import inf
from statistics import median_low

from swingwatch.arrays import DEADLINE_S, STEP_S, WINDOW_S
from swingwatch.config.halves import area_of, name_of
from swingwatch.estimator.certify.sources import Lines
from swingwatch.phasor.nominal import odd_ones, other_grid
from swingwatch.phasor.shared_maps import SharedMaps
from swingwatch.protocol import timing
from swingwatch.protocol.clock import MAX_LINK_DELAY_S, AreaClocks, Ratchet
from swingwatch.protocol.heard import Heard
from swingwatch.protocol.messages import ClusterTime, Duty, Health, Receipt, WindowClosed
from swingwatch.protocol.owed import Receipts
from swingwatch.protocol.pairs import Pair, Pairs
from swingwatch.protocol.quorum import Quorum
from swingwatch.protocol.shared_pmus import SharedPmus
from swingwatch.protocol.status import AreaStatus
from swingwatch.protocol.timing import (
    BEHIND_S,
    EARLY_S,
    LAST_REPORTS_S,
    REVISABLE_S,
    STANDBY_WAIT_S,
    Pace,
    latest_end,
)

LIVE_FOR_S = STEP_S + 1.0
TELL_TIME_EVERY_S = 30.0
WRONG_CLOCK_S = 0.25
BEHIND_SHOWN_S = 60.0
HUNG_AFTER_S = STEP_S + DEADLINE_S  # its next report is past its deadline
STARTING_WINDOWS = WINDOW_S // STEP_S  # an area that reports nothing by then has no samples


@dataclass(slots=True)
class LinkedArea:
    told_time_at_s: float = -inf
    is_told_the_most: bool = False  # until then, its clock may be slow by the link's delay
    has_data: bool = False  # True if the area has samples and reports them in time.
    newest_sample_s: float = inf  # if it has not said
    behind_at_s: float = -inf
    lag_s: float = 0.0  # how long after a window's end its reports have lately come, at most
    is_out_of_step: bool = False  # the last window that it closed was not the current one
    has_stalled: bool = False  # its streams are further behind than at its last report
    starting_windows: int = STARTING_WINDOWS  # left, or 0 once it has reported
    health: Health = field(default_factory=Health)
    # These four are from the coordinator's monotonic clock.
    spoke_at_s: float = inf
    wall: Ratchet = field(default_factory=lambda: Ratchet(memory=5))
    steady: Ratchet = field(default_factory=lambda: Ratchet(memory=5))
    sample_offset_s: float | None = None

    def has_all_of(self, end: int) -> bool:
        """A refit before then would be spent on a part of the window."""
        return self.newest_sample_s >= end - EARLY_S


@dataclass
class Reports:
    """An area's first stands, and an empty one only says not to wait for it."""

    quorum: Quorum
    by_area: dict[int, bytes] = field(default_factory=dict)
    spans_s: dict[int, int] = field(default_factory=dict)  # given only when they were asked for
    standbys: set[int] = field(default_factory=set)  # the areas whose report is their standby's
    area_by_half: dict[int, int] = field(default_factory=dict)
    awaited: set[int] = field(default_factory=set)  # by the last round, and until this time:
    awaited_until_s: float = -inf
    newest_at_s: float = -inf

    def add(self, half: int, report: bytes, now_s: float, span_s: int | None = None) -> bool:
        """True if the wait has changed."""
        if (area := area_of(half)) in self.by_area:
            return False
        self.by_area[area], self.area_by_half[half], self.newest_at_s = report, area, now_s
        if half != area:
            self.standbys.add(area)
        if report and span_s is not None:
            self.spans_s[area] = span_s
        was_last = self.awaited == {area}
        self.awaited.discard(area)
        return self.quorum.heard(area, now_s) or was_last

    def wait_for_standbys(self, areas: set[int], now_s: float) -> None:
        """The solve may have begun. Its last round then waits for them."""
        self.quorum.wait_for_standbys(areas, now_s)
        if (called := areas & self.quorum.missing) and self.quorum.closes_at_s < inf:
            self.awaited |= called
            self.awaited_until_s = max(self.awaited_until_s, self.quorum.closes_at_s)

    def half_of(self, area: int) -> int:
        return ~area if area in self.standbys else area


class Roster:
    def __init__(
        self, ids: list[int], hostile_budget: int, pace: Pace, paired: Iterable[int] = ()
    ) -> None:
        self.ids, self.hostile_budget, self._pace = ids, hostile_budget, pace
        self.shared_pmus = SharedPmus()
        self.lines: Lines = {}
        self.maps = SharedMaps({})
        self.halves: dict[int, LinkedArea] = {}  # every process that is linked
        self.linked: dict[int, LinkedArea] = {}  # by area, so a pair has only its speaker here
        self._pairs = Pairs(paired)
        self.paired: Set[int] = self._pairs.areas
        self._duties: list[tuple[int, Duty]] = []
        self._called_end, self._review_at_s = 0, inf
        self.heard, self.receipts = Heard(), Receipts()
        self.late_by_end: defaultdict[int, set[int]] = defaultdict(set)
        self._windows: dict[int, Reports] = {}
        self._heard_at_s: OrderedDict[int, float] = OrderedDict()  # the oldest first
        self._linked_untimed: set[int] = set()
        self.sizes: dict[int, int] = {}  # sensors, where the description gives them
        self._extras_s: dict[int, float] = {}
        self._lag_s = 0.0  # that more than f areas have
        self._behind_at_s = -inf  # the latest of any area
        self._clocks_end = 0
        self.have_samples_jumped = False  # in some area, since `clocks` was called
        self._recorded_end = 0

    def link_up(self, half: int, now_s: float | None) -> None:
        self.halves[half] = self.linked[area := area_of(half)] = LinkedArea()
        if now_s is None:
            self._linked_untimed.add(area)
        else:
            self._hear(area, now_s)
        if area in self.paired:
            self._pairs[area].link_up(half)
            self._review(area, None, now_s)

    def time_is_known(self, now_s: float) -> None:
        """Areas that linked before it was are live too, or the first window would not wait."""
        while self._linked_untimed:
            self._hear(self._linked_untimed.pop(), now_s)

    def link_down(self, half: int, now_s: float | None) -> None:
        self.halves.pop(half, None)
        self.linked.pop(area := area_of(half), None)
        if area in self.paired:
            self._pairs[area].link_down(half)
            self._review(area, max(self._windows, default=None), now_s)
        if now_s is not None and area not in self.linked:
            for reports in self._windows.values():
                reports.quorum.excuse(area, now_s)

    def _review(self, area: int, end: int | None, now_s: float | None) -> bool:
        """After any news of a pair. True if the wait for that window has changed."""
        pair = self._pairs[area]
        pair.choose(now_s)
        if pair.speaker in self.halves:
            self.linked[area] = self.halves[pair.speaker]
        if duty := pair.new_duty(now_s):
            self._duties.append((~area, duty))
        self._pairs.expect(area)
        if end is None or now_s is None or area in self.reports_of(end, now_s).by_area:
            return False
        standing = pair.standing(end, now_s)
        return standing is not None and self._count(*standing, now_s)

    def call_at_s(self, now_s: float) -> float:
        """When the standbys of the areas that have not reported the newest window are due.

        Some area is always last. Its standby would be no sooner, and would take another's core.
        """
        end = latest_end(now_s + EARLY_S)
        if not self.paired or end == self._called_end:
            return self._review_at_s
        latest_s = end + min(max(self._pace.patience_s, self._lag_s), BEHIND_S)
        quorum = self.reports_of(end, now_s).quorum
        return min(quorum.closes_at_s + (0 if quorum.is_lacking else LAST_REPORTS_S), latest_s)

    def take_duties(self, now_s: float | None) -> list[tuple[int, Duty]]:
        if now_s is not None and now_s >= self.call_at_s(now_s):
            end, self._review_at_s = latest_end(now_s + EARLY_S), inf
            reports = self.reports_of(end, now_s)
            overdue = self.paired - reports.by_area.keys()
            if end != self._called_end:
                self._called_end, self._review_at_s = end, now_s + STANDBY_WAIT_S[0]
                for area in overdue:
                    self._pairs[area].call(end, now_s)
                reports.wait_for_standbys(self._with_a_sound_half(overdue, end), now_s)
            for area in overdue:
                self._review(area, end, now_s)
        duties, self._duties = self._duties, []
        return duties

    def _with_a_sound_half(self, areas: Set[int], end: int) -> set[int]:
        return {area for area in areas & self.paired if self._pairs[area].may_report(end)}

    def to_ask(self) -> list[int]:
        """One half of each area."""
        return [self._pairs[a].to_ask() if a in self.paired else a for a in self.linked]

    def to_both_halves(self, receipts: dict[int, Receipt]) -> list[tuple[int, Receipt]]:
        """Each half answers for its own reports, but an old swing may be either's."""
        old = {
            a: own.old_swing for a, own in receipts.items() if own.old_swing and a in self.paired
        }
        return [*receipts.items(), *((~area, Receipt([], swing)) for area, swing in old.items())]

    def live(self, now_s: float) -> set[int]:
        return self.linked.keys() & self._heard_lately(now_s).keys()

    def unheard(self, now_s: float) -> list[int]:
        if len(self.ids) == len(self.linked) == self.reach(now_s):
            return []
        heard = self._heard_lately(now_s)
        return [area for area in self.ids if area not in heard or area not in self.linked]

    def with_data(self, areas: list[int], end: int, now_s: float) -> set[int]:
        """Those of them that are worth asking again about that window."""
        live = ((area, self.linked[area]) for area in self.live(now_s).intersection(areas))
        return {area for area, presence in live if presence.has_data and presence.has_all_of(end)}

    def reach(self, now_s: float) -> int:
        """Areas heard lately, linked or not: the leader sends more, so it notices a loss first."""
        return len(self._heard_lately(now_s))

    def is_overloaded(self, since_s: float) -> bool:
        """Whether more areas than may lie have said since then that they are behind."""
        behind = (presence.behind_at_s >= since_s for presence in self.linked.values())
        return self._behind_at_s >= since_s and sum(behind) > self.hostile_budget

    def recorded(self, end: int) -> None:
        """An area that was too slow for this window would be too slow to revise one."""
        if end > self._recorded_end and (reports := self._windows.get(end)):
            for area in self.linked.keys() - reports.by_area.keys():
                self.linked[area].has_data = False
        self._recorded_end = end

    def await_the_punctual(self, reports: Reports, end: int, now_s: float) -> None:
        """Those that were in time for the last window. One that stays slow costs only one wait."""
        missing = reports.quorum.missing & self.linked.keys()
        reports.awaited = {area for area in missing if self.linked[area].has_data}
        reports.awaited |= self._with_a_sound_half(missing, end)
        wait_s = max(LAST_REPORTS_S, end + self._lag_s - now_s)  # more on busy machines
        reports.awaited_until_s = now_s + min(wait_s, timing.MOST_EXTRA_S)

    def gather(self, pace: Pace, now_s: float) -> Reports:
        return Reports(Quorum(len(self.ids), self.live(now_s), self.hostile_budget, pace))

    def reports_of(self, end: int, now_s: float) -> Reports:
        if end not in self._windows:
            self._forget(now_s)
            self._windows[end] = self.gather(self._pace, now_s)
            self._windows[end].quorum.allow_for(self._extras_s, end + self._lag_s)
        return self._windows[end]

    def closed(self, half: int, said: WindowClosed, steady_s: float, now_s: float | None) -> bool:
        """True if the wait for its window has changed."""
        if half not in self.halves:
            self.link_up(half, None)
        presence, area = self.halves[half], area_of(half)
        presence.has_data = bool(said.report) and said.end > self._recorded_end
        has_samples = said.report or said.is_resting
        presence.starting_windows = 0 if has_samples else max(presence.starting_windows - 1, 0)
        presence.health, newest_s = said.health, said.newest_sample_s
        presence.newest_sample_s = inf if newest_s is None else newest_s
        presence.spoke_at_s = steady_s
        presence.wall.add(said.wall_s - steady_s)
        if said.steady_s is not None:
            presence.steady.add(said.steady_s - steady_s)
        self._note_samples(presence, None if newest_s is None else newest_s - steady_s)
        if now_s is not None:
            for end, report in said.late_reports:
                self.heard.add(half, end, False, report, now_s)
            if said.is_behind:
                presence.behind_at_s, self._behind_at_s = now_s, max(now_s, self._behind_at_s)
        presence.is_out_of_step = now_s is None or not -DEADLINE_S < said.end - now_s < 1
        is_current, is_usual = not (said.end % STEP_S or presence.is_out_of_step), False
        if (is_paired := area in self.paired) and is_current and now_s is not None:
            is_usual = self._pairs.put_off(half, said, now_s)
            if not is_usual:
                self._pairs[area].closed(half, said, now_s)
        pair = self._pairs[area] if is_paired and not is_usual else None
        self.receipts.heard(area, said.old_swing or (pair.old_swing() if pair else None))
        if now_s is None:
            return False
        self.heard.add(half, said.end, True, said.report, now_s)
        if not is_current:
            return False
        self._hear(area, now_s)
        if not said.is_resting:
            presence.lag_s = max(now_s - said.end, timing.LAG_KEPT * presence.lag_s)
        if not is_paired:
            return self._count(half, said, now_s)
        if not is_usual:
            return self._review(area, said.end, now_s) or bool(self._duties)
        is_first = area not in self.reports_of(said.end, now_s).by_area
        return (is_first and self._count(half, said, now_s)) or bool(self._duties)

    def _count(self, half: int, said: WindowClosed, now_s: float) -> bool:
        presence, area = self.halves[half], area_of(half)
        if said.late_span_s:
            first_s, last_s = said.late_span_s
            oldest = latest_end(max(first_s, now_s - REVISABLE_S)) + STEP_S
            for end in range(oldest, min(said.end, int(last_s) + WINDOW_S + 1), STEP_S):
                if presence.has_all_of(end):
                    self.late_by_end[end].add(area)
        return self.reports_of(said.end, now_s).add(half, said.report, now_s)

    def _note_samples(self, presence: LinkedArea, offset_s: float | None) -> None:
        before_s, presence.sample_offset_s = presence.sample_offset_s, offset_s
        moved_s = 0.0 if offset_s is None or before_s is None else offset_s - before_s
        presence.has_stalled = moved_s < -MAX_LINK_DELAY_S
        self.have_samples_jumped |= moved_s > STEP_S

    def tell_time(
        self, half: int, steady_s: float, now_s: float, is_confirmed: bool
    ) -> tuple[int, ClusterTime]:
        """The first time on a link, it also asks for the reports that may have been lost."""
        presence = self.halves[half]
        since_s = self.heard.wanted_since_s(now_s) if presence.told_time_at_s == -inf else None
        presence.told_time_at_s = now_s
        told = ClusterTime(now_s, since_s, is_confirmed)
        if (lead_s := presence.steady.offset_s) is not None:
            told.most_offset_s, presence.is_told_the_most = now_s - steady_s - lead_s, True
        return half, told

    def set_waits(self) -> None:
        """By the areas' sizes and lags. Liars alone can add at most MOST_EXTRA_S, and only beside
        areas that are truly large."""
        claims = {area: presence.health.sensors for area, presence in self.linked.items()}
        credible = timing.LARGEST_OVER_BACKED * self._backed(claims.values())
        large = (area for area, claim in claims.items() if claim > timing.SMALL_AREA_SENSORS)
        sizes = {area: min(claims[area], self.sizes.get(area) or credible) for area in large}
        self._extras_s = {
            area: min(size * timing.EXTRA_S_A_SENSOR, timing.MOST_EXTRA_S)
            for area, size in sizes.items()
            if size > timing.SMALL_AREA_SENSORS
        }
        self._lag_s = self._backed([p.lag_s for p in self.linked.values()]) + timing.LAG_MARGIN_S

    def compare_pmus(self, now_s: float) -> None:
        told = ((area_of(half), own.health.fingerprints) for half, own in self.halves.items())
        self.shared_pmus.compare(told, now_s)

    def samples_late_s(self, offset_s: float) -> float | None:
        """By how much the streams of more than f areas are late, if no area can wait so long."""
        offsets_s = (presence.sample_offset_s for presence in self.linked.values())
        late_s = self._backed(offset_s - each for each in offsets_s if each is not None)
        return round(late_s, 1) if late_s > BEHIND_S else None

    def _backed(self, figures: Iterable[float]) -> float:
        """The most that an honest area is sure to reach."""
        ranked = sorted(figures, reverse=True)
        return ranked[self.hostile_budget] if len(ranked) > self.hostile_budget else 0.0

    def is_time_for_clocks(self, now_s: float) -> bool:
        """True once a window, between solves: that is how often the areas say their time."""
        end, self._clocks_end = self._clocks_end, latest_end(now_s - STEP_S / 2)
        return end != self._clocks_end

    def clocks(self) -> AreaClocks:
        present, self.have_samples_jumped = self.linked.values(), False
        walls = [p.wall.offset_s for p in present if p.wall.offset_s is not None]
        running = sorted(
            (p.sample_offset_s, p.newest_sample_s) for p in present if p.sample_offset_s is not None
        )
        samples, stamps_s = [each for each, _ in running], [each for _, each in running]
        medians = [median_low(v) if 2 * len(v) > len(self.ids) else None for v in (walls, samples)]
        stalled_s = [s for p in present if p.has_stalled and (s := p.sample_offset_s) is not None]
        return AreaClocks(medians[0], medians[1], samples, stamps_s, stalled_s)

    def forget_times(self) -> None:
        """Cluster time has stepped, so every area must be told, and hand over again."""
        self._pairs.forget_times()
        for presence in self.halves.values():
            presence.told_time_at_s = presence.behind_at_s = -inf
        for by_time in (self._windows, self._heard_at_s, self.late_by_end):
            by_time.clear()

    def owed_the_time(self, steady_s: float, now_s: float) -> list[int]:
        """One whose clock is wrong is told once a window."""
        owed = []
        for half, presence in self.halves.items():
            offset_s = presence.wall.offset_s
            right = offset_s is not None and abs(steady_s + offset_s - now_s) < WRONG_CLOCK_S
            right &= not presence.is_out_of_step
            right &= presence.is_told_the_most or presence.steady.offset_s is None
            if abs(now_s - presence.told_time_at_s) > (TELL_TIME_EVERY_S if right else 0):
                owed.append(half)
        return owed

    def statuses(
        self, weights: dict[int, float], steady_s: float, now_s: float
    ) -> list[AreaStatus]:
        statuses = [AreaStatus(area, weight=weights.get(area, 0.0)) for area in self.ids]
        strays = self.maps.problems({a: own.health.map_marks for a, own in self.linked.items()})
        nominals_hz = {area: own.health.nominal_hz for area, own in self.linked.items()}
        for area in odd_ones(nominals_hz):
            strays.setdefault(area, []).append(f"its stations are {other_grid(nominals_hz[area])}")
        for area, problem in self.shared_pmus.problems().items():
            strays.setdefault(area, []).append(problem)
        for status in statuses:
            presence = self.linked.get(status.area)
            if presence and (hung_s := steady_s - presence.spoke_at_s) > HUNG_AFTER_S:
                status.connected, status.hung_s = True, round(hung_s, 1)
            elif presence:
                status.connected, health = True, presence.health
                status.sensors, status.usable_sensors = health.sensors, health.usable_sensors
                status.problems, status.is_starting = health.problems, presence.starting_windows > 0
                status.ailing, status.streams = health.ailing, health.streams
                status.backlog, status.band_sizes = health.backlog, health.band_sizes
                status.is_behind = presence.behind_at_s >= now_s - BEHIND_SHOWN_S
                if (offset_s := presence.wall.offset_s) is not None:
                    status.clock_offset_s = round(steady_s + offset_s - now_s, 3)
            if status.area in self.paired:
                self._add_other_half(status, self._pairs[status.area], now_s)
            status.problems = status.problems + strays.get(status.area, [])
        return statuses

    def _add_other_half(self, status: AreaStatus, pair: Pair, now_s: float) -> None:
        status.absent_half, status.short_half = pair.absent(now_s), pair.short()
        if other := self.halves.get(~pair.speaker):
            status.is_starting |= other.starting_windows > 0 or pair.is_filling(now_s)
            own = (each for each in other.health.problems if each not in status.problems)
            status.problems = status.problems + [f"{name_of(~pair.speaker)}: {p}" for p in own]
            backlogs = status.backlog, other.health.backlog
            status.backlog = max(backlogs, key=lambda each: (each.is_behind, each.dropped[-1:]))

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
