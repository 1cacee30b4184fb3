"""A picture of a recording: its waveforms, one window's fit, and the damping over time."""

import math
import warnings
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from numpy.lib.stride_tricks import sliding_window_view

from swingwatch.arrays import RATE_HZ, STEP_S, UNIX_TIMES_S, WINDOW_S, Floats
from swingwatch.config import GatewaySettings
from swingwatch.estimator.model import poles_of
from swingwatch.offline.trend import Trend
from swingwatch.phasor.readers.timeline import moment
from swingwatch.phasor.recording import Recording
from swingwatch.record import Record

AREAS_DRAWN, AREAS_FITTED, AREAS_CONSIDERED = 5, 3, 200
MODES_NAMED = 10
WAVEFORM_BINS = 2000
READ_S = 600
SHORTEST_FIT_S = 8
SPIKE_SAMPLES = 9
STYLE: Any = {"text.parse_math": False, "axes.grid": True, "grid.alpha": 0.25}
LEGEND: Any = {"loc": "upper left", "bbox_to_anchor": (1.005, 1), "fontsize": 8, "frameon": False}


def draw(recording: Recording, roster: Sequence[int], trend: Trend, path: Path) -> None:
    is_unix = UNIX_TIMES_S.start <= recording.start_s
    origin_s = math.floor(recording.start_s) if is_unix else 0
    areas = _telling_areas(recording, trend.clearest, roster)
    with (
        rc_context(STYLE),
        warnings.catch_warnings(action="ignore"),  # of letters that the font lacks
    ):
        figure = Figure(figsize=(12, 9), layout="constrained")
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
        for axes in (waves, fit, damping):
            axes.set_xlabel(f"seconds from {moment(origin_s)}" if is_unix else "seconds")
            if axes.get_legend_handles_labels()[0]:
                axes.legend(**LEGEND)
        figure.savefig(path, dpi=110)


def _signal_mhz(recording: Recording, area: int, start_s: int, end_s: int) -> Floats:
    """The median of the area's sensors, from the nominal frequency."""
    samples = recording.samples(area, start_s, end_s)
    deviations = samples - np.where(samples < 55, 50, 60)
    with warnings.catch_warnings(action="ignore"):
        return np.asarray(1000 * np.nanmedian(deviations, axis=0))


def _telling_areas(recording: Recording, record: Record | None, roster: Sequence[int]) -> list[int]:
    """The one that swings most, then each time the one least like those already chosen."""
    if record is None:
        return list(roster[:: math.ceil(len(roster) / AREAS_DRAWN)])
    areas = record.contributing or list(roster)
    areas = areas[:: math.ceil(len(areas) / AREAS_CONSIDERED)]
    span = record.window.end - SHORTEST_FIT_S, record.window.end
    signals = np.array([_signal_mhz(recording, area, *span) for area in areas])
    swings = np.nan_to_num(signals[:, RATE_HZ // 2 :] - signals[:, : -RATE_HZ // 2])
    chosen = [int(swings.std(axis=1).argmax())]
    while len(chosen) < min(AREAS_DRAWN, len(areas)):
        distances = np.min([(swings - swings[other]).std(axis=1) for other in chosen], axis=0)
        distances[chosen] = -1
        chosen.append(int(distances.argmax()))
    return [areas[index] for index in chosen]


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
            extremes += _extremes(signal)
            bins = np.arange(0, len(signal), bin_samples)
            parts.append(np.c_[np.fmin.reduceat(signal, bins), np.fmax.reduceat(signal, bins)])
        drawn = np.concatenate(parts).ravel()
        times_s = start_s - origin_s + np.arange(len(drawn)) // 2 * bin_samples / RATE_HZ
        axes.plot(times_s, drawn, linewidth=0.8, label=_name(recording, area))
    if extremes:
        margin = 0.15 * np.ptp(extremes) + 1e-3
        axes.set_ylim(min(extremes) - margin, max(extremes) + margin)
    axes.set(xlim=(start_s - origin_s, end_s - origin_s + STEP_S / 4), ylabel="mHz from nominal")
    axes.set_title("Frequency (each area's median sensor)", loc="left")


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
    waves = np.exp(times_s[:, None] * poles_of(hz, pct))
    waves = np.c_[waves.real, waves.imag]
    degree = 2 + round(times_s[-1] * hz.min())  # follows the governors, but no mode
    drift = np.polynomial.legendre.legvander(2 * times_s / times_s[-1] - 1, degree)
    for number, (area, signal) in enumerate(zip(areas, signals, strict=True)):
        known = np.isfinite(signal)
        weights = np.linalg.lstsq(np.c_[drift, waves][known], signal[known])[0]
        swing, modelled = signal - drift @ weights[: degree + 1], waves @ weights[degree + 1 :]
        name = _name(recording, area)
        axes.plot(shown_s, swing, ".", color=f"C{number}", markersize=3, alpha=0.5, label=name)
        axes.plot(shown_s, modelled, color=f"C{number}", linewidth=1)
    modes = "\n".join(f"{f:.3f} Hz {d:.1f}%" for f, d in zip(hz, pct, strict=True))
    axes.set_title("The published modes (lines) against the samples less their drift", loc="left")
    axes.text(0.99, 0.96, modes, transform=axes.transAxes, ha="right", va="top")
    axes.set_ylabel("mHz")


def _ringdown_start(signals: Floats) -> int:
    """Just after the last sharp jolt, if there is one."""
    jolts = np.nan_to_num(np.abs(np.diff(signals, 2))).max(axis=0)
    jolts = jolts[: (WINDOW_S - SHORTEST_FIT_S) * RATE_HZ]
    sharp = np.flatnonzero(jolts > max(10 * np.median(jolts), 0.3 * jolts.max()))
    return int(sharp[-1]) + RATE_HZ // 2 if len(sharp) else 0


def _draw_trend(axes: Axes, trend: Trend, origin_s: int) -> None:
    lines = sorted(trend.lines, key=lambda line: line.points[0].frequency_hz)
    named = sorted(lines, key=lambda line: -len(line.points))[:MODES_NAMED]
    for number, line in enumerate(lines):
        end_s, hz, pct, low, high = np.array(line.points).T
        notes = [word for word in (line.series, line.kind) if word not in ("window", "natural")]
        axes.errorbar(
            end_s - origin_s,
            pct,
            np.abs([pct - low, high - pct]),
            fmt="o" if line.series == "window" else "s",
            color=f"C{(number + AREAS_DRAWN) % 10}",
            markersize=4,
            elinewidth=0.8,
            label=" ".join([f"{np.median(hz):.2f} Hz", *notes]) if line in named else None,
        )
    if trend.refused:
        ends_s = [window.end - origin_s for window in trend.refused]
        [marks] = axes.plot(ends_s, [0.02] * len(ends_s), "x", transform=axes.get_xaxis_transform())
        marks.set(color="grey", markersize=4, label="no trustworthy estimate")
    levels = GatewaySettings()
    for level_pct, name, colour in (
        (levels.alert_below_pct, "alert", "orange"),
        (levels.emergency_below_pct, "emergency", "red"),
    ):
        axes.axhline(level_pct, color=colour, linestyle=":", label=f"{name} ({level_pct:g}%)")
    axes.set_ylim(bottom=min(axes.get_ylim()[0], 0))
    axes.set_ylabel("damping ratio, %")
    axes.set_title("Damping at each window's end, with its 95% interval", loc="left")


def _extremes(signal: Floats) -> list[float]:
    """Without a fault's spike, which would flatten the swing and may run off the chart."""
    smooth = np.median(sliding_window_view(signal, SPIKE_SAMPLES), axis=1)
    smooth = smooth[np.isfinite(smooth)]
    return [smooth.min(), smooth.max()] if len(smooth) else []


def _name(recording: Recording, area: int) -> str:
    name = recording.area_names[area]
    return f"area {area}" + ("" if name == str(area) else f": {name[:24]}")
