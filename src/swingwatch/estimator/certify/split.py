"""Finds islands: areas whose mean frequency is not that of the rest."""

import numpy as np

from swingwatch.arrays import Ints
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.tuning.detection import SPLIT_HZ
from swingwatch.record import Notice

MAX_PARTS = 8


def islands(estimates: LocalEstimates) -> list[Ints]:
    """Rows of the roster, for each part but the largest."""
    rows = np.flatnonzero(~np.isnan(estimates.mean_hz))
    rows = rows[estimates.mean_hz[rows].argsort()]
    gaps_hz = np.diff(estimates.mean_hz[rows])
    if not len(rows) or np.ptp(estimates.mean_hz[rows]) <= SPLIT_HZ:
        return []
    # By the distance from the median, and not by gaps alone, which liars could fill.
    offsets_hz = estimates.mean_hz[rows] - estimates.mean_hz[rows[len(rows) // 2]]
    sides = np.sign(offsets_hz) * (abs(offsets_hz) > SPLIT_HZ)
    inner = (gaps_hz > SPLIT_HZ) * gaps_hz * (np.diff(sides) == 0)
    widest = inner.argsort()[::-1][: MAX_PARTS - 3]
    cuts = np.union1d(np.flatnonzero(np.diff(sides)), widest[inner[widest] > 0]) + 1
    return [
        part
        for part, side in zip(np.split(rows, cuts), np.split(sides, cuts), strict=True)
        if side[0]
    ]


def split_notices(estimates: LocalEstimates, roster: list[int], hostile: int) -> list[Notice]:
    """Each gives its island's gravest swing. That swing has a notice of its own as well."""
    notices = []
    for rows in islands(estimates):
        swings = estimates.swings[rows].ravel()
        gravest = swings[np.lexsort((swings["mhz"], swings["kind"]))[-1]]
        offset_hz = np.median(estimates.mean_hz[rows]) - np.nanmedian(estimates.mean_hz)
        notices.append(
            Notice(
                kind="split",
                frequency_hz=round(float(gravest["hz"]), 5),
                amplitude_mhz=round(float(gravest["mhz"]), 3),
                offset_mhz=round(1000 * float(offset_hz), 1),
                witnesses=len(rows),
                confirmed=len(rows) > hostile,
                areas=sorted(roster[row] for row in rows),
            )
        )
    return notices
