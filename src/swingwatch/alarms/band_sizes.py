"""An area measures the terminals that have limits of their own, band by band.

A band's size is the amplitude, zero to peak, of a sine that has the band's energy. The spectrum is
cut at its troughs, and each part counts whole in the band where its centre lies. So a tone that is
near an edge reads true. One that is on the edge counts whole in both bands, or noise would move it
from one to the other, and it would last in neither.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple
from zlib import crc32

import numpy as np
from scipy.ndimage import median_filter

from swingwatch.arrays import (
    LEAD_S,
    LIVE_SHARE,
    STEP_S,
    WINDOW_S,
    Flags,
    Floats,
    Readings,
    bridged,
    hann,
)
from swingwatch.config.desk import MOST_LIMITS, Limit
from swingwatch.phasor.names import folded
from swingwatch.phasor.power import believable_power, mend_spikes
from swingwatch.phasor.terminal_names import TerminalIndex
from swingwatch.signals.pace import filled_share, is_held, value_rates

CYCLES = 6  # of a band's lowest frequency, in the span that is measured
SPANS_S = 4, LEAD_S + WINDOW_S
LEAST_KNOWN = 0.8  # of the span's samples
PADDING = 4
EDGE_CYCLES = 0.1  # in the span. Noise moves a tone's frequency by less than this
INSIDE = 1e-6  # so that the wire's rounding leaves a tone in its band
NEAR_HALF = 0.45  # of a beat. A faster swing may itself be what keeps that beat
LEAST_PULSES, PULSE_FRAMES, ON_THE_BEAT = 6, 1.5, 0.75  # the last is a share of their gaps
RESTS_WITHIN = 1e-4  # of its value, which allows for the rounding of phasors
TONES = 4  # the largest of a band, which are told apart so that one can be shelved
LARGEST = 1e6
FIELDS = {"MW": "mw", "Mvar": "mvar", "%": "voltage_kv"}  # of `Readings`, by unit
REVISED_WITHIN_S = 90  # a window that is older than this follows a correction of the clock
ROW = np.dtype(
    [
        ("key", "<u4"),
        ("end", "<u8"),
        ("size", "<f4"),
        ("up_to_hz", "<f4"),
        ("tones", "<f4", (TONES, 2)),  # Hz and size
    ]
)
MOST_BYTES = MOST_LIMITS * ROW.itemsize


class BandSize(NamedTuple):
    end: int  # of the span
    size: float
    up_to_hz: float  # half of the terminal's values a second
    tones: list[tuple[float, float]]  # the frequency and size of each, the largest first

    def without(self, bands: Sequence[tuple[float, float]]) -> "BandSize":
        kept = [own for own in self.tones if not any(low <= own[0] < high for low, high in bands)]
        gone = sum(own[1] ** 2 for own in self.tones if own not in kept)
        return self._replace(size=math.sqrt(max(0.0, self.size**2 - gone)), tones=kept)


def name_of(limit: Limit) -> str:
    """Of what is measured. It stays the same when the limit's levels change."""
    return f"{limit.area}/{folded(limit.terminal)}/{limit.band}/{limit.unit}"


def key_of(limit: Limit) -> int:
    return crc32(name_of(limit).encode())


def span_s(limit: Limit) -> int:
    return min(max(STEP_S * math.ceil(CYCLES / limit.from_hz / STEP_S), SPANS_S[0]), SPANS_S[1])


def measure(
    limit: Limit, end: int, values: Floats, rate: int, stated_rate: float = math.inf
) -> BandSize | None:
    """Of the newest values. None if they cannot tell.

    A source that has fewer values than rows mirrors each swing above half of its own rate.
    """
    known, count = np.isfinite(values), span_s(limit) * rate
    if known[-count:].mean() < LEAST_KNOWN or limit.from_hz >= min(rate, stated_rate) / 2:
        return None
    values = bridged(values, known)
    beat_hz = float(value_rates(values[None, known.argmax() :], rate)[0])
    is_guessed = beat_hz < 0.9 * min(rate, stated_rate) and not _steps(values, rate / beat_hz)
    own_rate = beat_hz if is_guessed else min(rate, stated_rate)
    are_held = own_rate < rate and is_held(values, own_rate, rate)
    taper = hann(len(values := values[-count:]))
    if limit.unit == "%":
        if values.min() <= LIVE_SHARE * values.max():  # it is dead, or has been switched
            return None
        values = 100 * values / values.mean()
    times = np.linspace(-1, 1, len(values))
    values = values - np.average(values, weights=taper)
    values -= times * (values * times @ taper) / (times**2 @ taper)
    count = PADDING * len(values)
    power = 4 * abs(np.fft.rfft(values * taper, count)) ** 2 / (count * (taper @ taper))
    troughs = np.flatnonzero(np.r_[True, (power[1:-1] < power[:-2]) & (power[1:-1] <= power[2:])])
    squares = np.add.reduceat(power, troughs)
    hz = np.add.reduceat(power * np.fft.rfftfreq(count, 1 / rate), troughs) / (squares + 1e-300)
    within = hz.clip(limit.from_hz * (1 + INSIDE), limit.to_hz * (1 - INSIDE))
    inside = abs(hz - within) <= EDGE_CYCLES * rate / len(values)
    if own_rate < rate:
        is_image = hz > own_rate / 2 + EDGE_CYCLES * rate / len(values)
        if is_guessed:  # a load that switches to a beat looks alike, but mirrors no larger swing
            folded_hz = abs((hz + own_rate / 2) % own_rate - own_rate / 2)
            is_image &= squares < squares[abs(hz - folded_hz[:, None]).argmin(1)]
        inside &= ~is_image
        if limit.from_hz >= own_rate / 2 and squares[inside].sum() <= squares[is_image].sum():
            return None
        for at in np.flatnonzero(inside & (hz < (NEAR_HALF if is_guessed else 0.5) * own_rate)):
            squares[at] /= filled_share(are_held, hz[at], own_rate, rate) ** 2
    hz, squares = within[inside], squares[inside]
    tones = [(float(hz[at]), math.sqrt(squares[at])) for at in np.argsort(-squares)[:TONES]]
    return BandSize(end, math.sqrt(squares.sum()), own_rate / 2, tones)


def _steps(values: Floats, rows_a_beat: float) -> bool:
    """True if the beat is a load's own steps, so that every row is a measurement.

    A slow source either jumps and rests, or moves along lines. A load jumps and goes on moving.
    """
    changes = np.diff(values)
    if np.quantile(abs(changes), 1 / 3) <= RESTS_WITHIN * abs(values).mean():
        return False
    jumps = changes - median_filter(changes, int(rows_a_beat) | 1)
    return bool(jumps @ jumps > changes @ changes / 2)


class BandMeter:
    """It takes the samples as a window closes, and measures them when there is time."""

    def __init__(self, limits: Iterable[Limit]) -> None:
        self.sizes = b""  # of the last window that it has measured
        self._limits, self._end, self._has_readings = list(limits), 0, False
        self._taken: list[tuple[Limit, Floats, int, float]] | None = None
        self._terminals: list[str] = []
        self._copies: Mapping[str, Iterable[str]] = {}
        self._rows: list[list[int]] = []  # among those terminals, of each limit

    def take(self, end: int, readings: Sequence[Readings]) -> None:
        """`readings` reach up to that time. A window that is looked at again is left out."""
        if not self._limits or 0 <= self._end - end <= REVISED_WITHIN_S:
            return
        self._end, self._taken, self._has_readings = end, [], bool(readings)
        places = [(own, row) for own in readings for row in range(len(own.terminals))]
        terminals = [name for own in readings for name in own.terminals]
        copies = readings[0].copies if readings else {}
        if (terminals, copies) != (self._terminals, self._copies):
            index, self._terminals, self._copies = (
                TerminalIndex(terminals, copies),
                terminals,
                copies,
            )
            self._rows = [index.rows(limit.terminal) for limit in self._limits]
        for limit, rows in zip(self._limits, self._rows, strict=False):
            for own, row in (places[at] for at in rows):
                if (sent := _sent(limit, own, row)) is not None:
                    name = own.owners[row] if limit.unit == "%" else own.terminals[row]
                    stated_rate = own.rate_of(FIELDS[limit.unit], name)
                    self._taken.append((limit, sent.copy(), own.rate, stated_rate))

    def problems(self) -> list[str]:
        met = {
            limit.terminal for limit, rows in zip(self._limits, self._rows, strict=False) if rows
        }
        unmet = (each.terminal for each in self._limits if each.terminal not in met)
        name, sent = next(unmet, None) if self._has_readings else None, self._terminals
        return [f"`limits` names {name!r}, but the streams' terminals are {sent}"] if name else []

    def tend(self) -> None:
        if self._taken is None:
            return
        found: dict[int, BandSize] = {}
        for limit, sent, rate, stated_rate in self._taken:  # of two with one name, the larger
            own = measure(limit, self._end, _believable(limit, sent, rate), rate, stated_rate)
            other = found.get(key := key_of(limit))
            if own and (other is None or own.size > other.size):
                found[key] = own
        self.sizes, self._taken = encode(found), None


def _sent(limit: Limit, own: Readings, row: int) -> Floats | None:
    """[quantity, sample]: the terminal's voltage, or else what `power_of` gave for it."""
    if limit.unit == "%" and own.voltage_kv is not None and own.owners[row] in own.stations:
        return own.voltage_kv[None, own.stations.index(own.owners[row])]
    if own.power is None:
        return None
    return own.power[2:3, row] if limit.unit == "%" else own.power[:, row]


def _believable(limit: Limit, sent: Floats, rate: int) -> Floats:
    """Mended as the detector's signals are, but at the stream's own rate."""
    given = sent[row := int(limit.unit == "Mvar")].astype(np.float32)
    if limit.unit == "%":
        mend_spikes(kv := np.where(sent > 0, sent, np.nan).astype(np.float32)[None])
        mended = kv[0, 0]
    else:
        mended = believable_power(sent[:, None], rate)[row, 0]
    is_spike = np.isfinite(mended) & (mended != given)
    return np.asarray(np.where(is_spike & _are_pulses(is_spike), given, mended), float)


def _are_pulses(is_spike: Flags) -> bool:
    """A load's short pulses last for over one frame and keep a beat. Faulty values do not."""
    starts = np.flatnonzero(is_spike[1:] & ~is_spike[:-1])
    if len(starts) < LEAST_PULSES or is_spike.sum() < PULSE_FRAMES * len(starts):
        return False
    gaps = np.diff(starts)
    return bool(np.mean(abs(gaps - np.median(gaps)) <= 1) >= ON_THE_BEAT)


def encode(sizes: dict[int, BandSize]) -> bytes:
    rows = np.zeros(len(sizes), ROW)
    for row, (key, own) in zip(rows, sizes.items(), strict=True):
        tones = [(hz, min(size, LARGEST)) for hz, size in own.tones] + [(0, 0)] * TONES
        row["key"], row["end"], row["up_to_hz"] = key, own.end, own.up_to_hz
        row["size"], row["tones"] = min(own.size, LARGEST), tones[:TONES]
    return rows.tobytes()


def decode(content: bytes) -> dict[int, BandSize]:
    """An area may lie, so a row that no honest one could send says nothing."""
    found = {}
    rows = np.frombuffer(content, ROW, min(len(content), MOST_BYTES) // ROW.itemsize)
    for key, end, size, up_to_hz, tones in rows.tolist():
        if all(0 <= each <= LARGEST for each in (size, up_to_hz, *tones.ravel().tolist())):
            found[key] = BandSize(end, size, up_to_hz, [(a, b) for a, b in tones.tolist() if b])
    return found
