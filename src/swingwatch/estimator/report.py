"""An area's report on the wire, and every area's report as one validated table."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Self

import numpy as np

from swingwatch.arrays import Flags, Floats, Ints
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    BAND_HZ,
    COLUMNS,
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    MAX_LOCAL_MODES,
    MAX_NOTICES,
    MODEL_HOLDS,
    NOTICE_TOP_HZ,
    PHASE_RAD,
    LocalFit,
)

# Any other format counts against the hostile budget, so coordinators must learn a new one first.
REPORT_FORMAT = 1
STATES = ("ringdown", "quiet", "disturbance_in_progress", "too_uncertain")
NOTICE_BAND_HZ = (0.02, NOTICE_TOP_HZ)
MAX_DAMPING_PCT, MAX_ERROR_PCT, MAX_AMPLITUDE_MHZ = 60.0, 100.0, 1e4

# Every report has the same size, so that a thousand are read as one array. Unused rows are zero.
REPORT = np.dtype(
    [
        ("format", "u1"),
        ("state", "u1"),
        ("entries", "<f4", (MAX_LOCAL_MODES, COLUMNS)),
        ("notices", "<f4", (MAX_NOTICES, COLUMNS)),
    ]
)


def in_range(rows: Floats, band_hz: tuple[float, float]) -> Flags:
    """Which rows an area may send. NaN fails every comparison."""
    return np.asarray(
        (rows[..., HZ] >= band_hz[0])
        & (rows[..., HZ] <= band_hz[1])
        & (abs(rows[..., DAMPING_PCT]) <= MAX_DAMPING_PCT)
        & (abs(rows[..., ERROR_PCT] - MAX_ERROR_PCT / 2) <= MAX_ERROR_PCT / 2)
        & (abs(rows[..., AMPLITUDE_MHZ] - MAX_AMPLITUDE_MHZ / 2) <= MAX_AMPLITUDE_MHZ / 2)
        & (abs(rows[..., PHASE_RAD]) <= 4 * np.pi)
        & (abs(rows[..., MODEL_HOLDS] - 0.5) <= 0.5)
    )


def encode_report(fit: LocalFit) -> bytes:
    """Rows that a coordinator would reject are left out, so an honest report is always valid."""
    report = np.zeros(1, REPORT)
    report["format"], report["state"] = REPORT_FORMAT, STATES.index(fit.state)
    for field, rows, band_hz in (
        ("entries", fit.modes, BAND_HZ),
        ("notices", fit.notices, NOTICE_BAND_HZ),
    ):
        slots = report[field][0]
        rounded = rows.astype(np.float32).astype(np.float64)
        kept = rounded[in_range(rounded, band_hz)][: len(slots)]
        slots[: len(kept)] = kept
    return report.tobytes()


@dataclass(frozen=True)
class LocalEstimates:
    """One row for each area of the roster. An area without a valid report has no entries."""

    valid: Flags
    malformed: Flags
    states: Ints  # positions in STATES, or -1
    entries: Floats  # [area, slot, column]; HZ is 0 in an unused slot
    notices: Floats

    @classmethod
    def read(cls, roster: list[int], reports: Mapping[int, bytes]) -> Self:
        blank = bytes(REPORT.itemsize)
        sent = [reports.get(area, blank) for area in roster]
        table = np.frombuffer(b"".join(o if len(o) == len(blank) else blank for o in sent), REPORT)
        with np.errstate(invalid="ignore"):  # widening a signalling NaN warns
            entries, notices = (table[name].astype(np.float64) for name in ("entries", "notices"))
        valid = (table["format"] == REPORT_FORMAT) & (table["state"] < len(STATES))
        for rows, band_hz in ((entries, BAND_HZ), (notices, NOTICE_BAND_HZ)):
            unused = rows[..., HZ] == 0
            valid &= (unused | in_range(rows, band_hz)).all(1)
            rows[unused] = 0
        entries[~valid], notices[~valid] = 0, 0
        heard = np.array([area in reports for area in roster], dtype=bool)
        states = np.where(valid, table["state"].astype(np.int64), -1)
        return cls(valid, heard & ~valid, states, entries, notices)

    def unknown(self, hostile: int) -> int:
        """Honest votes that may be missing. No honest area sends a malformed report."""
        malformed = int(self.malformed.sum())
        return int((~self.valid).sum()) - (malformed if malformed <= hostile else 0)

    def in_state(self, *states: str) -> int:
        return sum(int((self.states == STATES.index(state)).sum()) for state in states)
