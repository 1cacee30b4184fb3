"""A report's figures, as SVG. Each is None if there is nothing to draw it from."""

import io

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from swingwatch.arrays import RATE_HZ, WINDOW_S, Floats
from swingwatch.estimator.model import SWING_BAND_HZ
from swingwatch.events import charts
from swingwatch.events.words import area_names, moment
from swingwatch.gateway import signals
from swingwatch.gateway.report.material import Material
from swingwatch.gateway.waveforms import Waveforms

WIDTH_IN = 8.2
LINES_DRAWN = 3
SLOWLY_CHANGING = ("growing", "sustained", "forced")
LEAST_SHARE = 0.1  # of the peak: below it, an envelope is mostly noise
AREAS_NAMED = 16
LONGEST_NAME = 32
FITTED_UNIT = "as a share, by the areas' own fits"
SAMPLED_UNIT = "mHz, from raw samples in the 20 s of the peak"


def waveform_figure(material: Material) -> bytes | None:
    if not (areas := _usable(material.waveforms)):
        return None
    lines = _lines(material)[:LINES_DRAWN]
    figure = Figure((WIDTH_IN, 3.9 if lines else 2.3))
    panels = figure.subplots(2 if lines else 1, sharex=True, squeeze=False)[:, 0]
    times_s = _times_s(material, areas[0].frequency_hz)
    for each in areas:
        panels[0].plot(times_s, each.frequency_hz, label=_name(material, each.area))
    panels[0].set_ylabel("Frequency, Hz")
    charts.make_room_for(panels[0], [x for e in areas for x in charts.extremes_of(e.frequency_hz)])
    for name, mw in lines:
        panels[1].plot(times_s, mw - np.nanmedian(mw), label=name)
        panels[1].set_ylabel("MW, from the line's median")
    for axes in panels:
        _legend(axes)
    _time_axis(panels[-1], material)
    return _svg(figure)


def spectrum_figure(material: Material) -> bytes | None:
    if not (areas := _usable(material.waveforms)):
        return None
    figure = Figure((WIDTH_IN, 2.4))
    left, right = figure.subplots(1, 2)
    during = _during(material)
    for each in areas:
        if signals.has_samples(each.frequency_hz[during]):
            hz, amplitude = signals.spectrum(1000 * each.frequency_hz[during])
            shown = (hz >= SWING_BAND_HZ[0]) & (hz <= SWING_BAND_HZ[1])
            left.semilogx(hz[shown], amplitude[shown])
    left.set_xticks(ticks := [0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5], [f"{hz:g}" for hz in ticks])
    left.set(xlabel="Hz", ylabel="mHz, over the event", xlim=SWING_BAND_HZ)
    times_s = _times_s(material, areas[0].frequency_hz)
    power, *_, image = right.specgram(
        1000 * signals.centred(areas[0].frequency_hz),
        NFFT=(length := min(16 * RATE_HZ, len(times_s) // 2)),
        noverlap=length * 7 // 8,
        pad_to=4 * length,
        Fs=RATE_HZ,
        detrend="linear",
        xextent=(times_s[length // 2], times_s[-length // 2]),
    )
    image.set_clim((top_db := 10 * np.log10(power.max() + 1e-30)) - 50, top_db)
    top_hz = np.clip(2.5 * material.event.frequency_hz, 1.0, SWING_BAND_HZ[1])
    right.set(ylim=(0, top_hz), ylabel=f"Hz, in {_name(material, areas[0].area)}")
    right.set_xlabel("Seconds from the event's start")
    right.grid(False)
    return _svg(figure)


def damping_figure(material: Material) -> bytes | None:
    figure = Figure((WIDTH_IN, 2.3))
    axes, start = figure.subplots(), material.event.start
    if natural := {end - start: m for end, m in material.modes.items() if m.kind == "natural"}:
        charts.draw_damping(axes, natural, marker="o", label="Certified, with 95% interval")
    if ranges := [(end - start, *backed) for end, backed in material.ranges_pct.items()]:
        axes.vlines(
            *np.transpose(ranges), color="C4", linewidth=3, alpha=0.4, label="Withheld: range"
        )
    # A ringdown's envelope holds its onset and the other modes, so it would mislead.
    if material.event.kind in SLOWLY_CHANGING and (clearest := _clearest(material)):
        name, values = clearest
        amplitude = signals.envelope(values, material.event.frequency_hz)
        apparent = signals.apparent_damping_pct(amplitude, material.event.frequency_hz)
        apparent[~(amplitude > LEAST_SHARE * np.nan_to_num(amplitude).max())] = np.nan
        label = f"Not certified: from the envelope of {name}"
        during = _during(material)
        axes.plot(_times_s(material, values)[during], apparent[during], color="0.35", label=label)
    if not axes.has_data():
        return None
    _legend(axes, columns=2)
    charts.draw_thresholds(axes, material.settings)
    _time_axis(axes, material)
    return _svg(figure)


def shape_figure(material: Material) -> bytes | None:
    phasors, unit = material.shape, FITTED_UNIT if material.is_shape_fitted else SAMPLED_UNIT
    ranked = sorted(phasors, key=lambda area: -abs(phasors[area]))
    if len(ranked) < 2 or not phasors[ranked[0]]:
        return None
    turned = np.array([phasors[area] for area in ranked])
    turned *= np.exp(-1j * np.angle(turned[0]))
    figure = Figure((WIDTH_IN, 2.7))
    sides = charts.draw_compass(figure.add_subplot(1, 3, 1, polar=True), turned)
    # The largest of each side, or a mode with one loud end would seem to have no other.
    turns = sorted((rank, at) for side in sides for rank, at in enumerate(side))
    named = sorted((at for _, at in turns[:AREAS_NAMED]), key=lambda at: turned[at].real)
    colours = np.where(turned.real >= 0, *charts.WITH_AND_AGAINST)
    bars = figure.add_subplot(1, 3, (2, 3))
    bars.barh(range(len(named)), turned.real[named], color=colours[named])
    bars.set_yticks(range(len(named)), [_name(material, ranked[at]) for at in named])
    bars.set_xlabel(f"With or against the largest,\n{unit}")
    return _svg(figure)


def _usable(waveforms: list[Waveforms]) -> list[Waveforms]:
    return [each for each in waveforms if signals.has_samples(each.frequency_hz)]


def _lines(material: Material) -> list[tuple[str, Floats]]:
    """The lines that swing most come first."""
    hz = material.event.frequency_hz
    lines = [
        (name[:LONGEST_NAME], mw)
        for each in material.waveforms
        for name, mw in each.lines_mw.kept.items()
        if signals.has_samples(mw)
    ]
    return sorted(lines, key=lambda line: -np.nan_to_num(signals.envelope(line[1], hz)).max())


def _clearest(material: Material) -> tuple[str, Floats] | None:
    areas = [(_name(material, e.area), e.frequency_hz) for e in _usable(material.waveforms)]
    return next(iter(_lines(material) + areas), None) if material.event.frequency_hz else None


def _name(material: Material, area: int) -> str:
    return area_names([area], material.names)[:LONGEST_NAME]


def _during(material: Material) -> slice:
    """The samples of the event's windows, without the end of the last, which may hold the next."""
    event = material.event
    to_s = material.to_s if event.end is None else max(event.peak_at, event.end - WINDOW_S // 4)
    first, end = (max(0, s - material.from_s) * RATE_HZ for s in (event.start - WINDOW_S, to_s))
    return slice(first, end)


def _times_s(material: Material, values: Floats) -> Floats:
    return material.from_s - material.event.start + np.arange(len(values)) / RATE_HZ


def _time_axis(axes: Axes, material: Material) -> None:
    start = material.event.start
    axes.set_xlim(material.from_s - start, material.to_s - start)
    axes.set_xlabel(f"Seconds from {moment(start)}")


def _legend(axes: Axes, columns: int = 3) -> None:
    axes.legend(loc="lower left", bbox_to_anchor=(0, 1), ncols=columns, borderaxespad=0)


def _svg(figure: Figure) -> bytes:
    figure.savefig(content := io.BytesIO(), format="svg", metadata={"Date": None, "Creator": None})
    return content.getvalue()
