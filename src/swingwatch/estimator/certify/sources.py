"""Names the area where a swing's energy enters the metered grid, from the areas' energy flows.

An area's supply is what it sends out and cannot have got from other areas. Another area's reading
can lower that supply but never raise it, and an area that its far ends contradict is set aside.
So liars can hide a source, or name themselves, but an honest area is named only if its own
measurements show that it supplies the swing. An area is `unheard` if its flows are not known, and
so may not be zero.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence, Set
from dataclasses import dataclass, field, replace
from functools import cached_property
from operator import attrgetter
from typing import NamedTuple

from swingwatch.config import Line
from swingwatch.estimator.flows import MAX_FLOWS, Flow, Flows, SwingFlows, decode_flows
from swingwatch.estimator.model import MAX_SWINGS
from swingwatch.estimator.tuning.sources import (
    CLEAR_ERRORS,
    CLEAR_MARGIN,
    FAINT_OVER_AMBIENT,
    LEAST_SHARE,
    RECENT_SHARE,
    SERIES_MARGIN,
)
from swingwatch.record import Mode, Notice, Source, Withheld
from swingwatch.signals.swing import same_swing

Lines = Mapping[int, Sequence[Line]]  # what each area's terminals meter

MAX_MARGIN = 100.0
MAX_SOUGHT = 8  # swings in one record. Confirmed ones come first
MAX_AREAS_WEIGHED = 64  # those with the largest flows. This bounds the delay
_SIGN = {"out": 1, "in": -1}
_RECENT = attrgetter("mw_rad_s")


class SwingSizes(NamedTuple):
    """By area. Both are 0 in one that does not see the swing, and had a place to report it."""

    mw: Mapping[int, float]
    over_ambient: Mapping[int, float]


@dataclass
class _Balance:
    """One area's flows, in MW rad/s and positive outwards."""

    own: dict[int, float] = field(default_factory=dict)  # to each far area, by its own reading
    far_end: dict[int, float] = field(default_factory=dict)  # the same, by that area's reading
    sent: float = 0.0  # on terminals whose far end is not known
    received: float = 0.0
    largest_received: float = 0.0  # on one of those terminals
    by_station: dict[tuple[str, bool], float] = field(default_factory=dict)  # and by direction
    received_by_bus: dict[int, float] = field(default_factory=dict)
    error: float = 0.0  # the standard error of the sum of its own readings

    @property
    def outflow(self) -> float:
        return self.sent + sum(flow for flow in self.own.values() if flow > 0)

    @property
    def absorbed(self) -> float:
        return max(self.received - self.sent - sum(self.own.values()), 0)

    def supply(self, others_outflow: float) -> float:
        """What arrives beyond `others_outflow` is from outside the metered grid, so it counts.

        One terminal must show that. Energy that crosses an area arrives anew at each of its
        stations, so their sum can be many times what entered. Likewise, what a unit sends is
        metered again on the ties that carry it away, and counts once.
        """
        from_outside = max(self.largest_received - others_outflow, 0)
        unexplained = min(self.sent, max(self.sent - self.received, 0) + from_outside)
        on_ties = sum(self._lines().values())
        return max(on_ties, unexplained) + min(on_ties, 0)

    def in_series(self) -> "_Balance":
        """As it would be if its stations all lay on one path. One station's lines are parallel."""
        flows = [0.0, *self.by_station.values()]
        return replace(self, sent=max(flows), received=-min(flows))

    def at_least(self) -> "_Balance":
        """Likewise, but the stations of one bus may each meter a circuit that feeds it."""
        once = self.in_series()
        return replace(once, received=max([once.received, *self.received_by_bus.values()]))

    def corroborated_supply(self) -> float:
        """What both ends of its lines agree on."""
        return sum(flow for far, flow in self._lines().items() if flow < 0 or far in self.far_end)

    def is_contradicted(self) -> bool:
        """By more than one far end: the one that differs most is left out, as it may lie."""
        pairs = [(flow, self.far_end[far]) for far, flow in self.own.items() if far in self.far_end]
        rest = sorted((abs(own - far), max(abs(own), abs(far))) for own, far in pairs)[:-1]
        return 2 * sum(gap for gap, _ in rest) > sum(size for _, size in rest)

    def _lines(self) -> dict[int, float]:
        """Each line at the lower of its two readings."""
        own = dict.fromkeys(self.far_end, 0.0) | self.own
        return {far: min(flow, self.far_end.get(far, flow)) for far, flow in own.items()}


def driven_swings(
    modes: list[Mode], withheld: list[Withheld], notices: list[Notice]
) -> list[Mode | Withheld | Notice]:
    forced = (mode for mode in modes if mode.kind == "forced" or mode.damping_pct < 0)
    warnings = (notice for notice in notices if notice.kind in ("growing", "sustained"))
    return [*forced, *(mode for mode in withheld if mode.steady), *warnings]


class SourceSearch:
    """It keeps what it finds, so that a leader can search while it waits for replies."""

    def __init__(
        self,
        reported: Mapping[int, bytes],
        lines: Lines,
        silent: Set[int] = frozenset(),
        sizes_at: Callable[[float], SwingSizes] = lambda hz: SwingSizes({}, {}),
    ) -> None:
        """`sizes_at` gives the size of a swing in each area."""
        self.lines, self._reported, self._silent, self._sizes_at = lines, reported, silent, sizes_at
        self._known: dict[tuple[float, bool], Source | None] = {}

    def name(self, modes: list[Mode], withheld: list[Withheld], notices: list[Notice]) -> None:
        """Fills in the source of what is forced, sustained or growing. A ringdown has none."""
        driven = driven_swings(modes, withheld, notices)
        found: dict[float, Source | None] = {}
        level = [m for m in modes if m.damping_interval_pct[0] < 0 <= m.damping_pct]  # limit cycles
        for number, swing in enumerate([*driven, *withheld, *level]):
            own_hz = swing.frequency_hz
            hz = next((hz for hz in found if same_swing(hz, own_hz)), own_hz)
            if hz not in found and len(found) < MAX_SOUGHT and number < len(driven):
                found[hz] = self._find(hz, isinstance(swing, Notice) and not swing.confirmed)
            if source := found.get(hz):
                swing.source, swing.source_areas = source, [source.area]

    @cached_property
    def _swings(self) -> dict[int, list[SwingFlows]]:
        return {area: decode_flows(own)[:MAX_SWINGS] for area, own in self._reported.items()}

    def _find(self, hz: float, is_unconfirmed: bool) -> Source | None:
        if (hz, is_unconfirmed) not in self._known:
            flows, source = {area: _at(own, hz) for area, own in self._swings.items()}, None
            if not (is_unconfirmed and _is_cut(self._swings, flows, hz)):
                source = _source_among(flows, self.lines, self._silent, self._sizes_at(hz))
            self._known[hz, is_unconfirmed] = source
        return self._known[hz, is_unconfirmed]


def _at(swings: list[SwingFlows], hz: float) -> Flows:
    flows: Flows = ()
    least_hz = math.inf
    for swing in swings:
        if (gap_hz := abs(swing.hz - hz)) < least_hz and same_swing(hz, swing.hz):
            flows, least_hz = swing.flows, gap_hz
    return flows


def _is_cut(swings: Mapping[int, list[SwingFlows]], flows: Mapping[int, Flows], hz: float) -> bool:
    """Whether only some of the areas' readings of a swing match `hz`, as a liar can arrange."""
    inside = [each.hz for own in swings.values() for each in own if same_swing(hz, each.hz)]
    edges = (min(inside), max(inside)) if inside else ()
    return any(_at(own, edge) for area, own in swings.items() if not flows[area] for edge in edges)


def _source_among(
    flows: Mapping[int, Flows], lines: Lines, silent: Set[int], sizes: SwingSizes
) -> Source | None:
    """An area sends no flows for a swing that it sees dying away, or that is too faint there."""
    without_flows = {area: mw for area, mw in sizes.mw.items() if not flows.get(area)}
    source = find_source(flows, lines, {*silent, *filter(without_flows.get, without_flows)})
    if source is None or source.area not in sizes.mw:
        return source
    if sizes.over_ambient[source.area] < FAINT_OVER_AMBIENT:
        # Areas that see nothing may carry as much of so faint a swing.
        wary = find_source(flows, lines, {*silent, *without_flows})
        if wary is None or wary.area != source.area:
            return None
    # One that swings more may be the source, or absorb what shows that the source is not metered.
    is_outswung = max(without_flows.values(), default=0) > sizes.mw[source.area]
    return None if is_outswung and not source.corroborated else source


def find_source(
    flows: Mapping[int, Flows], lines: Lines, unheard: Set[int] = frozenset()
) -> Source | None:
    """From each area's flows at one swing's frequency.

    A short circuit sends out energy too, but only once. So the last seconds and the whole span
    must each name the same area.
    """
    if (source := _source_in_span(flows, lines, unheard, is_whole=False)) is None:
        return None
    other = _source_in_span(flows, lines, unheard, is_whole=True)
    if other is None or other.area != source.area:
        return None
    source.margin = min(source.margin, other.margin)
    source.corroborated &= other.corroborated
    return source


def _over_whole_span(flow: Flow) -> Flow:
    if flow.whole_mw_rad_s is None:
        return flow
    error = flow.error_mw_rad_s * math.sqrt(RECENT_SHARE)
    return Flow(flow.terminal, flow.whole_mw_rad_s, flow.draws_power, error, bus=flow.bus)


def _largest(flows: Flows, is_whole: bool) -> float:
    wholes = (f.mw_rad_s if f.whole_mw_rad_s is None else f.whole_mw_rad_s for f in flows)
    return max(map(abs, wholes if is_whole else map(_RECENT, flows)))


def _source_in_span(
    flows: Mapping[int, Flows], lines: Lines, unheard: Set[int], *, is_whole: bool
) -> Source | None:
    """A current with no stated direction counts outwards. But an area that only draws power may be
    a plant whose currents are counted inwards, and the answer must not depend on which it is."""
    sizes = {area: _largest(own, is_whole) for area, own in flows.items() if own}
    ranked = sorted(sorted(sizes), key=sizes.__getitem__, reverse=True)
    flows = {area: flows[area] for area in ranked[:MAX_AREAS_WEIGHED]}
    if is_whole:
        flows = {area: tuple(map(_over_whole_span, own)) for area, own in flows.items()}
    contradicted = {a for a, b in _balances(flows, lines, set()).items() if b.is_contradicted()}
    flows = {area: own for area, own in flows.items() if area not in contradicted}
    in_doubt = {
        area
        for area, own in flows.items()
        if not lines.get(area) and all(flow.draws_power for flow in own)
    }
    source = _clear_winner(flows, lines, frozenset(), bool(unheard))
    if source is None or source.area in in_doubt:
        return None
    other = _clear_winner(flows, lines, in_doubt, bool(unheard)) if in_doubt else None
    if other is not None and other.area != source.area:
        return None
    neighbours, unknown = _neighbours(source.area, lines), {*unheard, *ranked[MAX_AREAS_WEIGHED:]}
    # One that feeds it over a line which it does not meter may be the true source.
    unmetered = neighbours - _balances(flows, lines, set())[source.area].own.keys()
    if unmetered & {*unheard, *contradicted}:
        return None
    source.corroborated &= not neighbours & (unknown | contradicted)
    return source


def _neighbours(area: int, lines: Lines) -> set[int]:
    found = {other for other, own in lines.items() if any(line.to_area == area for line in own)}
    found.update(line.to_area for line in lines.get(area, ()) if line.to_area is not None)
    return found - {area}


def _clear_winner(
    flows: Mapping[int, Flows], lines: Lines, inwards: Set[int], any_unheard: bool
) -> Source | None:
    if not (balances := _balances(flows, lines, inwards)):
        return None
    first, second, *_ = sorted([0.0, *(b.outflow for b in balances.values())], reverse=True)
    if any_unheard:  # so nothing that arrives is known to come from outside the metered grid
        first = second = math.inf
    elsewhere = {a: second if own.outflow == first else first for a, own in balances.items()}
    supplies = {area: own.supply(elsewhere[area]) for area, own in balances.items()}
    ranked = sorted(supplies, key=supplies.__getitem__, reverse=True)

    def standing_out(place: int) -> Source | None:
        """The area in that place, if it is clear of those below it."""
        area, *others = ranked[place:]
        supply, winner = supplies[area], balances[area]
        rival = max([0.0, *(supplies[other] for other in others)])
        # If the others absorb much more than it supplies, the true source is not metered.
        absorbed = sum(balances[other].absorbed for other in others)
        is_clear = supply > LEAST_SHARE * absorbed and supply >= CLEAR_MARGIN * rival
        if not (is_clear and supply > CLEAR_ERRORS * winner.error):
            return None
        return Source(
            area=area,
            terminal=max(flows[area], key=lambda flow: abs(flow.mw_rad_s)).terminal,
            margin=MAX_MARGIN if supply >= MAX_MARGIN * rival else round(supply / rival, 1),
            corroborated=2 * winner.corroborated_supply() >= supply,
        )

    # An area without flows cannot be named, but its neighbours may read more coming out of it.
    hidden = (sum(b.far_end.values()) for area, b in balances.items() if area not in flows)
    if (source := standing_out(0)) is None or max(hidden, default=0) > supplies[source.area]:
        return None
    if source.corroborated:
        return source
    # Several stations may meter the same energy on its way, and that must not decide the answer.
    once = {area: own.in_series().supply(elsewhere[area]) for area, own in balances.items()}
    once[source.area] = 0.0
    least = balances[source.area].at_least().supply(elsewhere[source.area])
    if least <= SERIES_MARGIN * max(once.values()):
        return None
    # One area's word, however large, does not displace a source that others confirm.
    below = (standing_out(place) for place, a in enumerate(ranked) if place and supplies[a] > 0)
    return None if any(other and other.corroborated for other in below) else source


def _balances(flows: Mapping[int, Flows], lines: Lines, inwards: Set[int]) -> dict[int, _Balance]:
    """The currents of the areas in `inwards` are taken as counted into them."""
    balances: dict[int, _Balance] = defaultdict(_Balance)
    for area, own in flows.items():
        balance, known = balances[area], {line.terminal: line for line in lines.get(area, ())}
        if len(own) == MAX_FLOWS:  # so the lines that it left out carry next to nothing
            far_areas = (line.to_area for line in known.values())
            balance.own = {far: 0.0 for far in far_areas if far is not None and far != area}
        for flow in own:
            line = known.get(flow.terminal) or Line(terminal=flow.terminal)
            if line.to_area == area:  # a line within the area supplies nothing
                continue
            outwards = flow.mw_rad_s * _SIGN["in" if area in inwards else line.current]
            balance.error = math.hypot(balance.error, flow.error_mw_rad_s)
            if line.to_area is not None:
                balance.own[line.to_area] = balance.own.get(line.to_area, 0.0) + outwards
                continue
            place = flow.terminal.partition("/")[0], outwards > 0
            balance.by_station[place] = balance.by_station.get(place, 0.0) + outwards
            if outwards > 0:
                balance.sent += outwards
            else:
                balance.received -= outwards
                balance.largest_received = max(balance.largest_received, -outwards)
                if flow.bus is not None:
                    by_bus = balance.received_by_bus
                    by_bus[flow.bus] = by_bus.get(flow.bus, 0.0) - outwards
        for far, outwards in balance.own.items():
            balances[far].far_end[area] = -outwards
    return balances
