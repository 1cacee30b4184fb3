"""Checks P6 and P7: records and alarms, against what the honest areas reported."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from itertools import pairwise

import numpy as np

from drill.history import Violation, key_of
from swingwatch.alarms.alarm import Alarm, AlarmEvent
from swingwatch.alarms.rules import HOLD_S, Level, level_by_size, settings_at
from swingwatch.arrays import Flags, Floats
from swingwatch.config import GatewaySettings
from swingwatch.estimator.certify.notices import GROUP_HZ, group_up_to_hz, tolerance_hz
from swingwatch.estimator.certify.witness import TOLERANCE_PCT
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    DAMPING_PCT,
    GROWING,
    HZ,
    OSCILLATING,
    POORLY_DAMPED,
    SUSTAINED,
    SWING_KINDS,
    Swings,
    fall_doubts,
)
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.tuning.certify import SURE_DOUBT
from swingwatch.events.size import Size
from swingwatch.record import Notice, Record
from swingwatch.signals.swing import WELL_DAMPED_PCT, same_swing_up_to_hz

ROUNDING = 0.01  # of a size or a damping in a record
ALARM_SLACK_S = 6  # an alarm may rise this much later than it would have, or end this much sooner
ALARM_MEMORY_S = 120  # it may rest on windows this much older than itself
YOUNG_S = 4  # after an alarm rose, in which its loudest areas may still call it `oscillating`
# What backs a confirmed alarm of each kind: a swing at least this grave, or a vote below this.
ALARM_GROUNDS = {
    "growing": (GROWING, 0.0),
    "forced": (SUSTAINED, TOLERANCE_PCT),
    "sustained": (SUSTAINED, TOLERANCE_PCT),
    "poorly_damped": (POORLY_DAMPED, WELL_DAMPED_PCT),
    "low_damping": (POORLY_DAMPED, WELL_DAMPED_PCT),
    "withheld": (POORLY_DAMPED, WELL_DAMPED_PCT),
}


class Reports:
    """Some honest areas' reports of one window. An area may have sent several."""

    def __init__(self, sent: Sequence[tuple[int, bytes]] = ()) -> None:
        bodies = dict(enumerate(report for _, report in sent))
        estimates = LocalEstimates.read(list(bodies), bodies)
        rows, slots = np.nonzero(estimates.swings["hz"])
        self.swings = estimates.swings[rows, slots]
        self.areas = np.array([area for area, _ in sent], np.int64)[rows]
        self.votes = estimates.modes[estimates.modes[..., HZ] > 0]


def check_notices(
    records: Iterable[Record], sent: Mapping[int, Reports], delivered: Mapping[int, Reports]
) -> list[Violation]:
    """By each window's end: all that honest areas `sent`, and the part known to be `delivered`."""
    versions = defaultdict(list)
    for record in sorted(records, key=key_of):
        versions[record.window.end].append(record)
    found: list[Violation] = []
    for end, own in versions.items():
        found += nothing_hidden(own[-1], delivered.get(end, Reports()))
        found += (fault for old, new in pairwise(own) for fault in _nothing_removed(old, new))
        found += (
            fault for one in own for fault in _nothing_invented(one, sent.get(end, Reports()))
        )
    return found


def nothing_hidden(record: Record, honest: Reports) -> Iterator[Violation]:
    swings, key = honest.swings, key_of(record)
    if len(swings) and record.reason == "quiet":
        yield Violation("P6", f"{key} says quiet during a swing")
    for swing, area, within_hz in zip(swings, honest.areas, tolerance_hz(swings), strict=True):
        hz, kind = float(swing["hz"]), int(swing["kind"])
        what = f"{SWING_KINDS[kind]} swing of {swing['mhz']:.1f} mHz at {hz:.3f} Hz"
        if not any(
            abs(notice.frequency_hz - hz) <= within_hz + 1e-4
            and _gravity(notice) >= kind
            and notice.amplitude_mhz >= swing["mhz"]
            and not (notice.amplitude_mw or 0) < swing["mw"]
            for notice in record.notices
        ):
            yield Violation("P6", f"{key} lacks area {area}'s {what}")
        group = (swings["kind"] >= kind) & (swings["mhz"] >= swing["mhz"])
        if kind != OSCILLATING and _most_together(honest, group, hz) > record.hostile_budget:
            confirmed = (n for n in record.notices if n.confirmed and _gravity(n) >= kind)
            if not any(
                is_near(notice.frequency_hz, hz, 1.5)
                and (notice.confirmed_mhz or 0) >= swing["mhz"]
                for notice in confirmed
            ):
                yield Violation("P6", f"{key} does not confirm the {what}")


def _most_together(honest: Reports, group: Flags, hz: float) -> int:
    """The most areas of the group whose swings are the same, and lie within GROUP_HZ of each other
    and of `hz`."""
    own_hz, areas = honest.swings["hz"][group].astype(float), honest.areas[group]
    spans = np.unique(np.column_stack([own_hz, group_up_to_hz(own_hz)]), axis=0)
    return max(
        len(set(areas[(own_hz >= low) & (own_hz <= high)]))
        for low, high in spans[(spans[:, 0] <= hz) & (hz <= spans[:, 1])]
    )


def _nothing_removed(old: Record, new: Record) -> Iterator[Violation]:
    for notice in old.notices:
        if not any(
            is_near(kept.frequency_hz, notice.frequency_hz)
            and _gravity(kept) >= _gravity(notice)
            and kept.amplitude_mhz >= notice.amplitude_mhz
            for kept in new.notices
        ):
            yield Violation("P6", f"{key_of(new)} drops the notice at {notice.frequency_hz:.3f} Hz")


def _nothing_invented(record: Record, honest: Reports) -> Iterator[Violation]:
    swings = honest.swings
    for notice in (each for each in record.notices if each.confirmed and each.kind != "split"):
        near = abs(swings["hz"] - notice.frequency_hz) <= tolerance_hz(swings) + 1e-4
        grounds = swings[near & (swings["kind"] >= _gravity(notice))]
        figures: dict[str, tuple[float | None, Floats]] = {
            "size in mHz": (notice.confirmed_mhz or 0.0, grounds["mhz"]),
            "size in MW": (notice.confirmed_mw, grounds["mw"]),
            "size over ambient": (notice.over_ambient, grounds["over_ambient"]),
            "damping": (
                notice.reported_damping_pct and -notice.reported_damping_pct,
                -grounds["damping_pct"],
            ),
        }
        if record.version == 1 and _is_displaced(notice, record, honest):
            what = f"{notice.kind} at {notice.frequency_hz:.3f} Hz"
            yield Violation("P7", f"{key_of(record)}: no honest area backs the frequency of {what}")
        for name, (stated, reported) in figures.items():
            if stated is not None and not (reported.astype(float) >= stated - ROUNDING).any():
                what = f"{notice.kind} at {notice.frequency_hz:.3f} Hz"
                yield Violation(
                    "P7", f"{key_of(record)}: no honest area backs the {name} of {what}"
                )


def _is_displaced(notice: Notice, record: Record, honest: Reports) -> bool:
    """Whether a warning lies beside a swing that well over 2f honest areas place together."""
    near = is_near(honest.swings["hz"], notice.frequency_hz, 4)
    near &= (honest.swings["kind"] >= _gravity(notice)) & ~np.isin(honest.areas, record.silent)
    hz, areas = honest.swings["hz"][near], set(honest.areas[near])
    if notice.kind == "oscillating" or len(areas) <= 2 * record.hostile_budget + 1:
        return False
    is_among = hz.min() - 1e-4 <= notice.frequency_hz <= hz.max() + 1e-4
    return bool(np.ptp(hz) < GROUP_HZ and not is_among)


def check_alarms(
    events: Sequence[AlarmEvent],
    honest_only: Sequence[AlarmEvent],
    sent: Mapping[int, Reports],
    ends: Iterable[int],
    returned_ends: Container[int] = (),
    settings: GatewaySettings | None = None,
    honest_since: Callable[[float], "AlarmTimeline"] | None = None,
) -> list[Violation]:
    """`honest_only` are the events that the same windows give without the liars.

    Their alarms are owed at these windows' `ends`, while the swing lasts. At `returned_ends`, just
    after a shelving, a low damping is owed even with no new reading. `honest_since` gives the
    alarms of those windows that end after some time, which an alarm that was shelved goes by.
    """
    settings = settings or GatewaySettings()
    found = [fault for event in events for fault in _has_grounds(event, events, sent, settings)]
    actual, owed = AlarmTimeline(events), AlarmTimeline(honest_only)
    missed: dict[str, Violation] = {}
    for end in ends:
        honest = sent.get(end, Reports())
        for alarm in owed.up_at(end):
            times = (end - ALARM_SLACK_S, end + ALARM_SLACK_S)
            is_steady = all(is_covered(alarm, owed.up_at(at)) for at in times)
            lasts = _lasts(alarm, honest) or (end in returned_ends and alarm.kind == "low_damping")
            if is_steady and lasts and not is_covered(alarm, up := actual.up_at(end)):
                if honest_since and _has_risen_anew(alarm, end, up, events, honest_since):
                    continue
                what = f"{alarm.kind} {alarm.level} at {alarm.frequency_hz or 0:.3f} Hz"
                missed.setdefault(alarm.id, Violation("P6", f"the {what} is not up at {end}"))
    return [*found, *missed.values()]


def _has_risen_anew(
    owed: Alarm,
    end: int,
    up: Sequence[Alarm],
    log: Sequence[AlarmEvent],
    honest_since: Callable[[float], "AlarmTimeline"],
) -> bool:
    """An alarm keeps a level that its swing once reached, until there is evidence against it. One
    that was shelved rises again at the level that the windows from then on call for."""
    hz = owed.frequency_hz or 0
    shelved = (e for e in log if e.event == "shelved" and is_near(e.alarm.frequency_hz or 0, hz))
    shelved_at = min((e.at for e in shelved if e.at >= owed.raised_at), default=np.inf)
    for alarm in up if owed.kind != "low_damping" else ():
        if alarm.confirmed and alarm.raised_at >= shelved_at:
            anew = honest_since(alarm.raised_at - HOLD_S).up_at(end)
            due = [each for each in anew if is_near(each.frequency_hz or 0, hz)]
            if due and all(is_covered(each, [alarm]) for each in due):
                return True
    return False


class AlarmTimeline:
    """The alarms about swings that are up at any time."""

    def __init__(self, events: Sequence[AlarmEvent]) -> None:
        self._times, self._up = [-np.inf], [dict[str, Alarm]()]
        for event in (each for each in events if each.alarm.frequency_hz is not None):
            up = self._up[-1] | {event.alarm.id: event.alarm}
            self._up.append({name: alarm for name, alarm in up.items() if alarm.ended_at is None})
            self._times.append(max(event.at, self._times[-1]))

    def up_at(self, time_s: float) -> list[Alarm]:
        return list(self._up[bisect_right(self._times, time_s) - 1].values())


def is_covered(owed: Alarm, up: Iterable[Alarm]) -> bool:
    """By one as urgent that is confirmed, or else names one of its areas."""
    return any(
        is_near(alarm.frequency_hz or 0, owed.frequency_hz or 0, 2)
        and alarm.rank >= owed.rank
        and (alarm.confirmed or not (owed.confirmed or set(alarm.areas).isdisjoint(owed.areas)))
        for alarm in up
    )


def _lasts(alarm: Alarm, honest: Reports) -> bool:
    hz = alarm.frequency_hz or 0
    warned = is_near(honest.swings["hz"], hz) & (honest.swings["kind"] != OSCILLATING)
    doubted = is_near(honest.votes[:, HZ], hz) & (honest.votes[:, DAMPING_PCT] < WELL_DAMPED_PCT)
    return bool(warned.any() or doubted.any())


def grounds_span(event: AlarmEvent, log: Sequence[AlarmEvent]) -> tuple[float, float]:
    """The windows on which it may rest. After a shelving, it returns with its old reading."""
    alarm = event.alarm
    shelved = (each for each in log if each.event == "shelved" and each.at <= alarm.raised_at)
    since = alarm.raised_at
    if any(is_near(each.alarm.frequency_hz or 0, alarm.frequency_hz or 0) for each in shelved):
        since = min(since, alarm.seen_at or since)
    return alarm.earlier_ends or (since - ALARM_MEMORY_S, event.at)


def _has_grounds(
    event: AlarmEvent,
    log: Sequence[AlarmEvent],
    sent: Mapping[int, Reports],
    settings: GatewaySettings,
) -> Iterator[Violation]:
    alarm = event.alarm
    if alarm.kind not in ALARM_GROUNDS or event.event not in ("raised", "escalated", "updated"):
        return
    (least_kind, most_pct), hz = ALARM_GROUNDS[alarm.kind], alarm.frequency_hz or 0
    sizes_mhz: list[float] = []
    first, last = grounds_span(event, log)
    for end, honest in sent.items():
        if first <= end <= last:
            # A new swing is placed only roughly, and a notice may count it anywhere in that reach.
            is_in_reach = abs(honest.swings["hz"] - hz) <= tolerance_hz(honest.swings)
            swings = honest.swings[is_near(honest.swings["hz"], hz, 2) | is_in_reach]
            votes = honest.votes[is_near(honest.votes[:, HZ], hz, 2)]
            is_low = (votes[:, DAMPING_PCT] < most_pct + TOLERANCE_PCT).any()
            if is_low or _tell_of_a_fall(votes, alarm):
                sizes_mhz += [*swings["mhz"], *votes[:, AMPLITUDE_MHZ]]
            warnings = swings[swings["kind"] >= least_kind]
            sizes_mhz += [*warnings["mhz"]]
            # Areas that warn of a milder kind may give an alarm its size, but never its level.
            # While it is young, so may those that are not yet sure.
            if end == alarm.seen_at and _level_of(warnings, alarm, settings) >= alarm.rank:
                is_young = end - alarm.raised_at <= YOUNG_S
                sizes_mhz += [*swings["mhz"][(swings["kind"] != OSCILLATING) | is_young]]
    if not any(mhz >= (alarm.amplitude_mhz or 0) - ROUNDING for mhz in sizes_mhz):
        what = "size" if sizes_mhz else "kind"
        yield Violation("P7", f"no honest area backs the {what} of alarm {event.id}: {alarm.text}")


def _tell_of_a_fall(votes: Floats, alarm: Alarm) -> bool:
    """An area that is sure of a fall in damping backs an alert that gives no figure for it."""
    is_of_a_fall = alarm.kind == "withheld" and alarm.rank == Level.ALERT
    return is_of_a_fall and bool((fall_doubts(votes) > SURE_DOUBT).any())


def _level_of(warnings: Swings, alarm: Alarm, settings: GatewaySettings) -> Level:
    """The highest that any of them calls for, by its own size."""
    hz = alarm.frequency_hz or 0
    sizes = (Size(*(float(each[name]) for name in Size.__struct_fields__)) for each in warnings)
    levels = (level_by_size(alarm.kind, hz, size, settings_at(hz, settings)) for size in sizes)
    return max(levels, default=Level.NONE)


def _gravity(notice: Notice) -> int:
    return SWING_KINDS.index(notice.kind) if notice.kind in SWING_KINDS else -1


def is_near(hz: Floats | float, other_hz: float, tolerances: float = 1) -> Flags:
    lower_hz, higher_hz = np.minimum(hz, other_hz), np.maximum(hz, other_hz)
    within_hz = tolerances * (same_swing_up_to_hz(lower_hz) - lower_hz)
    return np.asarray(higher_hz - lower_hz <= within_hz)
