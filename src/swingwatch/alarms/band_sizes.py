"""An area measures the terminals that have limits of their own, band by band.

A band's size is the amplitude, zero to peak, of a sine that has the band's energy. The spectrum is
cut at its troughs, and each part counts whole in the band where its centre lies. So a tone that is
near an edge reads true. One that is on the edge counts whole in both bands, or noise would move it
from one to the other, and it would last in neither.
"""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple
from zlib import crc32

import numpy as np

from swingwatch.arrays import LEAD_S, LIVE_SHARE, STEP_S, WINDOW_S, Floats, Readings, bridged, hann
from swingwatch.config.desk import MOST_LIMITS, Limit
from swingwatch.phasor.names import folded

CYCLES = 6  # of a band's lowest frequency, in the span that is measured
SPANS_S = 4, LEAD_S + WINDOW_S
LEAST_KNOWN = 0.8  # of the span's samples
PADDING = 4
EDGE_CYCLES = 0.1  # in the span. Noise moves a tone's frequency by less than this
INSIDE = 1e-6  # so that the wire's rounding leaves a tone in its band
TONES = 4  # the largest of a band, which are told apart so that one can be shelved
LARGEST = 1e6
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
    up_to_hz: float  # half the rate of the terminal's samples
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


def measure(limit: Limit, end: int, values: Floats, rate: int) -> BandSize | None:
    """None if the samples cannot tell."""
    known = np.isfinite(values)
    if known.mean() < LEAST_KNOWN or limit.from_hz >= rate / 2:
        return None
    values, taper = bridged(values, known), hann(len(values))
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
    hz, squares = within[inside], squares[inside]
    tones = [(float(hz[at]), math.sqrt(squares[at])) for at in np.argsort(-squares)[:TONES]]
    return BandSize(end, math.sqrt(squares.sum()), rate / 2, tones)


class BandMeter:
    """It takes the samples as a window closes, and measures them when there is time."""

    def __init__(self, limits: Iterable[Limit]) -> None:
        self.sizes = b""  # of the last window that it has measured
        self._limits, self._end = list(limits), 0
        self._taken: list[tuple[Limit, Floats, int]] | None = None
        self._rows: dict[tuple[str, ...], dict[str, list[int]]] = {}

    def take(self, end: int, readings: Sequence[Readings]) -> None:
        """`readings` reach up to that time. A window that is looked at again is left out."""
        if not self._limits or 0 <= self._end - end <= REVISED_WITHIN_S:
            return
        self._end, self._taken = end, []
        self._rows = {
            own.terminals: self._rows.get(own.terminals) or _rows_of(own.terminals)
            for own in readings
        }
        for limit in self._limits:
            name = folded(limit.terminal)
            rows = (
                (own, row) for own in readings for row in self._rows[own.terminals].get(name, ())
            )
            for own, row in rows:
                if (values := _signal(limit, own, row)) is not None:
                    newest = values[-span_s(limit) * own.rate :].astype(np.float64)
                    self._taken.append((limit, newest, own.rate))

    def problems(self) -> list[str]:
        sent = [name for names in self._rows for name in names]
        known = {name for rows in self._rows.values() for name in rows}
        unmet = (each.terminal for each in self._limits if folded(each.terminal) not in known)
        name = next(unmet, None) if self._rows else None
        return [f"`limits` names {name!r}, but the streams' terminals are {sent}"] if name else []

    def tend(self) -> None:
        if self._taken is None:
            return
        found: dict[int, BandSize] = {}
        for limit, values, rate in self._taken:  # of two terminals with one name, the larger
            own, other = measure(limit, self._end, values, rate), found.get(key := key_of(limit))
            if own and (other is None or own.size > other.size):
                found[key] = own
        self.sizes, self._taken = encode(found), None


def _rows_of(terminals: Sequence[str]) -> dict[str, list[int]]:
    rows: dict[str, list[int]] = {}
    for row, name in enumerate(terminals):
        rows.setdefault(folded(name), []).append(row)
    return rows


def _signal(limit: Limit, own: Readings, row: int) -> Floats | None:
    if limit.unit != "%":
        return np.asarray((own.mw if limit.unit == "MW" else own.mvar)[row])
    if own.voltage_kv is None or not own.owners or own.owners[row] not in own.stations:
        return None
    return np.asarray(own.voltage_kv[own.stations.index(own.owners[row])])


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
