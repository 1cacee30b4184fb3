"""Finds islands: areas that keep running at another frequency than the rest."""

import numpy as np

from swingwatch.arrays import Floats, Ints
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.tuning.detection import SPLIT_HZ
from swingwatch.record import Notice

MAX_PARTS = 8


def _offsets_hz(estimates: LocalEstimates) -> Floats:
    """From the median area, in the lesser of two stretches. 0 if either is unknown.

    A trip moves the areas' angles once, which shows in one stretch alone.
    """
    known = ~np.isnan(estimates.means_hz).any(1)
    offsets_hz = np.zeros(len(estimates.means_hz))
    if known.any():
        means_hz = estimates.means_hz[known]
        earlier, later = (means_hz - np.sort(means_hz, axis=0)[len(means_hz) // 2]).T
        offsets_hz[known] = later * (np.minimum(earlier * np.sign(later), abs(later)) > SPLIT_HZ)
    return offsets_hz


def islands(estimates: LocalEstimates) -> list[Ints]:
    """Rows of the roster, for each part but the main one.

    Parts are found by their distance from the median, as liars could fill any gap.
    """
    offsets_hz = _offsets_hz(estimates)
    rows = np.flatnonzero(offsets_hz)
    if not len(rows):
        return []
    rows = rows[offsets_hz[rows].argsort()]
    gaps_hz = np.diff(offsets_hz[rows])
    widest = gaps_hz.argsort()[::-1][: MAX_PARTS - 1]
    return np.split(rows, np.sort(widest[gaps_hz[widest] > SPLIT_HZ]) + 1)


def split_notices(estimates: LocalEstimates, roster: list[int], hostile: int) -> list[Notice]:
    """Each gives its island's gravest swing. That swing has a notice of its own as well."""
    notices = []
    for rows in islands(estimates):
        swings = estimates.swings[rows].ravel()
        gravest = swings[np.lexsort((swings["mhz"], swings["kind"]))[-1]]
        notices.append(
            Notice(
                kind="split",
                frequency_hz=round(float(gravest["hz"]), 5),
                amplitude_mhz=round(float(gravest["mhz"]), 3),
                offset_mhz=round(1000 * float(np.median(_offsets_hz(estimates)[rows])), 1),
                witnesses=len(rows),
                confirmed=len(rows) > hostile,
                areas=sorted(roster[row] for row in rows),
            )
        )
    return notices
