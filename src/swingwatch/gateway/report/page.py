"""The report's HTML."""

from collections.abc import Iterable, Sequence
from xml.etree.ElementTree import Element

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.alarms.shift import Deed
from swingwatch.events import Event, charts
from swingwatch.events.size import Size
from swingwatch.events.words import (
    CUT_SHORT,
    UNDERSTATED,
    Names,
    area_names,
    damping_words,
    frequency_words,
    moment,
    peak_words,
    source_reason,
    source_words,
    title_of,
)
from swingwatch.gateway.report import figures
from swingwatch.gateway.report.html import document, fact_list, image, node, section, table
from swingwatch.gateway.report.material import Material
from swingwatch.gateway.report.shift import deed_table
from swingwatch.signals.swing import FAST_ABOVE_HZ

AREAS_NAMED = 8
NO_SAMPLES = (
    "The stores gave no raw samples for this. They have expired or cannot be read, or the stores"
    " are down."
)
NO_DAMPING = "No window gave a damping or a range for it."


def page_of(material: Material) -> bytes:
    event, notes = material.event, material.notes
    with charts.styled(font_pt=8.5):
        drawn = {
            "Waveforms": figures.waveform_figure(material),
            "Spectrum": figures.spectrum_figure(material),
            "Damping over time": figures.damping_figure(material),
            "Shape": figures.shape_figure(material),
        }
    if event.frequency_hz > FAST_ABOVE_HZ or Size.of(event, "peak").is_in_voltage:
        del drawn["Shape"]  # it is of the areas' median frequencies, which show only noise of these
    return document(
        f"{title_of(event)}, {moment(event.start)}",
        node("h1", title_of(event)),
        fact_list(_facts(material)),
        *(section(title, _image(title, svg)) for title, svg in drawn.items()),
        section("Alarms and acknowledgements", alarm_table(material.alarms, "this swing")),
        *([] if notes == [] else [section("Notes and verdicts", _notes(notes))]),
        node(
            "footer",
            f"swingwatch event {event.id}, drawn by {material.gateway} at"
            f" {moment(material.made_at)}. Amplitudes are zero to peak. The event's times are the"
            " ends of 20 s windows. Waveforms are each area's own data, and are not certified.",
        ),
    )


def _facts(material: Material) -> Iterable[tuple[str, str]]:
    event, names = material.event, material.names
    if event.end is None:
        yield "When", f"From {moment(event.start)}, and still going"
    else:
        lasted = f"{event.end - event.start} s" + f" {CUT_SHORT}" * event.cut_short
        yield "When", f"{moment(event.start)} to {moment(event.end)}, {lasted}"
    yield "Peak", peak_words(event) + f", at {moment(event.peak_at)}" * bool(event.frequency_hz)
    if event.frequency_hz > FAST_ABOVE_HZ:
        yield "Fast swing", UNDERSTATED
    if event.harmonics_hz:
        yield "Harmonics", ", ".join(map(frequency_words, event.harmonics_hz))
    if event.withdrawn:
        yield "Withdrawn", "Later versions of its windows, from fuller samples, no longer show it."
    if event.confirmed_mhz is not None and event.confirmed_mhz < event.peak_mhz:
        yield "Confirmed size", f"{event.confirmed_mhz:.1f} mHz or more, in several areas"
    yield "Damping", damping_words(event) + ("" if event.damping_pct is None else ", certified")
    yield "Source", _source_words(event, names)
    if event.areas:
        yield "Largest in", area_names(event.areas, names, AREAS_NAMED)
    if not event.confirmed:
        yield "Unconfirmed", "Too few areas reported it. Check it by other means."
    if material.from_s > event.start or material.to_s < (event.end or 0):
        yield "Drawn", f"Only {moment(material.from_s)} to {moment(material.to_s)}, around the peak"
    if partial := [each.area for each in material.waveforms if not each.is_whole]:
        yield "Gaps", f"Some raw samples of {area_names(partial, names)} could not be had"


def _notes(notes: list[Deed] | None) -> Element:
    return deed_table(notes) if notes else node("p", "The ledger cannot be read just now.")


def _source_words(event: Event, names: Names) -> str:
    first, others = event.source_areas[:1], event.source_areas[1:]
    named = f"{source_words(first, event.source, names)}. " if first else ""
    also = f" Also named: {area_names(others, names)}." if others else ""
    return named + source_reason(first, event.source) + also


def alarm_table(changes: Sequence[AlarmEvent], subject: str) -> Element:
    rows = [
        (
            moment(each.at),
            f"acknowledged by {each.alarm.acknowledged_by}",
            each.alarm.level,
            each.alarm.acknowledged_reason or "",
        )
        if each.event == "acknowledged"
        else (moment(each.at), each.event, each.alarm.level, each.alarm.text)
        for each in changes
    ]
    return table(("Time", "What", "Level", "Alarm"), rows, f"No alarm is on record for {subject}.")


def _image(title: str, svg: bytes | None) -> Element:
    if svg is None:
        return node("p", NO_DAMPING if title.startswith("Damping") else NO_SAMPLES)
    return image(title, svg)
