"""Names the area where a swing's energy enters the metered grid, from the areas' energy flows.

An area's supply is what it sends out, less what it got from other areas. A line that is read at
both ends counts against each end at the worse of the two readings, so neither can raise the
supply of the other, or its own. An area that its far ends contradict is judged by theirs alone.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from swingwatch.config import Line
from swingwatch.estimator.flows import MAX_FLOWS, Flows, SwingFlows, decode_flows
from swingwatch.estimator.model import MAX_SWINGS
from swingwatch.estimator.tuning.detection import SAME_SWING_HZ
from swingwatch.estimator.tuning.sources import (
    CLEAR_MARGIN,
    CLEAR_OVER_AMBIENT,
    FEWEST_PLANTS,
    LEAST_SHARE,
    PASSED_ON,
)
from swingwatch.record import Mode, Notice, Source, Withheld

Lines = Mapping[int, Sequence[Line]]  # what each area's terminals meter

MAX_MARGIN = 100.0
MAX_SOUGHT = 8  # swings in one record. Confirmed ones come first
MAX_AREAS_WEIGHED = 64  # those with the largest flows. This bounds the delay


@dataclass
class _Balance:
    """One area's flows, in MW rad/s and positive outwards."""

    own: dict[int, float] = field(default_factory=dict)  # to each far area, by its own reading
    told: dict[int, float] = field(default_factory=dict)  # the same, by that area's reading
    sent: float = 0.0  # on terminals whose far end is not known
    received: float = 0.0

    @property
    def outflow(self) -> float:
        return self.sent + sum(flow for flow in self.own.values() if flow > 0)

    def supply(self, others_outflow: float) -> float:
        unplaced = max(self.sent, min(self.received, PASSED_ON * self.sent))
        unplaced -= min(self.received, others_outflow)
        return max(sum(self._lines().values()) + unplaced, self._by_neighbours())

    def corroborated_supply(self) -> float:
        """What is left if any one area is disbelieved."""
        lines = self._lines().items()
        both = sum(v for far, v in lines if v < 0 or (far in self.own and far in self.told))
        return max(both, self._by_neighbours())

    def is_contradicted(self) -> bool:
        """By more than one far end: the one that differs most is left out, as it may lie."""
        pairs = [(flow, self.told[far]) for far, flow in self.own.items() if far in self.told]
        rest = sorted((abs(own - told), max(abs(own), abs(told))) for own, told in pairs)[:-1]
        return 2 * sum(gap for gap, _ in rest) > sum(size for _, size in rest)

    def _lines(self) -> dict[int, float]:
        return self.told | {far: min(v, self.told.get(far, v)) for far, v in self.own.items()}

    def _by_neighbours(self) -> float:
        """Finds a source that denies it. The strongest witness is left out, as it may lie."""
        return sum(self.told.values()) - max([0.0, *self.told.values()])


def name_sources(
    modes: list[Mode],
    withheld: list[Withheld],
    notices: list[Notice],
    reported: Mapping[int, bytes],
    lines: Lines,
) -> None:
    """Fills in the source of what is forced, sustained or growing. A ringdown has none."""
    driven: list[Mode | Notice] = [m for m in modes if m.kind == "forced" or m.damping_pct < 0]
    driven += [
        notice
        for notice in notices
        if notice.kind in ("growing", "sustained")
        and (notice.confirmed or (notice.over_ambient or 0) >= CLEAR_OVER_AMBIENT)
    ]
    if not driven:
        return
    swings = {area: decode_flows(content)[:MAX_SWINGS] for area, content in reported.items()}
    found: dict[float, Source | None] = {}
    for swing in [*driven, *withheld]:
        hz = next((hz for hz in found if _same(hz, swing.frequency_hz)), swing.frequency_hz)
        if hz not in found and len(found) < MAX_SOUGHT and not isinstance(swing, Withheld):
            found[hz] = find_source({area: _at(own, hz) for area, own in swings.items()}, lines)
        if source := found.get(hz):
            swing.source, swing.source_areas = source, [source.area]


def _same(hz: float, other_hz: float) -> bool:
    return abs(hz - other_hz) <= SAME_SWING_HZ


def _at(swings: list[SwingFlows], hz: float) -> Flows:
    near = [swing for swing in swings if _same(hz, swing.hz)]
    return min(near, key=lambda swing: abs(swing.hz - hz)).flows if near else ()


def find_source(flows: Mapping[int, Flows], lines: Lines) -> Source | None:
    """From each area's flows at one swing's frequency."""
    heaviest = {
        area: max(own, key=lambda flow: abs(flow.mw_rad_s)) for area, own in flows.items() if own
    }
    if not heaviest:
        return None
    ranked = sorted(heaviest, key=lambda area: (-abs(heaviest[area].mw_rad_s), area))
    flows = {area: flows[area] for area in ranked[:MAX_AREAS_WEIGHED]}
    balances = _balances(flows, lines)
    doubted = {area for area, balance in balances.items() if balance.is_contradicted()}
    for area in doubted:
        for far in balances[area].own:
            del balances[far].told[area]
    balances |= {area: _Balance(told=balances[area].told) for area in doubted}
    first, second, *_ = sorted([0.0, *(b.outflow for b in balances.values())], reverse=True)
    supplies = {
        area: balance.supply(second if balance.outflow == first else first)
        for area, balance in balances.items()
    }
    area = max(supplies, key=supplies.__getitem__)
    supply = supplies.pop(area)
    rival = max([supply / MAX_MARGIN, *supplies.values()])
    largest = next((abs(heaviest[one].mw_rad_s) for one in ranked if one not in doubted), 0.0)
    if not rival or supply <= LEAST_SHARE * largest or supply < CLEAR_MARGIN * rival:
        return None
    return Source(
        area=area,
        terminal=heaviest[area].terminal if area in heaviest else "",
        margin=round(supply / rival, 1),
        corroborated=balances[area].corroborated_supply() >= supply / 2,
    )


def _balances(flows: Mapping[int, Flows], lines: Lines) -> dict[int, _Balance]:
    balances: dict[int, _Balance] = defaultdict(_Balance)
    usual_sign = _usual_sign(flows, lines)
    for area, own in flows.items():
        balance, known = balances[area], {line.terminal: line for line in lines.get(area, ())}
        if len(own) == MAX_FLOWS:  # so the lines that it left out carry next to nothing
            far_areas = (line.to_area for line in known.values())
            balance.own = {far: 0.0 for far in far_areas if far is not None and far != area}
        for flow in own:
            line = known.get(flow.terminal)
            outwards = flow.mw_rad_s * (usual_sign if line is None else _SIGN[line.current])
            if line and line.to_area is not None:
                if line.to_area != area:  # a line within the area supplies nothing
                    balance.own[line.to_area] = balance.own.get(line.to_area, 0.0) + outwards
            elif outwards > 0:
                balance.sent += outwards
            else:
                balance.received -= outwards
        for far, outwards in balance.own.items():
            balances[far].told[area] = -outwards
    return balances


_SIGN = {"out": 1, "in": -1}


def _usual_sign(flows: Mapping[int, Flows], lines: Lines) -> int:
    """Currents count outwards. But no grid only draws power: those are plants, counted inwards."""
    draw = [flow.draws_power for area, own in flows.items() if not lines.get(area) for flow in own]
    return -1 if len(draw) >= FEWEST_PLANTS and all(draw) else 1
