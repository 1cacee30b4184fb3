"""A whole recording's records, told in a screenful."""

from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import TypeVar

from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.estimator.certify.verdict import OwnEstimate
from swingwatch.events import Event, EventFold
from swingwatch.events.fold import in_order
from swingwatch.events.sightings import same_swing
from swingwatch.events.words import area_names, describe_event, moment
from swingwatch.offline.pooled import PooledMode, PooledRecord
from swingwatch.offline.trend import Trend, TrendLine
from swingwatch.record import Record, Withheld

MOST_EVENTS, MOST_MODES, MOST_UNCERTIFIED = 10, 6, 4
POOR_FIT_PCT = 50

Item = TypeVar("Item")


@dataclass
class _Uncertified:
    """A withheld mode, as the window with its narrowest range has it."""

    mode: Withheld
    end_s: int
    own: OwnEstimate | None
    windows: int = 1

    def width_pct(self) -> float:
        low, high = self.mode.damping_range_pct or (-100, 100)
        return high - low


class Story:
    def __init__(self, names: Mapping[int, str]) -> None:
        self.trend = Trend()
        self._names = names
        self._fold, self._events = EventFold(), list[Event]()
        self._outcomes, self._excluded, self._silent = (
            Counter[str](),
            Counter[int](),
            Counter[int](),
        )
        self._uncertified: list[_Uncertified] = []
        self._ambient: Record | None = None
        self._stirred: list[list[int]] = []  # the first and last end of each run of windows

    def add(self, record: Record, own_estimates: Sequence[OwnEstimate]) -> None:
        self.trend.add(record)
        self._events += self._fold.add(record)
        if record.series == "ambient":
            self._ambient = record
            return
        self._outcomes[(record.reason or "certified").replace("_", " ")] += 1
        self._excluded.update(exclusion.area for exclusion in record.excluded)
        self._silent.update(record.silent)
        if record.reason not in ("quiet", "too_few_areas"):
            if not self._stirred or self._stirred[-1][1] < record.window.end - STEP_S:
                self._stirred.append([record.window.end] * 2)
            self._stirred[-1][1] = record.window.end
        for mode in record.withheld:
            own = (
                each for each in own_estimates if same_swing(each.frequency_hz, mode.frequency_hz)
            )
            self._note(_Uncertified(mode, record.window.end, next(own, None)))

    def events(self) -> list[Event]:
        return sorted(self._events + self._fold.unsettled(no_more_records=True), key=in_order)

    def lines(self) -> list[str]:
        outcomes = ", ".join(
            f"{count} {outcome}" for outcome, count in self._outcomes.most_common()
        )
        certified = [line for line in self.trend.lines if line.series == "window"]
        uncertified = [
            each
            for each in self._uncertified
            if not any(same_swing(each.mode.frequency_hz, line.hz) for line in certified)
        ]
        events = _most(self.events(), MOST_EVENTS, lambda event: event.peak_mhz)
        certified = _most(
            sorted(certified, key=lambda x: x.hz), MOST_MODES, lambda x: len(x.points)
        )
        uncertified.sort(key=lambda each: each.mode.frequency_hz)
        uncertified = _most(uncertified, MOST_UNCERTIFIED, lambda each: each.windows)
        more = len(self.events()) - len(events)
        sections = {
            "Events": [describe_event(event, self._names) for event in events]
            + [f"and {more} smaller ones: --events lists all"] * bool(more)
            or [self._no_event()],
            "Certified modes, each at its sharpest": list(map(_certified, certified)),
            "Seen, but not certified": list(map(_withheld, uncertified)),
            "Ambient modes": _ambient(self._ambient) if self._ambient else [],
            "Areas": self._troubles("excluded", self._excluded)
            + self._troubles("silent", self._silent),
        }
        lines = [f"{self._outcomes.total()} windows of {WINDOW_S} s: {outcomes}."]
        for title, section in sections.items():
            lines += ["", f"{title}:", *(f"  {line}" for line in section)] * bool(section)
        return [*lines, "", "--windows lists each window. --pooled fits all the signals together."]

    def _no_event(self) -> str:
        if not self._stirred:
            return "None."
        first_s, last_s = max(self._stirred, key=lambda run: run[1] - run[0])
        longest = f"{moment(first_s)} to {moment(last_s)}"
        return f"None named, but not all was quiet: longest from {longest}."

    def _note(self, new: _Uncertified) -> None:
        for place, known in enumerate(self._uncertified):
            if same_swing(known.mode.frequency_hz, new.mode.frequency_hz):
                self._uncertified[place] = min(known, new, key=_Uncertified.width_pct)
                self._uncertified[place].windows = known.windows + 1
                return
        self._uncertified.append(new)

    def _troubles(self, what: str, windows: Counter[int]) -> list[str]:
        if not windows:
            return []
        areas, counts = zip(*windows.most_common(), strict=True)
        return [f"{what} in up to {_windows(counts[0])}: {area_names(areas, self._names)}"]


def pooled_lines(record: PooledRecord) -> list[str]:
    span = f"{record.window.start:g} s to {record.window.end:g} s"
    if not moment(record.window.start).endswith(" s"):
        span = f"{record.window.end - record.window.start:.1f} s from {moment(record.window.start)}"
    lines = [
        f"Pooled fit of {record.sensors} sensors, {span}. UNCERTIFIED: it trusts every sensor."
    ]
    if not record.modes:
        return [*lines, "No mode stands out. Choose the span of a swing with --from and --to."]
    lines += ["", "     Hz  damping, %        mHz  energy  shape", *map(_pooled, record.modes), ""]
    lines.append(
        f"These modes explain {record.explained_pct:.0f}% of the swing about the trend, and leave"
        f" {record.residual_mhz:.2g} mHz."
    )
    poor = "That leaves much unexplained, so the weaker modes may be noise."
    return lines + [poor] * (record.explained_pct < POOR_FIT_PCT)


def _pooled(mode: PooledMode) -> str:
    largest = mode.shares[0]
    opposed = [s.station for s in mode.shares if abs(s.phase_deg) > 120]
    damping = f"{mode.damping_pct:5.1f} ± {mode.damping_interval_pct[1] - mode.damping_pct:<5.1f}"
    return (
        f"{mode.frequency_hz:7.3f}  {damping} {mode.amplitude_mhz:7.1f}  {mode.energy_share:6.0%}"
        f"  {largest.station} {f'against {opposed[0]}' if opposed else 'and the rest in step'}"
    )


def _most(items: list[Item], count: int, size: Callable[[Item], float]) -> list[Item]:
    """The largest, in their own order."""
    kept = set(map(id, sorted(items, key=size, reverse=True)[:count]))
    return [item for item in items if id(item) in kept]


def _windows(count: int) -> str:
    return f"{count} window{'s' * (count > 1)}"


def _certified(line: TrendLine) -> str:
    best = min(line.points, key=lambda point: point.high_pct - point.low_pct)
    damping = f"{best.damping_pct:.1f}% ({best.low_pct:.1f} to {best.high_pct:.1f})"
    return (
        f"{best.frequency_hz:.3f} Hz  {'forced' if line.kind == 'forced' else damping}"
        f" at {moment(best.end_s)}; in {_windows(len(line.points))}"
    )


def _withheld(seen: _Uncertified) -> str:
    mode = seen.mode
    parts = [f"{mode.reason.replace('_', ' ')} in {_windows(seen.windows)}"]
    if backed := mode.damping_range_pct:
        parts.append(f"{backed[0]:.1f} to {backed[1]:.1f}% at {moment(seen.end_s)}")
    if seen.own:
        parts.append(f"the areas' own median is {seen.own.damping_pct:.1f}%")
    return f"{mode.frequency_hz:.2f} Hz  {'; '.join(parts)}"


def _ambient(record: Record) -> list[str]:
    found = [
        f"{mode.frequency_hz:.3f} Hz {mode.damping_pct:.1f}% ({{:.1f}} to {{:.1f}})".format(
            *mode.damping_interval_pct
        )
        for mode in record.modes
    ]
    minutes = (record.window.end - record.window.start) / 60
    return [f"over the last {minutes:.0f} min: {', '.join(found) or 'none is sharp enough'}"]
