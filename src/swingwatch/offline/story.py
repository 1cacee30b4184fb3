"""A whole recording's records, told in a screenful."""

from collections import Counter
from collections.abc import Callable, Mapping
from typing import Any, TypeVar

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.alarms.judge import UnattendedAlarms
from swingwatch.arrays import WINDOW_S
from swingwatch.config import GatewaySettings
from swingwatch.events import Event
from swingwatch.events.lines import damping_of
from swingwatch.events.size import Size
from swingwatch.events.tracker import in_order
from swingwatch.events.words import area_names, describe_event, moment
from swingwatch.offline.trend import Trend
from swingwatch.record import Mode, Record

MOST_EVENTS, MOST_MODES, MOST_ALARMS = 10, 6, 5

Item = TypeVar("Item")


class Story:
    def __init__(self, names: Mapping[int, str], settings: GatewaySettings) -> None:
        self.trend = Trend()
        self.alarms: list[AlarmEvent] = []
        self._names, self._gateway = names, UnattendedAlarms(settings, names)
        self._outcomes = Counter[str]()
        self._excluded, self._silent = Counter[int](), Counter[int]()
        self._ambient: Record | None = None
        self._disturbed_ends: list[int] = []

    def add(self, record: Record) -> None:
        self.trend.add(record)
        self.alarms += self._gateway.add(record)
        if record.series == "ambient":
            self._ambient = record
            return
        self._outcomes[(record.reason or "certified").replace("_", " ")] += 1
        self._excluded.update(exclusion.area for exclusion in record.excluded)
        self._silent.update(record.silent)
        if record.reason not in ("quiet", "too_few_areas"):
            self._disturbed_ends.append(record.window.end)

    def events(self) -> list[Event]:
        return sorted(self._gateway.final_events + unsettled_events(self._gateway), key=in_order)

    def lines(self) -> list[str]:
        outcomes = ", ".join(f"{count} {word}" for word, count in self._outcomes.most_common())
        certified = [line for (_, series), line in self.trend.lines.items() if series == "window"]
        certified.sort(key=lambda line: line[max(line)].frequency_hz)
        commonest = most(certified, MOST_MODES, len)
        events = most(self.events(), MOST_EVENTS, lambda event: Size.of(event, "peak").scale)
        smaller = len(self.events()) - len(events)
        # Each alarm, as it stood when it last rose.
        rises = {e.alarm.id: e for e in self.alarms if e.event in ("raised", "escalated")}
        alarms = most(list(rises.values()), MOST_ALARMS, lambda each: each.alarm.rank)
        sections = {
            "Alarms": [*map(describe_alarm, alarms)]
            + [f"and {len(rises) - len(alarms)} more: --alarms lists all"]
            * (len(rises) > len(alarms)),
            "Events": [describe_event(event, self._names) for event in events]
            + [f"and {smaller} smaller ones: --events lists all"] * bool(smaller)
            or [self._no_event()],
            "Each mode's most precise estimate": [*map(_certified, commonest)],
            "Ambient modes": _ambient(self._ambient) if self._ambient else [],
            "Areas": self._troubles("excluded", self._excluded)
            + self._troubles("silent", self._silent),
        }
        lines = [f"{self._outcomes.total()} windows of {WINDOW_S} s: {outcomes}."]
        for title, section in sections.items():
            lines += ["", f"{title}:", *(f"  {line}" for line in section)] * bool(section)
        return [*lines, "", "--windows lists each window. --pooled fits all the signals together."]

    def _no_event(self) -> str:
        if not (ends := self._disturbed_ends):
            return "None."
        return f"None named, but not all was quiet from {moment(ends[0])} to {moment(ends[-1])}."

    def _troubles(self, what: str, windows: Counter[int]) -> list[str]:
        if not windows:
            return []
        areas, counts = zip(*windows.most_common(), strict=True)
        return [f"{what} in up to {_windows(counts[0])}: {area_names(areas, self._names)}"]


def unsettled_events(gateway: UnattendedAlarms) -> list[Event]:
    """As they stand if no more records come."""
    return gateway.judge.evidence.tracker.unsettled(no_more_records=True)


def describe_alarm(change: AlarmEvent) -> str:
    return f"{moment(change.at)}  {change.alarm.level} {change.event}: {change.alarm.text}"


def most(items: list[Item], count: int, size: Callable[[Item], Any]) -> list[Item]:
    """Keeps the largest few, in the order that they had."""
    kept = set(map(id, sorted(items, key=size, reverse=True)[:count]))
    return [item for item in items if id(item) in kept]


def _windows(count: int) -> str:
    return f"{count} window{'s' * (count > 1)}"


def _certified(line: dict[int, Mode]) -> str:
    widths = {end: m.damping_interval_pct[1] - m.damping_interval_pct[0] for end, m in line.items()}
    best = line[end := min(widths, key=widths.__getitem__)]
    damping = "forced" if best.kind == "forced" else damping_of(best)
    return f"{best.frequency_hz:.3f} Hz  {damping} at {moment(end)}; in {_windows(len(line))}"


def _ambient(record: Record) -> list[str]:
    found = [f"{mode.frequency_hz:.3f} Hz {damping_of(mode)}" for mode in record.modes]
    doubted = [
        f"{mode.frequency_hz:.3f} Hz {{:.1f}} to {{:.1f}}%".format(*mode.damping_range_pct)
        for mode in record.withheld
        if mode.may_be_poorly_damped and mode.damping_range_pct
    ]
    minutes = (record.window.end - record.window.start) / 60
    lines = [
        f"over the last {minutes:.0f} min: {', '.join(found) or 'no estimate is precise enough'}"
    ]
    return lines + [f"may be poorly damped: {', '.join(doubted)}"] * bool(doubted)
