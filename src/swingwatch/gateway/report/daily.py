"""The daily report's HTML."""

from collections.abc import Iterator
from xml.etree.ElementTree import Element

import numpy as np
from matplotlib.figure import Figure

from swingwatch.alarms.rules import settings_at
from swingwatch.events import Event, charts, words
from swingwatch.gateway.history.baselines import Baseline, baselines
from swingwatch.gateway.history.digest import PERIOD_S
from swingwatch.gateway.history.looks import FOLDER, availability
from swingwatch.gateway.report.figures import WIDTH_IN, as_svg
from swingwatch.gateway.report.html import document, fact_list, image, node, section, table
from swingwatch.gateway.report.material import Day, dampings_told
from swingwatch.gateway.report.page import alarm_table
from swingwatch.record import Series
from swingwatch.signals.swing import same_swing

SERIES = {"window": ("ringdowns", "C0"), "ambient": ("ambient", "0.2")}  # its name and colour
MODE_HEADINGS = "Mode", "From", "Hz", "Damping, %", "Lowest", "Usually", "Below that in"
PMU_HEADINGS = "Area", "PMU", "Available", "Periods looked at"
EVENT_HEADINGS = "Start", "Lasted", "Event", "Peak", "Damping", "Source"


def page_of(day: Day) -> bytes:
    names = {node.number: node.label for node in day.context.config.with_role("area")}
    bands = day.context.config.gateway.modes
    modes = baselines(day.readings, bands, day.from_s, PERIOD_S)
    with charts.styled(font_pt=8.5):
        drawn = [_chart(mode, day) for mode in modes if any(h.starts for h in mode.series.values())]
    lowest = _lowest_told(day, modes)
    rows = [row for mode in modes for row in _mode_rows(mode, lowest)]
    seen = {mode.name for mode in modes}
    rows += [(band.name, "no reading") for band in bands if band.name not in seen]
    events = [_event_row(event, names) for event in day.events]
    pmus, own_word = [], " Availability rests on each area's own samples." * day.lists_pmus
    if day.lists_pmus:
        pmus = [section("PMUs, the least available first", *_availability(day, names))]
    return document(
        day.title,
        node("h1", day.title),
        fact_list([("From", words.moment(day.from_s)), ("To", words.moment(day.to_s)), *day.notes]),
        section("Modes", table(MODE_HEADINGS, rows, "No mode was certified."), *drawn),
        section("Events", table(EVENT_HEADINGS, events, "No event is on record.")),
        section("Alarms and acknowledgements", alarm_table(day.alarms, "this day")),
        *pmus,
        node(
            "footer",
            f"swingwatch, drawn by {day.context.name}. The usual band holds 8 in 10 of the"
            f" month's ten-minute readings.{own_word}",
        ),
    )


def _name(mode: Baseline) -> str:
    return mode.name or f"{mode.frequency_hz:.2f} Hz"


def _lowest_told(day: Day, modes: list[Baseline]) -> dict[tuple[float, Series], float]:
    """The lowest certified damping of each mode and series in the day's events and alarms."""
    lowest: dict[tuple[float, Series], float] = {}
    for at, series, hz, pct in dampings_told(day.events, day.alarms):
        if day.from_s <= at <= day.to_s and modes:
            edge_hz, mode = min(
                ((min(max(hz, mode.from_hz), mode.to_hz), mode) for mode in modes),
                key=lambda own: (abs(own[0] - hz), abs(own[1].frequency_hz - hz)),
            )
            if same_swing(edge_hz, hz):
                key = mode.frequency_hz, series
                lowest[key] = min(pct, lowest.get(key, pct))
    return lowest


def _mode_rows(
    mode: Baseline, lowest: dict[tuple[float, Series], float]
) -> Iterator[tuple[str, ...]]:
    for series, history in mode.series.items():
        pct, usual = np.array(history.damping_pct.least), history.damping_pct.usual
        figures = ["no reading"]
        if history.starts:
            figures = [f"{np.median(history.frequency_hz.median):.3f}"]
            lowest_pct = min(pct.min(), lowest.get((mode.frequency_hz, series), np.inf))
            figures += f"{np.median(pct):.1f}", f"{lowest_pct:.1f}"
        if history.starts and usual:
            figures.append(f"{usual[0]:.1f} to {usual[1]:.1f}")
            figures.append(f"{sum(pct < usual[0])} of {len(pct)} readings")
        yield _name(mode), SERIES[series][0], *figures


def _chart(mode: Baseline, day: Day) -> Element:
    axes = (figure := Figure((WIDTH_IN, 1.7))).subplots()
    for series, history in mode.series.items():
        (label, colour), starts_s = SERIES[series], np.array(history.starts) - day.from_s
        axes.plot(starts_s / 3600, history.damping_pct.least, ".", color=colour, label=label)
        if usual := history.damping_pct.usual:
            axes.axhspan(*usual, color=colour, alpha=0.12, linewidth=0)
    axes.legend(loc="lower right", bbox_to_anchor=(1, 1), ncols=2, borderaxespad=0)
    charts.draw_thresholds(axes, settings_at(mode.frequency_hz, day.context.config.gateway))
    hours = max(24, (day.to_s - day.from_s) / 3600)
    axes.set(
        title=_name(mode), xlim=(0, hours), xticks=range(0, 25, 3), xlabel="Hours into the day"
    )
    return image(f"Damping of {_name(mode)}", as_svg(figure))


def _event_row(event: Event, names: words.Names) -> tuple[str, ...]:
    lasted = "still going" if event.end is None else f"{event.end - event.start} s"
    when = words.moment(event.start), "over " * event.cut_short + lasted
    figures = words.peak_words(event), words.damping_words(event)
    source = words.source_words(event.source_areas, event.source, names)
    return *when, words.title_of(event), *figures, source


def _availability(day: Day, names: words.Names) -> tuple[Element, Element]:
    sums, counts = availability(day.context.data_dir / FOLDER, day.from_s, day.to_s)
    periods, ranked = len(range(day.from_s, day.to_s, PERIOD_S)), []
    for area in names:
        for pmu, total in sums[area].items() or [("(none heard)", 0.0)]:
            share = total / (counts[area] or 1)
            figure = f"{share:.1%}" if counts[area] else "not known"
            row = words.area_names([area], names), pmu, figure, f"{counts[area]} of {periods}"
            ranked.append((share, area, row))
    basis = node("p", "The share of usable samples, in two looks of 2 s in each ten-minute period.")
    return basis, table(PMU_HEADINGS, [row for *_, row in sorted(ranked)], "")
