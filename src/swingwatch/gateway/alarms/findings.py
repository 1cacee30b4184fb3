"""What one record says for or against each kind of alarm."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from swingwatch.config import GatewaySettings
from swingwatch.events.sightings import is_confirmed
from swingwatch.events.words import KIND_WORDS, Names, area_names, size_words, source_words
from swingwatch.gateway.alarms.alarm import Kind, Level
from swingwatch.gateway.alarms.sizes import Size, grade, size_backed, size_claimed
from swingwatch.record import REFUSALS, Mode, Notice, Record, Series, Source, Withheld

HYSTERESIS_PCT = 0.5
HYSTERESIS_FACTOR = 2.0  # in size
DISPUTED_FACTOR = 4.0
SOURCE_LEAD = " Likeliest source: "  # of a text's last sentence
# These refusals describe the grid. Every other one means that the monitor could not see.
GRID_REASONS = frozenset({"quiet", "disturbance_in_progress", "too_uncertain", "unmeasured_swing"})


class Finding(NamedTuple):
    kind: Kind
    raises: Level  # enough to raise an alarm of this level
    holds: Level  # enough to keep one up
    text: str
    frequency_hz: float | None = None
    amplitude_mhz: float | None = None
    amplitude_mw: float | None = None
    areas: Sequence[int] = ()
    source_areas: Sequence[int] = ()
    source: Source | None = None
    is_weak: bool = False  # barely above the noise, or a wide range, so it must last longer


def is_blind(record: Record) -> bool:
    return record.status != "estimate" and record.reason not in GRID_REASONS


def is_partly_unseen(record: Record, settings: GatewaySettings) -> bool:
    areas = len(record.contributing) + len(record.excluded) + len(record.silent)
    return 100 * len(record.silent) > settings.unseen_above_pct * areas


class Examiner:
    def __init__(self, settings: GatewaySettings, area_names: Names) -> None:
        self._settings, self._names = settings, area_names

    def confirmed(self, record: Record, mode_names: Sequence[str]) -> list[Finding]:
        findings = [
            self._of_mode(mode, name, record.series)
            for mode, name in zip(record.modes, mode_names, strict=True)
        ]
        if record.series == "ambient":  # minutes old on average: it speaks of damping alone
            findings += filter(None, map(self._of_ambient_withheld, record.withheld))
            return [each for each in findings if each.kind == "low_damping"]
        notices = (each for each in record.notices if is_confirmed(each, record))
        findings += filter(None, map(self._of_withheld, record.withheld))
        findings += filter(None, map(self._of_notice, notices))
        return findings + list(self._of_monitor(record))

    def unconfirmed(self, record: Record) -> list[Finding]:
        """What rests on a minority's word is one level below what it would be if confirmed: a
        whole notice, or the size that its loudest area gives a confirmed one."""
        findings = []
        for notice in record.notices:
            claimed = size_claimed(notice)
            level = Level(max(0, grade(notice, claimed, self._settings) - 1))
            if is_confirmed(notice, record):
                is_told = level <= grade(notice, size_backed(notice), self._settings)
                areas = notice.areas[:1]
            else:
                is_told, areas = not level or self._is_faint(notice), notice.areas
            if not is_told:
                found = self._finding(notice, "unconfirmed", level, level, _verdict_of(notice))
                findings.append(found._replace(areas=areas))
        return findings

    def _of_mode(self, mode: Mode, name: str, series: Series) -> Finding:
        is_large = Size(mode.amplitude_mhz).is_large(self._settings)
        if mode.kind == "forced":
            level = Level.EMERGENCY if is_large else Level.ALERT
            return self._finding(mode, "forced", level, level, "Forced oscillation")
        low, high = mode.damping_interval_pct
        # A small swing gets the benefit of the doubt. A large one does not.
        judged_pct = mode.damping_pct if is_large else high
        is_growing = series == "window" and judged_pct < 0
        return self._finding(
            mode,
            "growing" if is_growing else "low_damping",
            self._level_of(judged_pct),
            self._level_of(mode.damping_pct - HYSTERESIS_PCT),
            f"{name} is {'growing' if is_growing else 'poorly damped'}",
            f"damping {mode.damping_pct:.1f}% ({low:.1f} to {high:.1f}), {series} series",
        )

    def _of_withheld(self, mode: Withheld) -> Finding | None:
        """The range that the areas back is judged as a certified interval would be."""
        size, backed = Size(mode.amplitude_mhz or 0.0), mode.damping_range_pct
        is_large, is_noticeable = size.is_large(self._settings), size.is_noticeable(self._settings)
        level, is_sure, detail = Level.NONE, False, "not certified"
        if backed is not None:
            level = self._level_of(sum(backed) / 2 if is_large else backed[1])
            is_sure, detail = bool(self._level_of(backed[1])), _range_words(*backed)
            if backed[1] < 0 and is_noticeable:
                return self._finding(mode, "growing", level, level, "A mode is growing", detail)
        if not level and not mode.may_be_poorly_damped:
            return None
        # Every ringdown's faint tail may be poorly damped, for all that 20 s can tell.
        raises = max(level, Level.ALERT) if is_noticeable else min(level, Level.ALERT)
        # A large swing that can no longer be measured has not gone away.
        lingers = size.times(HYSTERESIS_FACTOR).is_noticeable(self._settings)
        holds = Level.EMERGENCY if is_large else max(raises, Level.ALERT if lingers else Level.NONE)
        verdict = "A mode is poorly damped" if is_sure else "A mode may be poorly damped"
        found = self._finding(mode, "withheld", raises, holds, verdict, detail)
        return found._replace(is_weak=not is_noticeable or (backed is not None and not is_sure))

    def _of_ambient_withheld(self, mode: Withheld) -> Finding | None:
        """Ambient swings are always faint, so size plays no part. A range that spans the
        threshold says nothing either way, unless the record warns of the mode."""
        if mode.damping_range_pct is None:
            return None
        low, high = mode.damping_range_pct
        raises, holds = self._level_of(high), self._level_of(low)
        verdict = "A mode is poorly damped" if raises else "A mode may be poorly damped"
        if mode.may_be_poorly_damped and mode.span_s:  # records without a span warned of noise
            raises = max(raises, min(holds, Level.ALERT))
        if holds and not raises:
            return None
        detail = f"{_range_words(low, high)}, ambient series"
        return self._finding(mode, "low_damping", raises, holds, verdict, detail)

    def _of_notice(self, notice: Notice) -> Finding | None:
        if notice.kind == "oscillating":
            return None
        size = size_backed(notice)
        raises, holds = (
            grade(notice, size, self._settings),
            grade(notice, size.times(HYSTERESIS_FACTOR), self._settings),
        )
        is_disputed = notice.amplitude_mhz > DISPUTED_FACTOR * size.mhz
        detail = f"of which {size.mhz:.1f} mHz is confirmed" if is_disputed else ""
        found = self._finding(notice, notice.kind, raises, holds, _verdict_of(notice), detail)
        if notice.areas and not notice.source_areas:
            place = "Moving apart" if notice.kind == "split" else "Largest in"
            found = found._replace(
                text=f"{found.text} {place}: {area_names(notice.areas, self._names)}."
            )
        return found._replace(is_weak=self._is_faint(notice))

    def _is_faint(self, notice: Notice) -> bool:
        return notice.kind != "split" and size_claimed(notice).is_faint(self._settings)

    def _of_monitor(self, record: Record) -> Iterator[Finding]:
        if areas := [exclusion.area for exclusion in record.excluded]:
            text = f"Excluded from the estimate ({len(areas)}): {area_names(areas, self._names)}."
            yield Finding("areas_excluded", Level.ALERT, Level.ALERT, text, areas=areas)
        if is_blind(record):
            why = REFUSALS.get(record.reason or "", record.reason)
            text = f"The monitor cannot see the grid. {why}"
            yield Finding("blind", Level.ALERT, Level.ALERT, text)
        elif is_partly_unseen(record, self._settings):
            silent = record.silent
            total = len(silent) + len(record.contributing) + len(record.excluded)
            text = (
                f"{len(silent) / total:.0%} of the grid is unseen: {len(silent)} of {total} areas"
                f" are silent ({area_names(silent, self._names)})."
            )
            yield Finding("unseen", Level.ALERT, Level.ALERT, text, areas=silent)

    def _finding(
        self,
        swing: Mode | Withheld | Notice,
        kind: Kind,
        raises: Level,
        holds: Level,
        verdict: str,
        detail: str = "",
    ) -> Finding:
        hz, mhz = swing.frequency_hz, swing.amplitude_mhz
        mw, loudest = (swing.amplitude_mw, swing.areas) if isinstance(swing, Notice) else (None, [])
        figures = (f"{hz:.2f} Hz" if hz else "", "" if mhz is None else size_words(mhz, mw), detail)
        text = f"{verdict}: {', '.join(filter(None, figures))}."
        if swing.source_areas:
            named = source_words(swing.source_areas, swing.source, self._names)
            text += f"{SOURCE_LEAD}{named}."
        areas = loudest or swing.source_areas
        return Finding(
            kind, raises, holds, text, hz, mhz, mw, areas, swing.source_areas, swing.source
        )

    def _level_of(self, damping_pct: float) -> Level:
        if damping_pct < self._settings.emergency_below_pct:
            return Level.EMERGENCY
        return Level.ALERT if damping_pct < self._settings.alert_below_pct else Level.NONE


def _verdict_of(notice: Notice) -> str:
    offset = f", {notice.offset_mhz:+.0f} mHz from the rest" if notice.offset_mhz else ""
    return KIND_WORDS[notice.kind] + offset


def _range_words(low_pct: float, high_pct: float) -> str:
    return f"damping between {low_pct:.1f} and {high_pct:.1f}%"
