"""One answer for each mode: which of its readings, in either series, speaks for the present."""

import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from swingwatch.alarms.rules import level_by_damping, settings_at
from swingwatch.config import GatewaySettings
from swingwatch.events.identity import Kind
from swingwatch.gateway.recent import (
    KEPT_S,
    PublishedMode,
    Recent,
    WithheldMode,
    is_vague,
    steady_hz,
)
from swingwatch.record import Mode, Record, Series, Window
from swingwatch.signals.swing import WELL_DAMPED_PCT, same_swing, steady_low_pct

FRESH_S = 60
# A ringdown shows a fall at once, and the ambient series may take this long to follow.
AMBIENT_FOLLOWS_S = 600
# The share by which a damping may have moved in an hour, 95 times in 100, if no change was seen.
MOVE_AN_HOUR = 0.5
SLIDE_PCT_S = 0.02  # and how fast it may have slid, as far as the ambient series would not see


class Answer(Struct, kw_only=True):
    series: Series
    window: Window  # of its record
    frequency_hz: float
    damping_pct: float | None  # None if only a range is known
    damping_range_pct: tuple[float, float]
    reason: str | None  # why there is no figure
    warns: bool  # the mode has fallen, may be poorly damped, or is certified under its alert limit
    amplitude_mhz: float | None
    describes_until: float
    age_s: float  # since then
    lag_s: float  # the mean age of its samples
    shape: bytes
    side_confidence: bytes
    excluded: list[int]  # whose parts of the shape are suspect
    ringdown_at: float | None = None  # of the ringdown that sharpens an ambient reading


class KnownMode(NamedTuple):
    id: int | None  # None if it has had no certified reading in the last hour
    readings: dict[Series, PublishedMode]
    answer: Answer
    kind: Kind
    is_current: bool


def known_modes(
    recent: Recent, now_s: float, current: Callable[[Series], Record | None]
) -> list[KnownMode]:
    """In order of frequency. `current` gives a series' newest record, if that is current."""

    def known_mode(mode_id: int | None, now: Answer) -> KnownMode:
        own = readings[mode_id] if mode_id else {}
        newest = max(own.values(), key=lambda each: each.window.end, default=None)
        is_current = bool(now.age_s <= FRESH_S and recent.has_samples and current("window"))
        if now.series == "ambient":
            is_current &= bool((record := current("ambient")) and record.window == now.window)
        kind = newest.mode.kind if newest else "natural"
        if kind == "natural" and not now.warns:  # a steady swing may be this mode, undamped by now
            is_current &= not any(same_swing(now.frequency_hz, hz) for hz in steady)
        return KnownMode(mode_id, own, now, kind, is_current)

    steady = steady_hz(current("window"))
    readings, answers = recent.readings(), dict[int, list[Answer]]()
    for mode_id, by_series in readings.items():
        own = list(by_series.items())
        own += [("window", best)] if (best := recent.most_precise.get(mode_id)) else []
        answers[mode_id] = [_answer(series, each, now_s, recent.settings) for series, each in own]
    known = []
    for held in _withheld(recent, now_s):
        apart_hz = {
            mode_id: abs(newest.frequency_hz - held.frequency_hz)
            for mode_id, own in answers.items()
            if same_swing((newest := max(own, key=_time)).frequency_hz, held.frequency_hz)
            and all((each.series, each.window) != (held.series, held.window) for each in own)
            and all(each.mode.kind == "natural" for each in readings[mode_id].values())
        }
        if apart_hz:
            answers[min(apart_hz, key=apart_hz.__getitem__)].append(held)
        elif held.series == "ambient":
            known.append(known_mode(None, held))
    known += [known_mode(n, _current_answer(own)) for n, own in answers.items()]
    return sorted(known, key=lambda each: each.answer.frequency_hz)


def _withheld(recent: Recent, now_s: float) -> Iterator[Answer]:
    """Those of the newest records, and the earlier windows' warnings. A steady swing may be a
    tone, whose range says nothing of the mode beneath it."""
    for series, record in recent.newest.items():
        excluded = [exclusion.area for exclusion in record.excluded]
        listed = [
            WithheldMode(record.window, each, excluded)
            for each in record.withheld
            if not each.steady
        ]
        if series == "window":
            listed += (each for each in recent.warnings if each.window != record.window)
        for each in listed:
            if each.mode.damping_range_pct and now_s - each.window.end < KEPT_S:
                answer = _answer(series, each, now_s, recent.settings)
                answer.warns |= series == "ambient" and answer.frequency_hz in recent.falls.hz
                yield answer


def _current_answer(answers: list[Answer]) -> Answer:
    """The narrowest of those that are fresh, unless there is worse news that it may lack."""
    ambients = (each for each in answers if each.series == "ambient")
    ambient = max(ambients, key=lambda each: each.window.end, default=None)
    own = [each for each in answers if each.series == "window" or each is ambient]
    fresh = [each for each in own if each.age_s <= FRESH_S]
    measured = [each for each in fresh or own if each is ambient or each.damping_pct is not None]
    if not measured:  # the newest window has only a range
        return max(own, key=_time)
    best = min(measured, key=_width) if fresh else max(measured, key=_time)
    worse = []
    for each in own:
        is_newer = _time(each) > _time(best)
        is_unseen = best is ambient and _time(best) - _time(each) < min(
            best.lag_s, AMBIENT_FOLLOWS_S
        )
        is_lower = each.damping_range_pct[1] < _steady_low_pct(best)
        is_news = is_newer or (is_unseen and each in fresh)
        if (is_lower and (is_newer or is_unseen)) or (is_news and _warns_against(each, best, own)):
            worse.append(each)
    if worse or best is not ambient:
        return max(worse, key=_time, default=best)
    return min((_sharpened(best, each) for each in own), key=_width)


def _steady_low_pct(answer: Answer) -> float:
    """An ambient figure's low end allows for an unseen slide. A reading down there has seen one."""
    pct = answer.damping_pct if answer.series == "ambient" else None
    return steady_low_pct(pct, answer.damping_range_pct)


def _warns_against(answer: Answer, best: Answer, others: list[Answer]) -> bool:
    """A warning lasts until a ringdown has measured the mode as safe again."""
    if not answer.warns or answer.series == "ambient":
        return answer.warns
    is_tail = is_vague(answer.reason, answer.damping_range_pct, answer.amplitude_mhz)
    if best.warns or is_tail:
        return False
    later = (
        each for each in others if each.series == "window" and each.window.end > answer.window.end
    )
    return not any(
        each.damping_pct is not None or each.damping_range_pct[0] >= WELL_DAMPED_PCT
        for each in later
        if not each.warns
    )


def _sharpened(ambient: Answer, ringdown: Answer) -> Answer:
    """An older ringdown still counts while the ambient series agrees, and has seen no change since.

    The figure stays the ringdown's, as P4 would not cover a blend of the two.
    """
    (low, high), pct = ambient.damping_range_pct, ringdown.damping_pct
    is_steady = ambient.reason not in ("changing", "forced_or_undamped") and not ambient.warns
    is_spanned = ringdown is not ambient and 0 < ringdown.age_s < 2 * ambient.lag_s - ambient.age_s
    if not (is_steady and is_spanned) or pct is None or not _steady_low_pct(ambient) < pct < high:
        return ambient
    moved = MOVE_AN_HOUR * pct * math.sqrt(ringdown.age_s / 3600)
    below, above = (math.hypot(end - pct, moved) for end in ringdown.damping_range_pct)
    if below + above > high - _steady_low_pct(ambient):
        return ambient
    below += SLIDE_PCT_S * max(_time(ambient) - _time(ringdown), 0)
    range_pct = round(max(pct - below, low), 3), round(min(pct + above, high), 3)
    return replace(
        ambient,
        damping_pct=pct,
        damping_range_pct=range_pct,
        reason=None,
        warns=ringdown.warns,
        ringdown_at=_time(ringdown),
    )


def _answer(
    series: Series, reading: PublishedMode | WithheldMode, now_s: float, settings: GatewaySettings
) -> Answer:
    window, entry, excluded = reading
    until_s = entry.describes_until or window.end
    pct: float | None
    if isinstance(entry, Mode):
        pct, range_pct, reason = entry.damping_pct, entry.damping_interval_pct, None
        is_low = level_by_damping(pct, settings_at(entry.frequency_hz, settings))
        warns = entry.kind == "natural" and bool(is_low)
    else:
        pct, range_pct = None, entry.damping_range_pct or (0, 0)
        reason, warns = entry.reason, entry.may_be_poorly_damped
    return Answer(
        series=series,
        window=window,
        frequency_hz=entry.frequency_hz,
        damping_pct=pct,
        damping_range_pct=range_pct,
        reason=reason,
        warns=warns or entry.fell_from_pct is not None,
        amplitude_mhz=entry.amplitude_mhz,
        describes_until=until_s,
        age_s=round(now_s - until_s, 1),
        lag_s=round(now_s - until_s + (entry.span_s or until_s - window.start) / 2),
        shape=entry.shape,
        side_confidence=entry.side_confidence,
        excluded=excluded,
    )


def _time(answer: Answer) -> float:
    return answer.describes_until


def _width(answer: Answer) -> float:
    return answer.damping_range_pct[1] - answer.damping_range_pct[0]
