"""Events, areas and sources in an operator's words."""

from collections.abc import Mapping, Sequence
from datetime import UTC, datetime
from itertools import compress

from swingwatch.arrays import UNIX_TIMES_S
from swingwatch.events.event import Event
from swingwatch.events.sightings import Kind
from swingwatch.events.size import QUANTITIES, Size
from swingwatch.record import Source

AREAS_NAMED = 3
FAINTEST = 0.5, 0.5, 0.0, 0.0  # of each quantity, to be worth a word beside a swing in voltage
KIND_WORDS: dict[Kind, str] = {
    "oscillating": "Oscillation",
    "ringdown": "Ringdown",
    "poorly_damped": "Poorly damped oscillation",
    "sustained": "Sustained oscillation",
    "forced": "Forced oscillation",
    "growing": "Growing oscillation",
    "split": "Split grid",
}
CUT_SHORT = "or more, as the monitor then lost sight of the grid"
ONLY_ITS_OWN = "Only this area's own measurements show it."
UNDERSTATED = "A PMU's filter understates so fast a swing."
UNCORROBORATED = "by its own measurements alone"

Names = Mapping[int, str]


def area_names(areas: Sequence[int], names: Names, most: int = AREAS_NAMED) -> str:
    named = ", ".join(names.get(area) or f"area {area}" for area in areas[:most])
    return named + (f" and {len(areas) - most} more" if len(areas) > most else "")


def size_words(size: Size) -> str:
    """A swing that is mainly in voltage leads with that. Others give their Mvar only if that is
    their largest size against the default limits."""
    words = [q.words.format(part or 0) for q, part in zip(QUANTITIES, size.parts, strict=True)]
    if size.is_in_voltage:
        parts = ((at, size.parts[at]) for at in (3, 2, 0, 1))
        return ", ".join(words[at] for at, own in parts if own is not None and own >= FAINTEST[at])
    is_reactive = (size.mvar or 0) > max(size.mw or 0, 2 * size.mhz)
    is_shown = size.mhz > 0 or size.mw is None, size.mw is not None, is_reactive
    return ", ".join(compress(words, is_shown))


def frequency_words(hz: float, image_hz: float | None = None) -> str:
    doubt = "" if image_hz is None else f" (or {image_hz:.2f} Hz: the samples cannot tell)"
    return f"{hz:.2f} Hz{doubt}"


def source_words(source_areas: Sequence[int], source: Source | None, names: Names) -> str:
    """Returns an empty text if no source is named."""
    if source is None:
        return area_names(source_areas, names)
    name = area_names([source.area], names)
    # A terminal's name often begins with its station's, which is also the area's.
    terminal = source.terminal.removeprefix(f"{name}/") if source.terminal != name else ""
    detail = ", ".join(filter(None, (terminal, "" if source.corroborated else UNCORROBORATED)))
    also = f", and also {area_names(source_areas[1:], names)}" * (len(source_areas) > 1)
    return name + (f" ({detail})" if detail else "") + also


def source_reason(source_areas: Sequence[int], source: Source | None) -> str:
    if not source_areas:
        return "No source was found. The swing is often largest far from its source."
    if source is None:
        return "The swing's energy appears to enter the grid there."
    backing = "Other areas confirm it." if source.corroborated else ONLY_ITS_OWN
    return (
        f"It supplies {source.margin:.3g} times the energy of the next area. {backing}"
        " The energy enters the metered grid there, perhaps over a line that has no PMU."
    )


def moment(time_s: float) -> str:
    if int(time_s) in UNIX_TIMES_S:
        return datetime.fromtimestamp(time_s, UTC).strftime("%Y-%m-%d %H:%M:%SZ")
    return f"{time_s:.0f} s"


def title_of(event: Event) -> str:
    doubt = ", unconfirmed" * (not event.confirmed) + ", withdrawn" * event.withdrawn
    if not event.frequency_hz:  # an island need not swing
        return KIND_WORDS[event.kind] + doubt
    if event.series == "ambient":
        return f"Lightly damped ambient peak at {event.frequency_hz:.2f} Hz"
    return (
        f"{KIND_WORDS[event.kind]} at {frequency_words(event.frequency_hz, event.image_hz)}{doubt}"
    )


def peak_words(event: Event) -> str:
    """A split's size is how far off its island was, which releases up to 0.7.0 did not keep."""
    parts = [size_words(Size.of(event, "peak"))] if event.frequency_hz else []
    parts += [f"{event.offset_mhz:+.0f} mHz from the rest"] if event.offset_mhz else []
    return ", ".join(parts) or "not known"


def damping_words(event: Event) -> str:
    if event.damping_pct is not None:
        return f"{event.damping_pct:.1f}%"
    if event.damping_range_pct is None:
        return "not measured"
    low, high = event.damping_range_pct
    return f"{low:.1f} to {high:.1f}%, not certified"


def describe_event(event: Event, names: Names) -> str:
    lasted = "still going" if event.end is None else f"for {event.end - event.start} s"
    lasted += f" {CUT_SHORT}" if event.cut_short else ""
    parts = [f"{title_of(event)}, {lasted}", f"peak {peak_words(event)}"]
    if event.damping_pct is not None or event.damping_range_pct:
        parts.append(f"damping {damping_words(event)}")
    if event.source_areas:
        parts.append(f"source {source_words(event.source_areas, event.source, names)}")
    elif event.areas:
        parts.append(f"largest in {area_names(event.areas, names)}")
    return f"{moment(event.start)}  {'; '.join(parts)}"
