"""The pictures of `analyze`: a recording's windows, and a pooled fit."""

import cmath
import math
import warnings
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from swingwatch.arrays import RATE_HZ, STEP_S, UNIX_TIMES_S, WINDOW_S, Floats
from swingwatch.config import GatewaySettings
from swingwatch.estimator.model import poles_of
from swingwatch.estimator.pooled import fit_shapes
from swingwatch.events import charts
from swingwatch.offline.compare import Comparison
from swingwatch.offline.pooled import Pooled, PooledMode
from swingwatch.offline.trend import Trend
from swingwatch.phasor.names import folded
from swingwatch.phasor.readers.timeline import moment
from swingwatch.phasor.recording import Recording
from swingwatch.record import Record

AREAS_DRAWN, AREAS_FITTED, AREAS_CONSIDERED = 5, 3, 200
MODES_NAMED = 10
WAVEFORM_BINS = 2000
READ_S = 600
SHORTEST_FIT_S = 8
SIGNALS_DRAWN, SHAPES_DRAWN, ARROWS_DRAWN, ARROWS_NAMED = 4, 4, 200, 2
FONT_PT, DOTS_AN_INCH = 10, 110
LEGEND: Any = {"loc": "upper left", "bbox_to_anchor": (1.005, 1), "fontsize": 8}


@charts.styled(FONT_PT)
def draw(
    recording: Recording, roster: Sequence[int], trend: Trend, settings: GatewaySettings, path: Path
) -> None:
    is_unix = UNIX_TIMES_S.start <= recording.start_s
    origin_s = math.floor(recording.start_s) if is_unix else 0
    areas = _areas_to_draw(recording, trend.clearest, roster)
    figure = Figure((12, 9))
    waves, fit, damping = figure.subplots(3)
    damping.sharex(waves)
    _draw_waveforms(waves, recording, areas, origin_s)
    if record := trend.clearest:
        start_s, end_s = record.window.start - origin_s, record.window.end - origin_s
        waves.axvspan(start_s, end_s, color="gold", alpha=0.12, label="window fitted below")
        _draw_fit(fit, recording, areas[:AREAS_FITTED], record, origin_s)
    else:
        fit.set_axis_off()
        fit.text(0.5, 0.5, "No 20 s window has a trustworthy estimate", ha="center")
    _draw_trend(damping, trend, origin_s)
    charts.draw_thresholds(damping, settings)
    for axes in (waves, fit, damping):
        axes.set_xlabel(f"seconds from {moment(origin_s)}" if is_unix else "seconds")
        if axes.get_legend_handles_labels()[0]:
            axes.legend(**LEGEND)
    figure.savefig(path, dpi=DOTS_AN_INCH)


@charts.styled(FONT_PT)
def draw_pooled(pooled: Pooled | Comparison, path: Path) -> None:
    if isinstance(pooled, Comparison):
        _draw_comparison(pooled.measured, pooled.model, path)
        return
    record, fit, unit = pooled.record, pooled.fit, pooled.unit
    times_s, swings = np.arange(fit.trend.shape[1]) / RATE_HZ, pooled.signals - fit.trend
    strongest = sorted(record.by_frequency(), key=lambda mode: -mode.energy_share)[:SHAPES_DRAWN]
    figure = Figure((12, 9 if strongest else 6))
    figure.suptitle(f"Pooled fit of {record.sensors} sensors (uncertified)")
    heights = [2, 1] if strongest else [1]
    top, *bottom = figure.subfigures(len(heights), squeeze=False, height_ratios=heights).flat
    raw, fitted = top.subplots(2, sharex=True)
    for row in _least_alike(fit.modelled if strongest else swings, SIGNALS_DRAWN):
        raw.plot(times_s, pooled.signals[row], label=pooled.stations[row][:24])
        _draw_against_model(fitted, times_s, swings[row], fit.modelled[row])
    raw.set_ylabel(unit)
    raw.legend(**LEGEND)
    title = f"The modes (lines) explain {record.explained_pct:.0f}% of the swing about the trend"
    fitted.set(title=title, ylabel=unit, xlabel=f"seconds from {moment(record.window.start)}")
    for place, mode in enumerate(sorted(strongest, key=lambda mode: mode.frequency_hz), 1):
        _draw_shape(bottom[0].add_subplot(1, len(strongest), place, polar=True), mode, unit)
    figure.savefig(path, dpi=DOTS_AN_INCH)


def _draw_comparison(measured: Pooled, model: Pooled, path: Path) -> None:
    """A signal that the model lacks is drawn beside the model's largest."""
    ours, theirs = (each.signals - each.fit.trend for each in (measured, model))
    places = {folded(name): at for at, name in enumerate(model.stations)}
    shared = [at for at, name in enumerate(measured.stations) if folded(name) in places]
    shared = shared or list(range(len(ours)))
    rows, figure = [shared[at] for at in _least_alike(ours[shared], SHAPES_DRAWN)], Figure((12, 9))
    for row, axes in zip(rows, figure.subplots(len(rows), squeeze=False).flat, strict=True):
        other = places.get(folded(measured.stations[row]), int(theirs.std(axis=1).argmax()))
        for swing, label in (
            (ours[row], f"measured: {measured.stations[row][:24]}"),
            (theirs[other], f"model: {model.stations[other][:24]}"),
        ):
            axes.plot(np.arange(len(swing)) / RATE_HZ, swing, label=label)
        axes.set_ylabel(f"{measured.unit}, about the trend")
        axes.legend(**LEGEND)
    axes.set_xlabel("seconds from the start of each fit")
    figure.savefig(path, dpi=DOTS_AN_INCH)


def _draw_shape(axes: Axes, mode: PooledMode, unit: str) -> None:
    shares = mode.shares[:: len(mode.shares) // ARROWS_DRAWN + 1]
    tips = [(math.radians(share.phase_deg), share.amplitude) for share in shares]
    for side in charts.draw_compass(axes, np.array([cmath.rect(r, at) for at, r in tips])):
        for rank, at in enumerate(side[:ARROWS_NAMED]):
            name, offset = shares[at].station[:16], (0, 4 - 14 * rank)
            axes.annotate(name, tips[at], offset, textcoords="offset points", size=7, ha="center")
    axes.set_xticklabels([])
    low, high = mode.damping_interval_pct
    figure = "" if mode.damping_pct is None else f" {mode.damping_pct:.1f}%"
    title = f"{mode.frequency_hz:.3f} Hz{figure} ({low:.1f} to {high:.1f}%)"
    axes.set_title(f"{title}\nup to {shares[0].amplitude:.1f} {unit}", loc="center", fontsize=10)


def _draw_against_model(
    axes: Axes, times_s: Floats, swing: Floats, modelled: Floats, name: str | None = None
) -> None:
    [line] = axes.plot(times_s, modelled, linewidth=1.1)
    axes.plot(times_s, swing, ".", color=line.get_color(), markersize=2.5, alpha=0.5, label=name)
    axes.set_ylabel("mHz")


def _signal_mhz(recording: Recording, area: int, start_s: int, end_s: int) -> Floats:
    """The median of the area's sensors, from the nominal frequency."""
    samples = recording.samples(area, start_s, end_s)
    deviations = samples - np.where(samples < 55, 50, 60)
    with warnings.catch_warnings(action="ignore"):
        return np.asarray(1000 * np.nanmedian(deviations, axis=0))


def _areas_to_draw(recording: Recording, record: Record | None, roster: Sequence[int]) -> list[int]:
    if record is None:
        return list(roster[:: math.ceil(len(roster) / AREAS_DRAWN)])
    areas = record.contributing or list(roster)
    areas = areas[:: math.ceil(len(areas) / AREAS_CONSIDERED)]
    span = record.window.end - SHORTEST_FIT_S, record.window.end
    signals = np.array([_signal_mhz(recording, area, *span) for area in areas])
    swings = np.nan_to_num(signals[:, RATE_HZ // 2 :] - signals[:, : -RATE_HZ // 2])
    return [areas[row] for row in _least_alike(swings, AREAS_DRAWN)]


def _least_alike(swings: Floats, count: int) -> list[int]:
    """The row that swings most, then each time the one least like those already chosen."""
    chosen = [int(swings.std(axis=1).argmax())]
    while len(chosen) < min(count, len(swings)):
        distances = np.min([(swings - swings[other]).std(axis=1) for other in chosen], axis=0)
        distances[chosen] = -1
        chosen.append(int(distances.argmax()))
    return chosen


def _draw_waveforms(axes: Axes, recording: Recording, areas: list[int], origin_s: int) -> None:
    """A long recording is drawn as each bin's lowest and highest value."""
    start_s, end_s = math.floor(recording.start_s), math.ceil(recording.end_s)
    bin_samples = math.ceil((end_s - start_s) * RATE_HZ / WAVEFORM_BINS)
    read_s = bin_samples * math.ceil(READ_S / bin_samples)
    extremes = []
    for area in areas:
        parts = []
        for at_s in range(start_s, end_s, read_s):
            signal = _signal_mhz(recording, area, at_s, min(at_s + read_s, end_s))
            extremes += charts.extremes_of(signal)
            bins = np.arange(0, len(signal), bin_samples)
            parts.append(np.c_[np.fmin.reduceat(signal, bins), np.fmax.reduceat(signal, bins)])
        drawn = np.concatenate(parts).ravel()
        times_s = start_s - origin_s + np.arange(len(drawn)) // 2 * bin_samples / RATE_HZ
        axes.plot(times_s, drawn, label=_name(recording, area))
    charts.make_room_for(axes, extremes)
    axes.set(xlim=(start_s - origin_s, end_s - origin_s + STEP_S / 4), ylabel="mHz from nominal")
    axes.set_title("Frequency (each area's median sensor)")


def _draw_fit(
    axes: Axes, recording: Recording, areas: list[int], record: Record, origin_s: int
) -> None:
    """Only amplitudes, phases and a drift are fitted here. The poles are the published ones."""
    window = record.window
    signals = np.array([_signal_mhz(recording, area, window.start, window.end) for area in areas])
    signals = signals[:, _ringdown_start(signals) :]
    times_s = np.arange(signals.shape[1]) / RATE_HZ
    shown_s = window.end - origin_s - len(times_s) / RATE_HZ + times_s
    hz, pct = np.array([[mode.frequency_hz, mode.damping_pct] for mode in record.modes]).T
    trend_s = 0.75 / hz.min()  # follows the governors, but no mode
    for area, signal in zip(areas, signals, strict=True):
        waves, shapes, drift = fit_shapes(signal[None], poles_of(hz, pct), trend_s)
        swing, modelled = signal - drift[0], (waves @ shapes[:, 0]).real
        _draw_against_model(axes, shown_s, swing, modelled, _name(recording, area))
    modes = "\n".join(f"{f:.3f} Hz {d:.1f}%" for f, d in zip(hz, pct, strict=True))
    axes.set_title("The published modes (lines) against the samples less their drift")
    axes.text(0.99, 0.96, modes, transform=axes.transAxes, ha="right", va="top")


def _ringdown_start(signals: Floats) -> int:
    """Returns the sample just after the last sharp change, or 0 if there is none."""
    jolts = np.nan_to_num(np.abs(np.diff(signals, 2))).max(axis=0)
    jolts = jolts[: (WINDOW_S - SHORTEST_FIT_S) * RATE_HZ]
    sharp = np.flatnonzero(jolts > max(10 * np.median(jolts), 0.3 * jolts.max()))
    return int(sharp[-1]) + RATE_HZ // 2 if len(sharp) else 0


def _draw_trend(axes: Axes, trend: Trend, origin_s: int) -> None:
    lines = [(series, line) for (_, series), line in trend.lines.items()]
    lines.sort(key=lambda each: next(iter(each[1].values())).frequency_hz)
    named = sorted(lines, key=lambda each: -len(each[1]))[:MODES_NAMED]
    for number, (series, line) in enumerate(lines):
        hz, kind = np.median([mode.frequency_hz for mode in line.values()]), line[min(line)].kind
        notes = [word for word in (series, kind) if word not in ("window", "natural")]
        charts.draw_damping(
            axes,
            {end - origin_s: mode for end, mode in line.items()},
            marker="o" if series == "window" else "s",
            color=f"C{(number + AREAS_DRAWN) % 10}",
            label=" ".join([f"{hz:.2f} Hz", *notes]) if (series, line) in named else None,
        )
    if ends_s := [end - origin_s for end in trend.refused_ends]:
        [marks] = axes.plot(ends_s, [0.02] * len(ends_s), "x", transform=axes.get_xaxis_transform())
        marks.set(color="grey", label="no trustworthy estimate")
    axes.set_title("Damping at each window's end, with its 95% interval")


def _name(recording: Recording, area: int) -> str:
    name = recording.area_names[area]
    return f"area {area}" + ("" if name == str(area) else f": {name[:24]}")
