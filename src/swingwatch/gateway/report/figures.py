"""A report's figures, as SVG. Each is None if there is nothing to draw it from."""

import io
from collections.abc import Iterable

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from swingwatch.arrays import RATE_HZ, WINDOW_S, Floats
from swingwatch.estimator.model import SWING_BAND_HZ
from swingwatch.events import charts
from swingwatch.events.size import Size
from swingwatch.events.words import area_names, moment
from swingwatch.gateway import signals
from swingwatch.gateway.report.material import Material
from swingwatch.gateway.waveforms import TOPS_HZ, rate_for

WIDTH_IN = 8.2
LINES_DRAWN = 3
FAST_SHOWN_S = 2
TICKS_HZ = 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 20, 50, 100
SLOWLY_CHANGING = ("growing", "sustained", "forced")
LEAST_SHARE = 0.1  # of the peak: below it, an envelope is mostly noise
AREAS_NAMED = 16
LONGEST_NAME = 32
FITTED_UNIT = "as a share, by the areas' own fits"
SAMPLED_UNIT = "mHz, from raw samples in the 20 s of the peak"


def waveform_figure(material: Material) -> bytes | None:
    if not (areas := _areas(material)):
        return None
    lines, is_voltage = _lines(material)[:LINES_DRAWN], _is_in_voltage(material)
    figure = Figure((WIDTH_IN, 3.9 if lines else 2.3))
    panels = figure.subplots(2 if lines else 1, sharex=True, squeeze=False)[:, 0]
    times_s = _times_s(material, areas[0][1])
    for name, values in areas:
        panels[0].plot(times_s, values, label=name)
    panels[0].set_ylabel("Voltage, kV" if is_voltage else "Frequency, Hz")
    charts.make_room_for(panels[0], [x for _, values in areas for x in charts.extremes_of(values)])
    for name, power in lines:
        panels[1].plot(times_s, power - np.nanmedian(power), label=name)
        panels[1].set_ylabel(f"{'Mvar' if is_voltage else 'MW'}, from the line's median")
    for axes in panels:
        _legend(axes)
    _time_axis(panels[-1], material)
    if _rate(material) > RATE_HZ:  # so that its cycles show. The spectrogram has its whole course
        peak_s = material.event.peak_at - material.event.start
        panels[-1].set_xlim(peak_s - FAST_SHOWN_S, peak_s)
    return as_svg(figure)


def spectrum_figure(material: Material) -> bytes | None:
    if not (areas := _areas(material)):
        return None
    figure = Figure((WIDTH_IN, 2.4))
    left, right = figure.subplots(1, 2)
    during, rate = _during(material), _rate(material)
    low_hz, high_hz = SWING_BAND_HZ[0] if rate == RATE_HZ else 1, TOPS_HZ[rate]
    for _, values in areas:
        if signals.has_samples(values[during]):
            hz, amplitude = signals.spectrum(1000 * values[during], rate)
            shown = (hz >= low_hz) & (hz <= high_hz)
            left.semilogx(hz[shown], amplitude[shown])
    ticks = [hz for hz in TICKS_HZ if low_hz <= hz <= high_hz]
    left.set_xticks(ticks, [f"{hz:g}" for hz in ticks])
    unit = "V" if _is_in_voltage(material) else "mHz"
    left.set(xlabel="Hz", ylabel=f"{unit}, over the event", xlim=(low_hz, high_hz))
    name, values = areas[0]
    times_s = _times_s(material, values)
    power, *_, image = right.specgram(
        1000 * signals.centred(values),
        NFFT=(length := min(16 * RATE_HZ, len(times_s) // 2)),
        noverlap=length * 7 // 8,
        pad_to=4 * length,
        Fs=rate,
        detrend="linear",
        xextent=(times_s[length // 2], times_s[-length // 2]),
    )
    image.set_clim((top_db := 10 * np.log10(power.max() + 1e-30)) - 50, top_db)
    top_hz = np.clip(2.5 * material.event.frequency_hz, 1.0, high_hz)
    right.set(ylim=(0, top_hz), ylabel=f"Hz, in {name}")
    right.set_xlabel("Seconds from the event's start")
    right.grid(False)
    return as_svg(figure)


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
    is_slow = material.event.kind in SLOWLY_CHANGING and _rate(material) == RATE_HZ
    if is_slow and (clearest := _clearest(material)):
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
    return as_svg(figure)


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
    return as_svg(figure)


def _rate(material: Material) -> int:
    return rate_for(material.event.frequency_hz)


def _is_in_voltage(material: Material) -> bool:
    return Size.of(material.event, "peak").is_in_voltage


def _areas(material: Material) -> list[tuple[str, Floats]]:
    """A fast swing, or one in voltage, may be in one station alone, so that stands for its area."""
    is_voltage, drawn = _is_in_voltage(material), []
    for each in material.waveforms:
        own = {_name(material, each.area): each.frequency_hz}
        if is_voltage or each.rate > RATE_HZ:
            own = (each.stations_kv if is_voltage else each.stations_hz).kept
        drawn += _swinging_most(own.items(), material)[:1]
    return drawn


def _lines(material: Material) -> list[tuple[str, Floats]]:
    is_voltage = _is_in_voltage(material)
    lines = ((each.lines_mvar if is_voltage else each.lines_mw) for each in material.waveforms)
    return _swinging_most((line for each in lines for line in each.kept.items()), material)


def _swinging_most(
    traces: Iterable[tuple[str, Floats]], material: Material
) -> list[tuple[str, Floats]]:
    hz = material.event.frequency_hz * RATE_HZ / _rate(material)  # as if at the usual rate
    usable = [(name[:LONGEST_NAME], own) for name, own in traces if signals.has_samples(own)]
    return sorted(usable, key=lambda each: -np.nan_to_num(signals.envelope(each[1], hz)).max())


def _clearest(material: Material) -> tuple[str, Floats] | None:
    traces = ([] if _is_in_voltage(material) else _lines(material)) + _areas(material)
    return next(iter(traces), None) if material.event.frequency_hz else None


def _name(material: Material, area: int) -> str:
    return area_names([area], material.names)[:LONGEST_NAME]


def _during(material: Material) -> slice:
    """The samples of the event's windows, without the end of the last, which may hold the next."""
    event = material.event
    to_s = material.to_s if event.end is None else max(event.peak_at, event.end - WINDOW_S // 4)
    first, end = (
        max(0, s - material.from_s) * _rate(material) for s in (event.start - WINDOW_S, to_s)
    )
    return slice(first, end)


def _times_s(material: Material, values: Floats) -> Floats:
    return material.from_s - material.event.start + np.arange(len(values)) / _rate(material)


def _time_axis(axes: Axes, material: Material) -> None:
    start = material.event.start
    axes.set_xlim(material.from_s - start, material.to_s - start)
    axes.set_xlabel(f"Seconds from {moment(start)}")


def _legend(axes: Axes, columns: int = 3) -> None:
    axes.legend(loc="lower left", bbox_to_anchor=(0, 1), ncols=columns, borderaxespad=0)


def as_svg(figure: Figure) -> bytes:
    figure.savefig(content := io.BytesIO(), format="svg", metadata={"Date": None, "Creator": None})
    return content.getvalue()
