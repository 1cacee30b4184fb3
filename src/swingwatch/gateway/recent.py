"""About an hour of records, reduced to what trends need, and each mode's newest reading."""

from collections import Counter
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec import Struct, convert
from msgspec.structs import replace

from swingwatch.alarms.health import unseen
from swingwatch.alarms.rules import is_danger, level_by_damping, settings_at
from swingwatch.config import GatewaySettings
from swingwatch.estimator.ambient_falls import Falls
from swingwatch.events.sightings import is_blind, is_confirmed
from swingwatch.gateway.area_states import AreaStates
from swingwatch.gateway.overdue import has_samples
from swingwatch.record import Mode, Record, Series, Window, Withheld
from swingwatch.signals.swing import WELL_DAMPED_PCT, same_swing

KEPT_RECORDS = 2400
KEPT_S = 3600
TAIL_MHZ = 5.0  # under this, load noise often makes a healthy ringdown read low


class Point(Struct):
    id: int | None
    kind: str
    frequency_hz: float
    damping_pct: float
    damping_interval_pct: tuple[float, float]
    amplitude_mhz: float


class NoticePoint(Struct):
    kind: str
    frequency_hz: float
    amplitude_mhz: float
    amplitude_mw: float | None
    confirmed_mhz: float | None


class Row(Struct):
    series: Series
    end: int
    version: int
    reason: str | None
    modes: list[Point]
    withheld_hz: list[float]
    excluded: int
    silent: int
    is_blind: bool
    partly_unseen: bool
    notices: list[NoticePoint]  # those that are confirmed, and a danger
    is_filled_in: bool = (
        False  # the monitor was blind at the time, and a revision has seen it since
    )


class PublishedMode(NamedTuple):
    window: Window
    mode: Mode
    excluded: list[int]  # whose parts of the shape are suspect


class WithheldMode(NamedTuple):
    window: Window
    mode: Withheld
    excluded: list[int]


class Recent:
    def __init__(self, settings: GatewaySettings) -> None:
        self.settings = settings
        self.newest: dict[Series, Record] = {}
        self.areas = AreaStates()
        self.has_samples = True  # in the newest window
        self._readings: dict[tuple[int, Series], PublishedMode] = {}
        # Of each mode's last ringdown, whose tail is faint.
        self.most_precise: dict[int, PublishedMode] = {}
        # The newest at each frequency. A later window that is silent on it does not take it back.
        self.warnings: list[WithheldMode] = []
        self.falls = Falls()  # a new leader forgets its own
        self.counts = Counter[int | None]()  # of each mode's readings in the rows
        self._rows: dict[tuple[Series, int], Row] = {}

    @property
    def newest_end(self) -> int | None:
        return newest.window.end if (newest := self.newest.get("window")) else None

    def add(self, record: Record, mode_ids: Sequence[int | None]) -> None:
        """Records come in the ledger's order. A revision replaces the version before it."""
        series, end = record.series, record.window.end
        if series not in self.newest or end >= self.newest[series].window.end:
            self.newest[series] = record
            if series == "window":
                self.areas.add(record)
                self.has_samples = has_samples(record)
            else:
                self.falls.follow(record.modes, record.withheld)
        if series == "ambient" and not self.has_samples:
            record, mode_ids = replace(record, modes=[]), []  # it only repeats what is known
        if record.version == 1 or (series, end) in self._rows:
            before, row = self._rows.get((series, end)), _row(record, mode_ids, self.settings)
            was_blind = before is not None and (before.is_filled_in or before.is_blind)
            row.is_filled_in = was_blind and not row.is_blind
            self._rows[series, end] = row
        if record.version == 1:
            self.counts.update(mode_ids)
        if len(self._rows) > KEPT_RECORDS:
            self.counts -= Counter(
                point.id for point in self._rows.pop(next(iter(self._rows))).modes
            )
        self.most_precise = {
            mode_id: reading
            for mode_id, reading in self.most_precise.items()
            if reading.window.end > end - KEPT_S and reading.window != record.window
        }
        self._readings = {
            key: reading
            for key, reading in self._readings.items()
            if reading.window.end > end - KEPT_S and (key[1], reading.window.end) != (series, end)
        }
        excluded = [exclusion.area for exclusion in record.excluded]
        for mode_id, mode in zip(mode_ids, record.modes, strict=True):
            if mode_id is not None:
                self._keep(mode_id, series, PublishedMode(record.window, mode, excluded))
        if series == "window":
            self._keep_warnings(record, excluded)

    def _keep_warnings(self, record: Record, excluded: list[int]) -> None:
        window = record.window
        own = (WithheldMode(window, m, excluded) for m in record.withheld if _is_news(m))
        safe_hz = [
            mode.frequency_hz
            for mode in record.modes
            if not level_by_damping(mode.damping_pct, settings_at(mode.frequency_hz, self.settings))
        ]
        others = (
            each
            for each in self.warnings
            if 0 < abs(later_s := window.end - each.window.end) < KEPT_S
            and not (later_s > 0 and any(same_swing(each.mode.frequency_hz, hz) for hz in safe_hz))
        )
        tones_hz = steady_hz(record) + [m.frequency_hz for m in record.modes if m.kind == "forced"]
        others = (
            each
            for each in others
            if each.window.end > window.end or not _may_be_of(tones_hz, each.mode)
        )
        kept: list[WithheldMode] = []
        for each in sorted((*own, *others), key=lambda each: -each.window.end):
            newer = (other.mode for other in kept if other.window != each.window)
            if not any(same_swing(each.mode.frequency_hz, mode.frequency_hz) for mode in newer):
                kept.append(each)
        self.warnings = kept

    def _keep(self, mode_id: int, series: Series, reading: PublishedMode) -> None:
        known = self._readings.get((mode_id, series))
        if known is not None and known.window.end > reading.window.end:
            return
        self._readings[mode_id, series] = reading
        best = self.most_precise.get(mode_id, reading)
        is_more_precise = reading.mode.standard_error_pct <= best.mode.standard_error_pct
        is_tail = (
            known is not None
            and known.window.end > reading.window.start
            and reading.mode.amplitude_mhz < known.mode.amplitude_mhz
        )
        is_another = reading.window.start >= best.window.end and not is_tail
        if series == "window" and (is_more_precise or is_another):
            self.most_precise[mode_id] = reading

    def readings(self) -> dict[int, dict[Series, PublishedMode]]:
        """Returns each mode's newest estimate in each series, in order of frequency."""
        by_mode: dict[int, dict[Series, PublishedMode]] = {}
        ordered = sorted(self._readings.items(), key=lambda item: item[1].mode.frequency_hz)
        for (mode_id, series), reading in ordered:
            by_mode.setdefault(mode_id, {})[series] = reading
        return by_mode

    def rows(self, after_end: float) -> Iterator[Row]:
        return (row for row in self._rows.values() if row.end > after_end)


def is_vague(reason: str | None, range_pct: tuple[float, float] | None, mhz: float | None) -> bool:
    """The tail of a healthy ringdown is too faint to rule out poor damping, and shows none."""
    is_low = range_pct is not None and range_pct[1] < WELL_DAMPED_PCT
    is_faint = mhz is not None and mhz < TAIL_MHZ
    return (is_faint or reason in ("too_uncertain", "too_few_witnesses")) and not is_low


def _is_news(mode: Withheld) -> bool:
    is_tail = is_vague(mode.reason, mode.damping_range_pct, mode.amplitude_mhz)
    return mode.may_be_poorly_damped and not (is_tail or mode.steady)


def steady_hz(record: Record | None) -> list[float]:
    return [each.frequency_hz for each in record.withheld if each.steady] if record else []


def _may_be_of(tones_hz: list[float], mode: Withheld) -> bool:
    """A reading that shows a decay, or a fall from one, is a mode's own."""
    decays = (mode.falling_from_pct or (mode.damping_range_pct or (0, 0))[0]) > 0
    return not decays and any(same_swing(mode.frequency_hz, hz) for hz in tones_hz)


def _row(record: Record, mode_ids: Sequence[int | None], settings: GatewaySettings) -> Row:
    points = [
        Point(
            mode_id,
            mode.kind,
            mode.frequency_hz,
            mode.damping_pct,
            mode.damping_interval_pct,
            mode.amplitude_mhz,
        )
        for mode_id, mode in zip(mode_ids, record.modes, strict=True)
    ]
    return Row(
        record.series,
        record.window.end,
        record.version,
        record.reason,
        points,
        [mode.frequency_hz for mode in record.withheld],
        len(record.excluded),
        len(record.silent),
        is_blind(record),
        bool(unseen(record, settings)),
        [
            convert(each, NoticePoint, from_attributes=True)
            for each in record.notices
            if is_confirmed(each, record) and is_danger(each, settings)
        ],
    )
