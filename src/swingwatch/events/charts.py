"""The kinds of chart that an event's report and `analyze` both draw, in one style."""

import warnings
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np
from matplotlib import rc_context
from matplotlib.axes import Axes

from swingwatch.arrays import Complexes, Floats
from swingwatch.config import GatewaySettings
from swingwatch.record import Mode

STYLE: dict[Any, Any] = {
    "text.parse_math": False,
    "svg.fonttype": "none",
    "font.sans-serif": ["DejaVu Sans", "Arial", "Helvetica"],
    "figure.constrained_layout.use": True,
    "axes.grid": True,
    "grid.alpha": 0.25,
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.formatter.useoffset": False,
    "axes.titlelocation": "left",
    "legend.frameon": False,
    "lines.linewidth": 0.8,
    "lines.markersize": 3.5,
}
SPIKE_PCT = 0.3  # of the samples, at each extreme
WITH_AND_AGAINST = "C0", "C1"


@contextmanager
def styled(font_pt: float) -> Iterator[None]:
    """It also keeps quiet about letters that the font lacks."""
    with rc_context(STYLE | {"font.size": font_pt}), warnings.catch_warnings(action="ignore"):
        yield


def extremes_of(signal: Floats) -> list[float]:
    """It leaves out a fault's spike, which would flatten the swing on the chart."""
    known = signal[np.isfinite(signal)]
    return list(np.percentile(known, (SPIKE_PCT, 100 - SPIKE_PCT))) if len(known) else []


def make_room_for(axes: Axes, extremes: Sequence[float]) -> None:
    if extremes:
        margin = 0.25 * np.ptp(extremes) + 1e-4
        axes.set_ylim(min(extremes) - margin, max(extremes) + margin)


def draw_damping(axes: Axes, by_time_s: Mapping[int, Mode], **look: Any) -> None:
    figures = [(mode.damping_pct, *mode.damping_interval_pct) for mode in by_time_s.values()]
    pct, low, high = np.transpose(figures)
    axes.errorbar(list(by_time_s), pct, np.abs([pct - low, high - pct]), linestyle="", **look)


def draw_thresholds(axes: Axes, settings: GatewaySettings) -> None:
    for level, colour in (("alert", "orange"), ("emergency", "red")):
        below_pct = getattr(settings, f"{level}_below_pct")
        axes.axhline(below_pct, color=colour, linestyle="--", label=f"{level} ({below_pct:g}%)")
    axes.axhline(0, color="black")
    axes.set_ylabel("Damping, %")


def draw_compass(axes: Axes, phasors: Complexes) -> list[list[int]]:
    """Returns the places of those that swing with the first, and of those against it."""
    sides = [np.flatnonzero(phasors.real >= 0), np.flatnonzero(phasors.real < 0)]
    for side, colour in zip(sides, WITH_AND_AGAINST, strict=True):
        angles, sizes = np.angle(phasors[side]), np.abs(phasors[side])
        axes.vlines(angles, 0, sizes, color=colour, alpha=0.4)
        axes.scatter(angles, sizes, s=14, color=colour, alpha=0.7, clip_on=False)
    axes.set(yticklabels=[], ylim=(0, None))
    return [side.tolist() for side in sides]
