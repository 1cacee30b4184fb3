"""The grid at a glance: one entry for each swing, so that no screen needs a rule of its own."""

from collections.abc import Sequence
from typing import Literal

from msgspec import Struct
from msgspec.structs import asdict

from swingwatch.alarms.alarm import Alarm
from swingwatch.alarms.evidence import Evidence
from swingwatch.alarms.limits import CURRENT_S
from swingwatch.alarms.rules import MONITOR_KINDS, RULES, LevelName
from swingwatch.config import NamedMode
from swingwatch.events.event import source_fields, uncertainty
from swingwatch.events.followed import Swing
from swingwatch.events.identity import Tracks, name_of
from swingwatch.events.sightings import MOST_CONFIRMED_AREAS
from swingwatch.events.size import Size
from swingwatch.events.words import KIND_WORDS, Names, area_names, size_words, source_reason
from swingwatch.gateway.overdue import STALE_S
from swingwatch.record import Series, Source

BLIND = RULES["blind"].title
SOURCE_FRESH_S = 10  # a fault interrupts its naming for a few windows


class LiveSwing(Struct, kw_only=True):
    """docs/api.md describes each field."""

    id: str
    event: str | None
    alarm: str | None = None
    level: LevelName | None = None
    kind: str
    title: str
    runbook: str | None = None
    advice: str | None = None
    confirmed: bool = True
    recorded: bool = True
    frequency_hz: float | None
    image_hz: float | None
    amplitude_mhz: float | None
    amplitude_mw: float | None
    amplitude_mvar: float | None
    amplitude_voltage_pct: float | None
    size: str = ""
    damping_pct: float | None
    damping_range_pct: tuple[float, float] | None
    describes_until: float | None
    series: Series = "window"
    start: float
    end: float
    figures_age_s: float | None = None
    mode_id: int | None = None
    name: str | None = None
    areas: list[int]
    source_areas: list[int] = []
    source: Source | None = None
    source_named_at: int | None = None
    source_age_s: float | None = None
    source_reason: str = ""


class Grid(Struct):
    state: Literal["well", LevelName, "blind"]
    headline: str
    swings: list[LiveSwing]
    current: bool = True  # or else it may lack swings and alarms


def grid_of(
    alarms: Sequence[Alarm],
    evidence: Evidence | None,
    tracks: Tracks,
    modes: Sequence[NamedMode],
    names: Names,
    now_s: float,
) -> Grid:
    """`alarms` are those that are up, the most pressing first. Stale `evidence` is None."""
    swings = evidence.tracker.live() if evidence else []
    newest = next(evidence.newest_first("window"), None) if evidence else None
    troubles = [each.headline for each in newest.troubles.values()] if newest else [BLIND]
    entries = [_of_alarm(a) for a in alarms if a.kind not in MONITOR_KINDS and not a.earlier_ends]
    alarmed = {each.event: each for each in entries}
    for swing in (each for each in swings if each.id in alarmed):
        _add_newer_damping(alarmed[swing.id], swing)
    others = (s for s in swings if s.confirmed and s.series == "window" and s.id not in alarmed)
    calm = [_of_swing(each) for each in others if each.is_event() and each.last in each.recent]
    entries += sorted(calm, key=lambda each: -Size.of(each).scale)
    tones = {swing.id for swing in swings if swing.totals.is_tone(swing.last)}
    of_terminals = {alarm.id for alarm in alarms if alarm.terminal}
    for each in entries:
        stale_s = CURRENT_S if each.alarm in of_terminals else STALE_S[each.series]
        if (age_s := now_s - each.end) >= stale_s:
            each.figures_age_s = round(age_s, 1)
        if each.source_named_at and now_s - each.source_named_at >= SOURCE_FRESH_S:
            each.source_age_s = round(now_s - each.source_named_at, 1)
        has_size = each.amplitude_mhz is not None and each.frequency_hz  # an island need not swing
        each.size = size_words(Size.of(each)) if has_size else ""
        each.source_reason = source_reason(each.source_areas, each.source)
        if each.kind == "sustained" and each.event in tones:
            continue  # it is not known to be the mode that lies there
        kind: Literal["natural", "forced"] = "forced" if each.kind == "forced" else "natural"
        if each.confirmed and (mode_id := tracks.nearest(kind, hz := each.frequency_hz or 0)):
            each.mode_id, each.name = mode_id, name_of(mode_id, kind, hz, modes)
    first = entries[0] if entries else None
    if first and first.level and (first.confirmed or first.level == "emergency" or not troubles):
        headline = _headline(first, names) + f". {BLIND} now" * (newest is None)
        return Grid(first.level, headline, entries, newest is not None)
    if troubles:
        return Grid("blind", troubles[0], entries, newest is not None)
    return Grid("well", "The grid is well", entries)


def _headline(swing: LiveSwing, names: Names) -> str:
    words = swing.title + (f" at {swing.frequency_hz:.2f} Hz" if swing.frequency_hz else "")
    if swing.kind == "low_damping" and swing.damping_pct is not None:
        words += f", {swing.damping_pct:.1f}%"
    elif swing.kind == "low_damping" and swing.damping_range_pct:
        words += ", {:.1f} to {:.1f}%".format(*swing.damping_range_pct)
    elif swing.size:
        words += f", at least {swing.size}" if swing.confirmed else f", {swing.size}"
    age = _age_words(swing.figures_age_s)
    if swing.confirmed and swing.source_areas:
        words += f", from {area_names(swing.source_areas[:1], names)}"
        age = age or _age_words(swing.source_age_s, "named ")
    elif not swing.confirmed or swing.kind == "split":
        words += f", in {area_names(swing.areas, names)}"
    return words + age


def _age_words(age_s: float | None, what: str = "") -> str:
    if age_s is None:
        return ""
    return f" ({what}{age_s:.0f} s ago)" if age_s < 100 else f" ({what}{age_s / 60:.0f} min ago)"


def _of_alarm(alarm: Alarm) -> LiveSwing:
    shared = {key: value for key, value in asdict(alarm).items() if hasattr(LiveSwing, key)}
    return LiveSwing(
        **shared,
        alarm=alarm.id,
        advice=alarm.advice,
        confirmed=alarm.confirmed,
        start=alarm.raised_at,
        end=alarm.seen_at or alarm.changed_at,
    )


def _add_newer_damping(entry: LiveSwing, swing: Swing) -> None:
    """An alarm outlasts the windows that raised it, and its mode may have recovered since. An
    alarm of low damping keeps the figure that it is about."""
    if entry.kind == "low_damping" or swing.totals.is_tone(swing.last):
        return
    since = (s for end, said in reversed(swing.recent.items()) if end > entry.end for s in said)
    if fit := next((each for each in since if each.damping_pct is not None), None):
        entry.damping_pct, entry.damping_range_pct = fit.damping_pct, fit.damping_range_pct
        entry.describes_until = fit.describes_until


def _of_swing(swing: Swing) -> LiveSwing:
    said, kind = swing.recent[swing.last], swing.totals.kind()
    largest, sharpest = swing.sized_at(swing.last) or said[0], min(said, key=uncertainty)
    is_tone = swing.totals.is_told_as_tone()
    largest = swing.totals.as_tone() if is_tone else largest
    return LiveSwing(
        id=swing.id,
        event=swing.id,
        kind=kind,
        title=KIND_WORDS[kind],
        frequency_hz=swing.frequency_hz,
        image_hz=largest.image_hz,
        **largest.size.fields(),
        damping_pct=None if is_tone else sharpest.damping_pct,
        damping_range_pct=None if is_tone else sharpest.damping_range_pct,
        describes_until=sharpest.describes_until,
        start=swing.start,
        end=swing.last,
        areas=largest.areas[:MOST_CONFIRMED_AREAS],
        **source_fields(swing.present_source()),
    )
