"""An area's report on the wire, and every area's report as one validated table."""

import math
import struct
from collections.abc import Mapping
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import compress, repeat
from typing import Self

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import Flags, Floats, Ints
from swingwatch.estimator.flows import MAX_FLOW_BYTES, encode_flows
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    BAND_HZ,
    COLUMNS,
    DAMPING_PCT,
    ERROR_PCT,
    FASTEST_SWING_HZ,
    HZ,
    MAX_LOCAL_MODES,
    MAX_SWINGS,
    MODEL_HOLDS,
    PHASE_RAD,
    SWING,
    SWING_BAND_HZ,
    SWING_KINDS,
    LocalFit,
    Swings,
    Watch,
)
from swingwatch.signals.swing import same_swing_up_to_hz

REPORT_FORMAT = 2
STATES = ("ringdown", "quiet", "disturbance_in_progress", "too_uncertain", "overloaded")
STIRRED, AFTER_ONSET, HAS_ODDS, STRUCK_AGAIN = 1, 4, 8, 16  # the bits of a report's flags
MAX_DAMPING_PCT, MAX_ERROR_PCT, MAX_AMPLITUDE_MHZ = 60.0, 100.0, 1e4
VOTE_LIMITS = {
    HZ: BAND_HZ,
    DAMPING_PCT: (-MAX_DAMPING_PCT, MAX_DAMPING_PCT),
    ERROR_PCT: (0, MAX_ERROR_PCT),
    AMPLITUDE_MHZ: (0, MAX_AMPLITUDE_MHZ),
    PHASE_RAD: (-4 * np.pi, 4 * np.pi),
    MODEL_HOLDS: (0, 1),
}
_LEAST_VOTE, _MOST_VOTE = np.array([VOTE_LIMITS[column] for column in range(COLUMNS)]).T
# What a swing's fields may hold. An honest area's are clipped to these, so none is ever dropped.
SWING_LIMITS = {
    "hz": (SWING_BAND_HZ[0] / 2, FASTEST_SWING_HZ),
    "width_hz": (0, SWING_BAND_HZ[1]),
    "mhz": (0, MAX_AMPLITUDE_MHZ),
    "over_ambient": (0, 1e6),
    "kind": (0, len(SWING_KINDS) - 1),
}
OPTIONAL_SWING_LIMITS = {
    "mw": (0, 1e6),
    "mvar": (0, 1e6),
    "log_odds": (-10, 10),
    "damping_pct": (-100, 100),
    "voltage_pct": (0, 100),
    "image_hz": (0, 2 * FASTEST_SWING_HZ),
}
_FIELD_LIMITS = [(SWING_LIMITS | OPTIONAL_SWING_LIMITS)[name] for name in SWING.names or ()]
_IS_NEEDED = [name in SWING_LIMITS for name in SWING.names or ()]
_LEAST_SWING, _MOST_SWING = np.array(_FIELD_LIMITS, np.float32).T
_NEEDED = np.array(_IS_NEEDED)
MAX_MEAN_HZ = 100

# Every report starts with this, so that a thousand are read as one array. Unused rows are zero.
# The flows follow it. A swing is in two parts: `swings` gives a frequency of 5.5 Hz at most, and
# `added` has the true one. The layout must stay so, since the last release reads it too.
_OLD_SWING, _OLD_TOP_HZ = np.dtype(SWING.descr[:-2]), 5.5
_ADDED = ["hz", "voltage_pct", "image_hz"]
_MARK = 0xC1
REPORT = np.dtype(
    [
        ("format", "u1"),
        ("state", "u1"),
        ("flags", "u1"),
        ("means_hz", "<f4", (2,)),
        ("modes", "<f4", (MAX_LOCAL_MODES, COLUMNS)),
        ("swings", _OLD_SWING, (MAX_SWINGS,)),
        ("unwatched_mark", "u1"),
        ("unwatched", "<u2"),
        ("added_mark", "u1"),
        ("added", [(name, "<f4") for name in _ADDED], (MAX_SWINGS,)),
        ("watch", "<f2", (len(Watch._fields),)),
        ("clock_hz", "<f2"),
        ("newest_hz", "<f4"),
        ("tones_hz", "<f2", (MAX_SWINGS,)),
    ]
)
_OLD_SIZE, _ADDED_AT = (REPORT.fields[name][1] for name in ("unwatched_mark", "added_mark"))  # type: ignore[index]
_SWINGS_HZ = struct.Struct("<" + f"f{_OLD_SWING.itemsize - 4}x" * MAX_SWINGS)
_SWING_BYTES = np.dtype((np.void, SWING.itemsize))  # which is copied whole, and not field by field
_SWING_PARTS = np.dtype([("old", f"V{_OLD_SWING.itemsize}"), ("rest", "V8")])  # so are these
_ADDED_PARTS = np.dtype([("hz", "<f4"), ("rest", "V8")])
_UNKNOWN = b"\xff"  # NaN in every field
MAX_WATCHED = 6e4
MAX_UNWATCHED = 0xFFFF
MAX_REPORT_BYTES = _ADDED_AT + 3000
assert REPORT.itemsize + MAX_FLOW_BYTES <= MAX_REPORT_BYTES


def in_range(rows: Floats) -> Flags:
    """Which local estimates an area may send. NaN fails every comparison."""
    return np.asarray(((rows >= _LEAST_VOTE) & (rows <= _MOST_VOTE)).all(-1))


def _swings_in_range(swings: Swings) -> Flags:
    figures = np.array([swings[name].T for name in SWING.names or ()], np.float32).T
    is_wrong = (figures < _LEAST_SWING) | (figures > _MOST_SWING) | (np.isnan(figures) & _NEEDED)
    return np.asarray(~is_wrong.any(-1))


def _clipped(swing: tuple[float, ...]) -> tuple[float, ...] | None:
    """None if it lacks a figure that every swing must have."""
    if any(map(math.isnan, compress(swing, _IS_NEEDED))):
        return None
    fields = zip(swing, _FIELD_LIMITS, strict=True)
    return tuple([low if own < low else high if own > high else own for own, (low, high) in fields])


def encode_report(fit: LocalFit) -> bytes:
    """An honest report is always valid."""
    flags = STIRRED * fit.stirred | AFTER_ONSET * fit.after_onset | HAS_ODDS
    flags |= STRUCK_AGAIN * fit.struck_again
    modes = np.zeros((MAX_LOCAL_MODES, COLUMNS), np.float32)
    if len(fit.modes):
        rounded = fit.modes.astype(np.float32).astype(np.float64)
        kept = rounded[in_range(rounded)][:MAX_LOCAL_MODES]
        modes[: len(kept)] = kept
    clipped = filter(None, map(_clipped, fit.swings[:MAX_SWINGS].tolist()))
    swings = [*clipped, *[(0,) * len(_FIELD_LIMITS)] * MAX_SWINGS][:MAX_SWINGS]
    old = [(min(own[0], _OLD_TOP_HZ), *own[1:-2]) for own in swings]
    fixed = REPORT_FORMAT, STATES.index(fit.state), flags, fit.means_hz, modes, old
    watch = [min(own, MAX_WATCHED) for own in fit.watch]
    added = [(own[0], *own[-2:]) for own in swings], watch, fit.clock_hz, fit.newest_hz
    tones_hz = (*fit.tones_hz, *[np.nan] * MAX_SWINGS)[:MAX_SWINGS]
    unwatched = min(fit.unwatched, MAX_UNWATCHED)
    report = np.array((*fixed, _MARK, unwatched, _MARK, *added, tones_hz), REPORT)
    return report.tobytes() + (fit.outlooks or encode_flows(fit.flows))


def flows_of(report: bytes) -> bytes:
    return _padded(report)[REPORT.itemsize :]


def has_swing(report: bytes) -> bool:
    return len(report) >= _OLD_SIZE and any(
        _SWINGS_HZ.unpack_from(report, _OLD_SIZE - _SWINGS_HZ.size)
    )


def shortened(report: bytes) -> bytes:
    """It ends with its last swing, so that an area can send minutes of them in one message."""
    whole = _padded(report)
    swings_hz = _SWINGS_HZ.unpack_from(whole, _OLD_SIZE - _SWINGS_HZ.size)
    count = max((at for at, hz in enumerate(swings_hz) if hz), default=0) + 1
    return whole[: _ADDED_AT + 1 + count * REPORT["added"].base.itemsize]


def _padded(report: bytes) -> bytes:
    """A shortened one gets NaN in the fields that it lacks. One without its marks is blank."""
    if len(report) > _ADDED_AT and report[_OLD_SIZE] == report[_ADDED_AT] == _MARK:
        return report.ljust(REPORT.itemsize, _UNKNOWN)
    return bytes(REPORT.itemsize)


def _table_of(reports: list[bytes]) -> NDArray[np.void]:
    """Nearly all are whole, and need no look of their own."""
    rows = np.array(reports, f"S{REPORT.itemsize}")  # which cuts each to that size, or pads it
    table, sizes = rows.view(REPORT), np.fromiter(map(len, reports), np.int64, len(reports))
    is_usual = (table["unwatched_mark"] == _MARK) & (table["added_mark"] == _MARK)
    for row in np.flatnonzero((sizes > 0) & ~(is_usual & (sizes >= REPORT.itemsize))).tolist():
        rows[row] = _padded(reports[row])
    return table


def is_foreign(report: bytes) -> bool:
    """From another release. Its area counts as silent, which a liar could choose to be anyway."""
    return (
        len(report) not in (0, _OLD_SIZE, REPORT.itemsize) and abs(report[0] - REPORT_FORMAT) == 1
    )


def unusual(reports: Mapping[int, bytes]) -> list[int]:
    """The areas whose reports may be foreign, or of a wrong size. There are seldom any."""
    return [
        area
        for area, own in reports.items()
        if not (_OLD_SIZE <= len(own) <= MAX_REPORT_BYTES and own[0] == REPORT_FORMAT)
    ]


def has_report_size(report: bytes) -> bool:
    return _OLD_SIZE <= len(report) <= MAX_REPORT_BYTES


@dataclass(frozen=True, eq=False)  # so that what is worked out from one can be cached by it
class LocalEstimates:
    """One row for each area of the roster. An area without a valid report has nothing in it.

    The arrays are stored column by column, as numpy is ten times slower along a short row.
    """

    valid: Flags
    malformed: Flags
    states: Ints  # positions in STATES, or -1
    modes: Floats  # [area, slot, column]; HZ is 0 in an unused slot
    swings: Swings  # [area, slot]; all 0 in an unused slot
    stirred: Flags
    means_hz: Floats  # [area, stretch]; NaN if unknown
    unwatched: Ints  # sensors
    after_onset: Flags
    struck_again: Flags
    tones_hz: Floats  # [area, slot]: what sounded before the ringdown; NaN in an unused slot
    watches: Floats  # [area, field of Watch]
    clocks_hz: Floats  # NaN if unknown, like the next
    newest_hz: Floats

    @classmethod
    def read(cls, roster: list[int], reports: Mapping[int, bytes]) -> Self:
        table = _table_of(list(map(reports.get, roster, repeat(b""))))
        old, added = table["swings"], table["added"].view(_ADDED_PARTS)
        parts = np.empty(added.shape, _SWING_PARTS, order="F")
        parts["old"], parts["rest"] = old.view(_SWING_PARTS["old"]), added["rest"]
        swings = parts.view(SWING)
        with np.errstate(invalid="ignore"):  # a signalling NaN warns
            if (is_top := swings["hz"] == _OLD_TOP_HZ).any():
                np.copyto(swings["hz"], added["hz"], where=is_top & (added["hz"] > _OLD_TOP_HZ))
            modes, means_hz, watches, clocks_hz, newest_hz, tones_hz = (
                table[name].astype(np.float64, order="F")
                for name in ("modes", "means_hz", "watch", "clock_hz", "newest_hz", "tones_hz")
            )
            no_mode, no_swing = modes[..., HZ] == 0, swings["hz"] == 0
            valid = (table["format"] == REPORT_FORMAT) & (table["state"] < len(STATES))
            valid &= (no_mode | in_range(modes)).all(1)
            valid &= (no_swing | _swings_in_range(swings)).all(1)
        swings["log_odds"][table["flags"] & HAS_ODDS == 0] = np.nan
        modes.view(np.int64)[...] *= (~no_mode & valid[:, None])[..., None]  # NaN too becomes 0
        swings.view(_SWING_BYTES).T[no_swing.T | ~valid] = bytes(SWING.itemsize)
        means_hz[~(valid[:, None] & (abs(means_hz) < MAX_MEAN_HZ))] = np.nan
        watches[~(valid[:, None] & (watches > 0) & (watches <= MAX_WATCHED))] = np.nan
        for own_hz in clocks_hz, newest_hz, tones_hz.T:
            own_hz[~(valid & (abs(own_hz) < MAX_MEAN_HZ))] = np.nan
        malformed = ~valid
        malformed[malformed] = [area in reports for area in compress(roster, malformed.tolist())]
        states = np.where(valid, table["state"].astype(np.int64), -1)
        stirred, after_onset, again = (
            valid & (table["flags"] & bit > 0) for bit in (STIRRED, AFTER_ONSET, STRUCK_AGAIN)
        )
        unwatched = valid * table["unwatched"].astype(np.int64)
        own = states, modes, swings, stirred, means_hz, unwatched, after_onset, again, tones_hz
        return cls(valid, malformed, *own, watches, clocks_hz, newest_hz)

    @classmethod
    def of_swings(cls, swings: Swings) -> Self:
        """One row for each, and nothing else in it. One that no report could hold is left out."""
        sound = np.where(_swings_in_range(swings), swings, np.zeros(1, SWING))
        return replace(cls.read([0] * len(swings), {}), swings=sound[:, None])

    def unknown(self, hostile: int) -> int:
        """Honest votes that may be missing. No honest area sends a malformed report."""
        malformed = int(np.count_nonzero(self.malformed))
        return self._without_votes - (malformed if malformed <= hostile else 0)

    @cached_property
    def _without_votes(self) -> int:
        """A liar that says it is too busy, and votes all the same, must not count twice."""
        is_overloaded = self.states == STATES.index("overloaded")
        return int(np.count_nonzero(~self.valid | (is_overloaded & self.has_no_votes)))

    @cached_property
    def has_no_votes(self) -> Flags:
        return np.asarray(np.isnan(self.votes_hz).all(0))

    @cached_property
    def votes_hz(self) -> Floats:
        """[slot, area], and NaN in an unused slot."""
        hz = self.modes.T[HZ]
        return np.where(hz > 0, hz, np.nan)

    def swinging_at(self, hz: float) -> int:
        """How many areas see a swing there above their ambient level."""
        if hz not in self._swinging:
            self._swinging[hz] = int(np.count_nonzero(self._is_at(hz).any(1)))
        return self._swinging[hz]

    @cached_property
    def _swinging(self) -> dict[float, int]:
        return {}

    def sizes_at(self, hz: float, size: str) -> Floats:
        """That size of each area's swing there.

        If it gives none, that of its least swing, which is 0 unless it had no place for another.
        """
        is_at, sizes = self._is_at(hz), np.fmax(self.swings[size], 0)
        return np.asarray(np.where(is_at.any(1), (is_at * sizes).max(1), sizes.min(1)))

    def _is_at(self, hz: float) -> Flags:
        swings_hz, up_to_hz = self._swings_hz
        own_hz = np.asarray(hz, swings_hz.dtype)
        return np.asarray((swings_hz <= same_swing_up_to_hz(own_hz)) & (up_to_hz >= own_hz))

    @cached_property
    def _swings_hz(self) -> tuple[Floats, Floats]:
        """Each swing's frequency, and the highest that is the same swing. NaN in an unused slot."""
        swings_hz = np.where(self.swings["hz"] > 0, self.swings["hz"], np.nan)
        return swings_hz, same_swing_up_to_hz(swings_hz)

    def in_state(self, *states: str) -> int:
        return sum(self._by_state[1 + STATES.index(state)] for state in states)

    @cached_property
    def _by_state(self) -> list[int]:
        return list(np.bincount(1 + self.states, minlength=1 + len(STATES)).tolist())
