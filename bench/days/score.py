"""A day's records against its truth, as an operator sees them. docs/accuracy.md has the terms."""

from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from bench.days.plant import HELD_S
from bench.days.script import CHANGE_AT_S, FALLEN_S, SLIDE_S, Day
from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.certify.shape import SURE_PCT
from swingwatch.record import Mode, Record, Withheld
from swingwatch.signals.swing import WELL_DAMPED_PCT
from swingwatch.simulator.grid import damping_pct, frequency_hz

NARROW_PCT, MAJOR_SHARE, ONE_WARNING_S = 4.0, 1 / 3, 600
PASSES_3_S = CHANGE_AT_S + SLIDE_S * 5 / 7.5


class Entry(NamedTuple):
    """A mode as a record lists it."""

    hz: float
    pct: float | None
    low: float
    high: float
    warns: bool
    listed: Mode | Withheld


@dataclass
class Score:
    counts: Counter[str] = field(default_factory=Counter)
    delays_s: dict[str, float] = field(default_factory=dict)
    falsely_safe_s: float = 0.0  # under 3%, and shown as wholly over 5%
    errors_pct: list[float] = field(default_factory=list)
    false_warnings: list[str] = field(default_factory=list)


def entries(record: Record) -> list[Entry]:
    found = [_entry(m, m.damping_pct, m.damping_interval_pct, False) for m in record.modes]
    held = ((w, w.damping_range_pct) for w in record.withheld)
    return found + [_entry(w, None, ends, w.may_be_poorly_damped) for w, ends in held if ends]


def _entry(
    listed: Mode | Withheld, pct: float | None, ends: tuple[float, float], warns: bool
) -> Entry:
    warns |= ends[1] < WELL_DAMPED_PCT or listed.fell_from_pct is not None
    return Entry(listed.frequency_hz, pct, *ends, warns, listed)


def score(day: Day, records: Sequence[Record]) -> Score:
    result, warned_s = Score(), -np.inf
    watched: list[tuple[int, Entry | None]] = []
    for record in records:
        end, listed = record.window.end, entries(record)
        poles = day.poles(end)
        matched = _matched(poles, listed)
        _count(result, day, poles, matched, listed)
        near = [
            e for e in listed if abs(e.hz - frequency_hz(poles)[day.changed]) < 0.05 and e.warns
        ]
        watched.append((end, near[0] if near else matched.get(day.changed)))
        every = np.r_[day.poles(end, 600), poles, day.others]
        poor_hz = frequency_hz(every[damping_pct(every) < WELL_DAMPED_PCT + 0.5])
        for entry in listed if not day.kind.endswith(("fall", "slide")) else ():
            if entry.warns and not (abs(poor_hz - entry.hz) < 0.05).any():
                if end > warned_s + ONE_WARNING_S:
                    why = "a fall" if entry.listed.fell_from_pct else "poor damping"
                    text = f"seed {day.seed} at {end} s: {why} at {entry.hz:.2f} Hz"
                    result.false_warnings.append(text)
                warned_s = end
    result.counts["seconds"] = records[-1].window.end - records[0].window.end
    if day.kind.endswith("fall"):
        _time_fall(result, watched)
    if day.kind == "slide":
        _time_slide(result, watched)
    for (end, shown), (next_end, _) in pairwise(watched):
        is_sunk = damping_pct(day.poles(end, HELD_S))[day.changed] < 3
        if is_sunk and shown and shown.low > WELL_DAMPED_PCT and not shown.warns:
            result.falsely_safe_s += next_end - end
    return result


def _reach_hz(poles: Complexes) -> Floats:
    return np.maximum(0.03, -poles.real / (4 * np.pi))


def _matched(poles: Complexes, listed: list[Entry]) -> dict[int, Entry]:
    """The closest first, and none twice."""
    pairs = sorted(
        (abs(entry.hz - hz), mode, index)
        for mode, (hz, reach_hz) in enumerate(
            zip(frequency_hz(poles), _reach_hz(poles), strict=True)
        )
        for index, entry in enumerate(listed)
        if abs(entry.hz - hz) <= reach_hz
    )
    chosen: dict[int, int] = {}
    for _, mode, index in pairs:
        if mode not in chosen and index not in chosen.values():
            chosen[mode] = index
    return {mode: listed[index] for mode, index in chosen.items()}


def _count(
    result: Score, day: Day, poles: Complexes, matched: dict[int, Entry], listed: list[Entry]
) -> None:
    counts, every = result.counts, np.r_[poles, day.others]
    counts.update(modes=len(poles), records=1, listed=len(matched))
    for mode, entry in matched.items():
        pct = float(damping_pct(poles)[mode])
        holds = entry.low <= pct <= entry.high
        is_narrow = entry.high - entry.low <= max(NARROW_PCT, pct / 2)
        is_useful = is_narrow or not entry.low < WELL_DAMPED_PCT < entry.high
        counts.update(narrow=int(holds and is_narrow), holds=int(holds))
        counts.update(covered=int(holds and is_useful), useful=int(is_useful or bool(entry.pct)))
        if entry.pct is not None:
            counts.update(figures=1, figure_holds=int(holds))
            result.errors_pct.append(entry.pct - pct)
        else:
            counts.update(ranges=1, range_holds=int(holds))
        if entry.listed.shape:
            _count_sides(counts, day, day.shapes[:, mode], entry.listed)
    for entry in listed:
        near = every[abs(frequency_hz(every) - entry.hz) <= _reach_hz(every)]
        if isinstance(mode_ := entry.listed, Mode):
            off_pct = abs(damping_pct(near) - mode_.damping_pct)
            misleads = not (off_pct <= max(1, 3 * mode_.standard_error_pct)).any()
            counts.update(published=1, misleading=int(misleads))
        counts["phantoms"] += not len(near)


def _count_sides(counts: Counter[str], day: Day, true: Complexes, listed: Mode | Withheld) -> None:
    swings = (true * np.exp(-0.5j * np.angle(true @ true))).real
    is_major = abs(swings) >= MAJOR_SHARE * abs(swings).max()
    is_major[day.hostile] = False
    sizes, phases = np.frombuffer(listed.shape, np.uint8).reshape(-1, 2).T
    is_drawn = is_major & (sizes > 0)
    if listed.side_confidence:
        is_drawn &= np.frombuffer(listed.side_confidence, np.uint8) >= SURE_PCT
    agree = (np.cos(phases * np.pi / 128) * swings > 0)[is_drawn]
    counts.update(shapes=1, wrong_shapes=int(agree.any() and not agree.all()))
    counts.update(major=int(is_major.sum()), drawn=int(is_drawn.sum()))


def _first(moments: Iterable[float]) -> float:
    return min(moments, default=np.inf)


def _time_fall(result: Score, watched: list[tuple[int, Entry | None]]) -> None:
    over_s = CHANGE_AT_S + FALLEN_S
    warned = [end for end, entry in watched if entry and entry.warns and end > CHANGE_AT_S]
    result.delays_s["fall"] = _first(warned) - CHANGE_AT_S
    if warned:
        after = (e for e, entry in watched if e > max(warned[-1], over_s) and _is_safe(entry))
        result.delays_s["clear"] = _first(after) - over_s
        lapses = (e for e, entry in watched if warned[0] < e < over_s and _is_safe(entry))
        result.counts["cleared early"] += _first(lapses) < np.inf


def _time_slide(result: Score, watched: list[tuple[int, Entry | None]]) -> None:
    warned_s = _first(end for end, entry in watched if entry and entry.warns)
    result.delays_s["slide"] = warned_s - PASSES_3_S
    shown = [end for end, entry in watched if entry and _is_shown_over_5(entry)]
    result.delays_s["over 5%"] = max(shown, default=CHANGE_AT_S) - PASSES_3_S


def _is_shown_over_5(entry: Entry) -> bool:
    return (entry.low if entry.pct is None else entry.pct) > WELL_DAMPED_PCT


def _is_safe(entry: Entry | None) -> bool:
    """As the alarm's rule for clearing has it."""
    return bool(entry and not entry.warns and entry.low >= WELL_DAMPED_PCT)


def summary(scores: Sequence[Score]) -> dict[str, str]:
    counts = sum((each.counts for each in scores), Counter[str]())

    def share(part: str, whole: str, digits: int = 0) -> str:
        return f"{counts[part] / counts[whole]:.{digits}%}" if counts[whole] else ""

    if names := dict.fromkeys(name for each in scores for name in each.delays_s):
        cells = {}
        for name in names:
            delays_s = [each.delays_s[name] for each in scores if name in each.delays_s]
            half, most = np.quantile(delays_s, [0.5, 0.9], method="inverted_cdf")
            cells[f"{name}: median, s"], cells[f"{name}: 9 in 10, s"] = f"{half:.0f}", f"{most:.0f}"
        safe_s = [each.falsely_safe_s for each in scores]
        return cells | {
            "Falsely safe: mean, s": f"{np.mean(safe_s):.0f}",
            "Falsely safe: 19 in 20, s": f"{np.quantile(safe_s, 0.95, method='inverted_cdf'):.0f}",
            "Cleared early": str(counts["cleared early"]),
        }
    errors_pct = [error for each in scores for error in each.errors_pct]
    warnings = sum(len(each.false_warnings) for each in scores)
    return {
        "Listed": share("listed", "modes"),
        "A figure": share("figures", "modes"),
        "Or a useful range": share("useful", "modes"),
        "Covered": share("covered", "modes", 1),
        "Narrow": share("narrow", "modes", 1),
        "Intervals and ranges that hold": share("holds", "listed", 1),
        "Intervals that hold": share("figure_holds", "figures", 1),
        "Ranges that hold": share("range_holds", "ranges", 1),
        "Median error, points": f"{np.median(np.abs(errors_pct)):.2f}" if errors_pct else "",
        "Misleading": share("misleading", "published", 2),
        "Phantoms a record": f"{counts['phantoms'] / counts['records']:.2f}",
        "Wrong shapes": share("wrong_shapes", "shapes", 2),
        "Major areas drawn as sure": share("drawn", "major"),
        "False warnings": f"{warnings} in {counts['seconds'] / 3600:.0f} h",
    }
