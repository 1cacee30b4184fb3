"""A record as one line of plain text: in full for an analyst, or in outline for an operator."""

from datetime import UTC, datetime

from swingwatch.arrays import UNIX_TIMES_S
from swingwatch.events.sightings import GRAVITY
from swingwatch.events.size import Size
from swingwatch.events.words import size_words
from swingwatch.record import REFUSALS, Mode, Notice, Record, Withheld, gravest_first
from swingwatch.signals.swing import same_swing

COLUMNS = 100
# Refusals that describe the grid. Any other means that the monitor could not see.
GRID_WORDS = {
    "quiet": "quiet",
    "disturbance_in_progress": "disturbance under way",
    "too_uncertain": "no damping is certified",
    "unmeasured_swing": "a swing, with no damping figure",
}


def describe(record: Record) -> str:
    parts = [moment(record.window.end)]
    if record.series == "ambient":
        parts.append(f"[ambient, {(record.window.end - record.window.start) / 60:.0f} min]")
    if record.version > 1:
        parts.append(f"[version {record.version}]")
    if record.status == "estimate":
        parts.append(" | ".join(_mode(mode) + _span(mode, record) for mode in record.modes))
    else:
        reason = record.reason or "unknown"
        words = _missed_run(record) or REFUSALS.get(reason, "")
        if (record.series, reason) == ("ambient", "too_uncertain"):
            words = "No mode is precise enough yet."  # also said before anything is visible
        if record.samples_late_s:
            words += f" The samples come {record.samples_late_s:g} s late."
        parts.append(f"no trustworthy estimate ({reason}). {words}".rstrip())
    return "  ".join(parts + _cautions(record))


def _missed_run(record: Record) -> str | None:
    if record.missed_from is None:
        return None
    return f"all missed since {_dated(record.missed_from)}"


def _dated(end: int) -> str:
    return f"{datetime.fromtimestamp(end, UTC):%Y-%m-%d %H:%M:%SZ}"


def earlier_warning(record: Record) -> str | None:
    """Only the gravest, so that liars cannot fill the screen."""
    warnings = [each for each in record.earlier_swings if each.kind != "oscillating"]
    if record.version > 1 or not warnings:
        return None
    swing = max(warnings, key=lambda each: (GRAVITY[each.kind], Size.of(each).scale))
    figures = f"{swing.frequency_hz:.2f} Hz {swing.kind.replace('_', ' ')}"
    more = f" (+{len(warnings) - 1})" * (len(warnings) > 1)
    return (
        f"earlier, by area {swing.area} alone: {figures}, {_leading(Size.of(swing))},"
        f" from {_dated(swing.first_end)}{more}"
    )


def outline(record: Record, columns: int) -> str:
    """What matters most comes first, and what does not fit is counted."""
    parts = [_warning(notice) for notice in _warnings(record)]
    if record.reason in GRID_WORDS:
        parts.append(GRID_WORDS[record.reason])
    elif record.status != "estimate":
        why = _missed_run(record) or str(record.reason).replace("_", " ")
        parts.insert(0, f"no trustworthy estimate: {why}")
    unused = len(record.excluded) + len(record.silent)
    counts = {"withheld": len(record.withheld), f"area{'s' * (unused > 1)} unused": unused}
    tail = ", ".join(f"{count} {name}" for name, count in counts.items() if count)
    worst_first = sorted(record.modes, key=lambda mode: (mode.kind != "forced", mode.damping_pct))
    line = tail
    for shown in range(len(parts) + len(record.modes), 0, -1):
        modes = sorted(worst_first[: max(0, shown - len(parts))], key=lambda m: m.frequency_hz)
        more = len(parts) + len(record.modes) - shown
        line = " | ".join([*parts[:shown], *map(_figure, modes), *[f"{more} more"] * bool(more)])
        if len(line := f"{line}  ({tail})" if tail else line) <= columns:
            break
    return line


def gist(record: Record) -> tuple[object, ...]:
    """A revision with the same gist only refines the figures."""
    return record.status, sorted(notice.kind for notice in _warnings(record))


def _warnings(record: Record) -> list[Notice]:
    """Keeps the first warning of each confirmed swing, which is the most serious."""
    warnings: list[Notice] = []
    forced_hz = [mode.frequency_hz for mode in record.modes if mode.kind == "forced"]
    for notice in gravest_first(record.notices):
        said_hz = forced_hz + [each.frequency_hz for each in warnings]
        is_said = any(same_swing(hz, notice.frequency_hz) for hz in said_hz)
        if notice.confirmed and notice.kind != "oscillating" and not is_said:
            warnings.append(notice)
    return warnings


def _warning(notice: Notice) -> str:
    size = Size.of(notice, "amplitude" if notice.confirmed_mhz is None else "confirmed")
    return f"{notice.frequency_hz:.2f} Hz {notice.kind.replace('_', ' ')}, {_leading(size)}"


def _leading(size: Size) -> str:
    return size_words(size).partition(", ")[0]


def _figure(mode: Mode) -> str:
    if mode.kind == "forced":
        return f"{mode.frequency_hz:.2f} Hz forced"
    return f"{mode.frequency_hz:.2f} Hz {mode.damping_pct:.1f}%"


def moment(end: int) -> str:
    if end in UNIX_TIMES_S:
        return datetime.fromtimestamp(end, UTC).strftime("%H:%M:%SZ")
    return f"{end:5d} s"


def damping_of(mode: Mode) -> str:
    return "{:.1f}% ({:.1f} to {:.1f})".format(mode.damping_pct, *mode.damping_interval_pct)


def _mode(mode: Mode) -> str:
    if mode.kind == "forced":
        source = f" near area {mode.source_areas[0]}" if mode.source_areas else ""
        return f"{mode.frequency_hz:.3f} Hz FORCED {mode.amplitude_mhz:.1f} mHz{source}"
    growing = " GROWING" if mode.damping_interval_pct[1] < 0 else ""
    return f"{mode.frequency_hz:.3f} Hz {damping_of(mode)}{growing}"


def _withheld(mode: Withheld) -> str:
    words = f"{mode.frequency_hz:.2f} Hz"
    if mode.damping_range_pct:
        words += ", {:.1f} to {:.1f}%".format(*mode.damping_range_pct)
    return words + (", may be poorly damped" if mode.may_be_poorly_damped else "")


def _span(mode: Mode | Withheld, record: Record) -> str:
    """A mode's span is given only if it is much shorter than the record's."""
    if mode.span_s is None or 2 * mode.span_s > record.window.end - record.window.start:
        return ""
    return f", last {mode.span_s / 60:.0f} min"


def _notice(notice: Notice) -> str:
    words = f"uncertified: {notice.kind.replace('_', ' ')} at {notice.frequency_hz:.2f} Hz"
    if notice.damping_range_pct:
        words += ", {:.1f} to {:.1f}%".format(*notice.damping_range_pct)
    return words if notice.confirmed else f"{words}, unconfirmed"


def _adds(notice: Notice, record: Record) -> bool:
    """That a listed mode is oscillating goes without saying."""
    listed_hz = [mode.frequency_hz for mode in record.modes]
    listed_hz += [mode.frequency_hz for mode in record.withheld]
    is_listed = any(same_swing(hz, notice.frequency_hz) for hz in listed_hz)
    return notice.kind != "oscillating" or not is_listed


def _cautions(record: Record) -> list[str]:
    cautions = [f"[withheld {_withheld(mode)}{_span(mode, record)}]" for mode in record.withheld]
    cautions += [f"[{_notice(notice)}]" for notice in record.notices if _adds(notice, record)]
    if record.excluded or record.silent:
        cautions.append(
            f"[areas: {len(record.contributing)} used, {len(record.excluded)} excluded,"
            f" {len(record.silent)} silent]"
        )
    return cautions
