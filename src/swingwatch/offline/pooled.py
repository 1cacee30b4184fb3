"""The analyst's fit of a recording's sensors together: which span, which signals, what it gave."""

import math
import re
import warnings
from contextlib import suppress
from dataclasses import dataclass
from itertools import compress
from typing import Literal

import msgspec
import numpy as np
from msgspec import Struct
from numpy.lib.stride_tricks import sliding_window_view

from swingwatch.arrays import RATE_HZ, WINDOW_S, Floats, bridged
from swingwatch.errors import UserError
from swingwatch.estimator.model import hz_and_pct
from swingwatch.estimator.pooled import LONGEST_S, SHORTEST_S, PooledFit, fit_pooled
from swingwatch.offline.signals import UNITS, Signals
from swingwatch.phasor.power import mend_spikes
from swingwatch.phasor.readers.timeline import moment

MOST_SAMPLES = 50_000_000
LEAST_PRESENT = 0.8  # A sensor is used only if it has this share of the span's samples.
LONGEST_GAP_S = 0.5  # A straight line may bridge a gap of this length.
SCANNED_AREAS, SCANNED_S = 40, 300
CYCLES = 8  # After so many cycles, a mode at 5% has fallen to a tenth.
ERRORS_IN_INTERVAL = 2
POOR_FIT_PCT = 50
SETTLING_S = 0.5  # after the steepest change, for a brake or a fault to clear


class Span(Struct):
    start: float
    end: float


class Share(Struct):
    """One sensor's part in a mode."""

    area: int
    station: str
    amplitude: float  # zero to peak, at the span's start
    phase_deg: float  # from the largest


class PooledMode(Struct, kw_only=True):
    frequency_hz: float
    damping_pct: float | None  # None if it is withheld
    damping_interval_pct: tuple[float, float]
    standard_error_pct: float
    amplitude: float  # of the sensors' upper quartile, as in a record
    kind: Literal["natural"] = "natural"  # a forced swing shows as one with no damping
    witnesses: int
    energy_share: float  # of the reported modes' energy
    shares: list[Share]  # the mode's shape, largest first


class PooledRecord(Struct, kw_only=True):
    series: Literal["pooled"] = "pooled"
    certified: bool = False
    window: Span
    status: Literal["estimate", "no_trustworthy_estimate"]
    reason: str | None
    modes: list[PooledMode]
    withheld: list[PooledMode]  # too faint for more than an interval
    explained_pct: float  # of the signals' energy about their trends, by all of these
    residual: float  # root mean square
    sensors: int
    contributing: list[int]
    silent: list[int]

    def by_frequency(self) -> list[PooledMode]:
        """Those that are withheld too."""
        return sorted(self.modes + self.withheld, key=lambda mode: mode.frequency_hz)


@dataclass(frozen=True)
class Pooled:
    record: PooledRecord
    stations: list[str]
    signals: Floats
    suffix: str  # this and the unit are as in UNITS
    unit: str
    fit: PooledFit

    def as_json(self, content: object = None) -> bytes:
        """Of its record, or of anything that holds it. Each size's key gets the unit."""
        keyed = rb'\1_%b":' % self.suffix.encode()
        return re.sub(
            rb'([,{]"(?:amplitude|residual))":', keyed, msgspec.json.encode(content or self.record)
        )

    def headline(self) -> str:
        start_s, end_s = self.record.window.start, self.record.window.end
        span = f"{start_s:g} s to {end_s:g} s"
        if not moment(start_s).endswith(" s"):
            span = f"{end_s - start_s:.1f} s from {moment(start_s)}"
        count = self.record.sensors
        return f"Pooled fit of {count} sensors, {span}. UNCERTIFIED: it trusts every sensor."

    def lines(self) -> list[str]:
        record, unit, lines = self.record, self.unit, [self.headline()]
        if not (modes := record.by_frequency()):
            return [*lines, "No mode stands out. Choose the span of a swing with --from and --to."]
        lines += ["", f"     Hz  damping, %    {unit:>7}  energy  shape", *map(_line, modes), ""]
        lines.append(
            f"These modes explain {record.explained_pct:.0f}% of the swing about the trend, and"
            f" leave {record.residual:.2g} {unit}."
        )
        poor = "That leaves much unexplained, so the weaker modes may be noise."
        return lines + [poor] * (record.explained_pct < POOR_FIT_PCT)


def damping_words(mode: PooledMode) -> str:
    pct, (low, high) = mode.damping_pct, mode.damping_interval_pct
    return f"{low:5.1f} to {high:<4.1f}" if pct is None else f"{pct:5.1f} ± {high - pct:<5.1f}"


def _line(mode: PooledMode) -> str:
    opposed = [s.station for s in mode.shares if abs(s.phase_deg) > 120]
    shape = (
        f"{mode.shares[0].station} {f'against {opposed[0]}' if opposed else 'and the rest in step'}"
    )
    figures = f"{mode.frequency_hz:7.3f}  {damping_words(mode)} {mode.amplitude:7.1f}"
    return f"{figures}  {mode.energy_share:6.0%}  {shape}"


def pool(chosen: Signals, start_s: float | None, end_s: float | None) -> Pooled:
    """By default, the span begins after the steepest change, and lasts a window or CYCLES."""
    if start_s is None:
        start_s = after_steepest_change(chosen, -math.inf, end_s or math.inf)
    start_s = max(start_s, chosen.recording.start_s)
    if end_s is not None:
        return _fit_span(chosen, start_s, end_s)
    found = _fit_span(chosen, start_s, start_s + WINDOW_S)
    strongest = max(found.record.by_frequency(), key=lambda mode: mode.energy_share, default=None)
    length_s = CYCLES // strongest.frequency_hz if strongest else 2 * WINDOW_S
    if length_s > WINDOW_S:
        with suppress(UserError):  # the samples may end before that
            longer = _fit_span(chosen, start_s, start_s + length_s)
            if longer.record.explained_pct > found.record.explained_pct / 2:
                return longer  # no other disturbance has spoilt it
    return found


def _fit_span(chosen: Signals, start_s: float, end_s: float) -> Pooled:
    recording = chosen.recording
    end_s = min(end_s, next((end for _, end in recording.spans if end > start_s), start_s))
    if end_s - start_s < SHORTEST_S:
        raise UserError(
            f"--pooled needs {SHORTEST_S} s of samples between --from and --to; the recording runs"
            f" from {moment(recording.start_s)} to {moment(recording.end_s)}"
        )
    most_s = min(MOST_SAMPLES // (RATE_HZ * recording.sensor_count), LONGEST_S)
    if end_s - start_s > most_s:
        raise UserError(f"--pooled fits up to {most_s:,} s of these sensors; shorten the span")
    sensors, rows = [], []
    for area, names in chosen.names.items():
        for station, row in zip(names.values(), chosen.read(area, start_s, end_s), strict=True):
            if (signal := _bridged(row)) is not None:
                sensors.append((area, station))
                rows.append(signal)
    if not rows:
        raise UserError(
            f"no sensor has samples throughout {moment(start_s)} to {moment(end_s)}; choose"
            " another span with --from and --to, or another --quantity"
        )
    signals = np.array(rows)
    mend_spikes(deviations := (signals - signals[:, -1:]).astype(np.float32))
    signals = signals[:, -1:] + deviations
    fit = fit_pooled(signals)
    swings, residuals = signals - fit.trend, signals - fit.trend - fit.modelled
    used = {area for area, _ in sensors}
    modes = _modes(fit, sensors)
    record = PooledRecord(
        window=Span(round(float(start_s), 3), round(float(end_s), 3)),
        status="estimate" if fit.has_figure.any() else "no_trustworthy_estimate",
        reason=None if fit.has_figure.any() else "too_uncertain",
        modes=list(compress(modes, fit.has_figure)),
        withheld=list(compress(modes, ~fit.has_figure)),
        explained_pct=round(100 * max(1 - float(residuals.var() / (swings.var() + 1e-18)), 0), 1),
        residual=round(float(residuals.std()), 4),
        sensors=len(sensors),
        contributing=sorted(used),
        silent=sorted(chosen.names.keys() - used),
    )
    return Pooled(
        record, [station for _, station in sensors], signals, *UNITS[chosen.quantity], fit
    )


def _bridged(samples: Floats) -> Floats | None:
    known = np.flatnonzero(np.isfinite(samples))
    gaps = np.diff(known, prepend=-1, append=len(samples))
    if len(known) < LEAST_PRESENT * len(samples) or gaps.max() > LONGEST_GAP_S * RATE_HZ:
        return None
    return bridged(samples, np.isfinite(samples))


def after_steepest_change(chosen: Signals, from_s: float, until_s: float) -> float:
    recording, roster = chosen.recording, list(chosen.names)
    areas, lag = roster[:: math.ceil(len(roster) / SCANNED_AREAS)], RATE_HZ // 2
    steepest = 0.0, max(from_s, recording.start_s)
    for first_s, last_s in recording.spans:
        last_s = min(last_s, until_s) - 2 * SHORTEST_S
        for at_s in np.arange(max(first_s, from_s), last_s - 2, SCANNED_S).tolist():
            end_s = min(at_s + SCANNED_S + 2, last_s)
            samples = np.concatenate([chosen.read(area, at_s, end_s)[:3] for area in areas])
            # numpy warns of sensors with no samples.
            with warnings.catch_warnings(action="ignore"):
                smooth = np.median(sliding_window_view(samples, 7, axis=1), axis=2)
                sizes = np.nan_to_num(np.nanmean(np.abs(smooth[:, lag:] - smooth[:, :-lag]), 0))
            steepest = max(steepest, (sizes.max(), at_s + (int(sizes.argmax()) + lag) / RATE_HZ))
    return math.ceil(10 * (steepest[1] + SETTLING_S)) / 10 if steepest[0] else steepest[1]


def _modes(fit: PooledFit, sensors: list[tuple[int, str]]) -> list[PooledMode]:
    modes = []
    rows = np.c_[*hz_and_pct(fit.poles), fit.errors_pct, fit.energy_shares, fit.has_figure].tolist()
    for (hz, pct, error_pct, energy, has_figure), shape in zip(rows, fit.shapes, strict=True):
        sizes = np.abs(shape)
        phases_deg = np.degrees(np.angle(shape * shape[sizes.argmax()].conj()))
        figures = zip(sensors, sizes.round(3).tolist(), phases_deg.round(1).tolist(), strict=True)
        shares = [Share(area, station, size, deg) for (area, station), size, deg in figures]
        margin_pct = ERRORS_IN_INTERVAL * error_pct
        mode = PooledMode(
            frequency_hz=round(hz, 4),
            damping_pct=round(pct, 2) if has_figure else None,
            damping_interval_pct=(round(pct - margin_pct, 2), round(pct + margin_pct, 2)),
            standard_error_pct=round(error_pct, 3),
            amplitude=round(float(np.quantile(sizes, 0.75)), 3),
            witnesses=len({area for area, _ in sensors}),
            energy_share=round(energy, 3),
            shares=[shares[at] for at in np.argsort(-sizes)],
        )
        modes.append(mode)
    return modes
