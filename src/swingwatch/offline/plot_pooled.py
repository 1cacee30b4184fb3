"""A picture of a pooled fit: the signals against it, and each mode's shape."""

import warnings
from pathlib import Path

import numpy as np
from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from swingwatch.arrays import RATE_HZ
from swingwatch.offline.plot import LEGEND, STYLE
from swingwatch.offline.pooled import Pooled, PooledMode
from swingwatch.phasor.readers.timeline import moment

SIGNALS_DRAWN, SHAPES_DRAWN, ARROWS_DRAWN, ARROWS_NAMED = 4, 4, 200, 2


def draw_pooled(pooled: Pooled, path: Path) -> None:
    record, fit = pooled.record, pooled.fit
    times_s = np.arange(pooled.signals_mhz.shape[1]) / RATE_HZ
    strongest = sorted(record.modes, key=lambda mode: -mode.energy_share)[:SHAPES_DRAWN]
    with rc_context(STYLE), warnings.catch_warnings(action="ignore"):  # of letters the font lacks
        figure = Figure(figsize=(12, 9 if strongest else 6), layout="constrained")
        figure.suptitle(f"Pooled fit of {record.sensors} sensors (uncertified)")
        heights = [2, 1] if strongest else [1]
        top, *bottom = figure.subfigures(len(heights), squeeze=False, height_ratios=heights).flat
        raw, swings = top.subplots(2, sharex=True)
        for number, row in enumerate(_telling_signals(pooled)):
            signal, name = pooled.signals_mhz[row], pooled.stations[row][:24]
            raw.plot(times_s, signal, color=f"C{number}", linewidth=0.8, label=name)
            swings.plot(times_s, signal - fit.trend[row], ".", color=f"C{number}", ms=2, alpha=0.4)
            swings.plot(times_s, fit.modelled[row], color=f"C{number}", linewidth=1.2)
        raw.set_ylabel("mHz from nominal")
        raw.legend(**LEGEND)
        title = (
            f"The modes (lines) explain {record.explained_pct:.0f}% of the swing about the trend"
        )
        swings.set_title(title, loc="left")
        swings.set(ylabel="mHz", xlabel=f"seconds from {moment(record.window.start)}")
        for place, mode in enumerate(sorted(strongest, key=lambda mode: mode.frequency_hz), 1):
            _draw_shape(bottom[0].add_subplot(1, len(strongest), place, polar=True), mode)
        figure.savefig(path, dpi=110)


def _telling_signals(pooled: Pooled) -> list[int]:
    """The one that swings most, then each time the one least like those already chosen."""
    swings = pooled.fit.modelled if pooled.record.modes else pooled.signals_mhz - pooled.fit.trend
    chosen = [int(swings.std(axis=1).argmax())]
    while len(chosen) < min(SIGNALS_DRAWN, len(swings)):
        distances = np.min([(swings - swings[other]).std(axis=1) for other in chosen], axis=0)
        distances[chosen] = -1
        chosen.append(int(distances.argmax()))
    return chosen


def _draw_shape(axes: Axes, mode: PooledMode) -> None:
    shares = mode.shares[:: len(mode.shares) // ARROWS_DRAWN + 1]
    for is_opposed, colour in ((False, "C0"), (True, "C3")):
        side = [share for share in shares if (abs(share.phase_deg) > 90) == is_opposed]
        for rank, share in enumerate(side):
            tip = np.radians(share.phase_deg), share.amplitude_mhz
            axes.plot([tip[0]] * 2, [0, tip[1]], color=colour, linewidth=1, alpha=0.6)
            if rank < ARROWS_NAMED:
                offset = 0, 4 - 12 * rank
                axes.annotate(share.station[:16], tip, offset, textcoords="offset points",
                              fontsize=7, ha="center")  # fmt: skip
    low, high = mode.damping_interval_pct
    title = f"{mode.frequency_hz:.3f} Hz {mode.damping_pct:.1f}% ({low:.1f} to {high:.1f})"
    axes.set_title(f"{title}\nup to {shares[0].amplitude_mhz:.1f} mHz", fontsize=10)
    axes.set(xticklabels=[], yticklabels=[])
