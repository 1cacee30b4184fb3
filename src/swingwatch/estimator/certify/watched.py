"""Says which swings the areas would have reported, and so what `quiet` does not cover."""

import math
from collections.abc import Sequence
from itertools import compress

import numpy as np

from swingwatch.estimator.model import Watch
from swingwatch.estimator.report import LocalEstimates
from swingwatch.record import Watched

UP_TO = Watch._fields.index("up_to_hz")
# An area that watches for so many times less than the median one is named as an exception.
EXCEPTION = np.array(Watch(from_hz=2, up_to_hz=1.25, mhz=3, mw=5, voltage_pct=3))


def describe_watch(estimates: LocalEstimates, roster: Sequence[int]) -> Watched | None:
    """It is true of every area that it does not name, so liars cannot make it untrue of another."""
    if not estimates.valid.any():
        return None
    limits = estimates.watches[estimates.valid]
    limits[:, UP_TO] = 1 / limits[:, UP_TO]  # so that more is worse in every column
    limits[np.isnan(limits)] = np.inf
    is_within = limits <= EXCEPTION * np.sort(limits, axis=0)[len(limits) // 2]
    worst = np.where(is_within, limits, 0).max(0)
    if np.isinf(worst[: UP_TO + 1]).any():
        return None
    mhz, mw, voltage_pct = (_two_digits(size) for size in worst[UP_TO + 1 :].tolist())
    areas = compress(roster, estimates.valid.tolist())
    return Watched(
        from_hz=round(float(worst[0]), 3),
        up_to_hz=round(float(1 / worst[UP_TO]), 1),
        least_mhz=mhz,
        least_mw=mw,
        least_voltage_pct=voltage_pct,
        except_areas=list(compress(areas, (~is_within.all(1)).tolist())),
    )


def without_samples(estimates: LocalEstimates) -> int:
    """The areas that report swings, but watch nothing now, since their samples have stopped."""
    is_known = ~np.isnan(estimates.watches)
    return int((is_known[:, UP_TO] & ~is_known[:, UP_TO + 1 :].any(1)).sum())


def _two_digits(size: float) -> float | None:
    """Rounded up, but for the error of a report's half precision."""
    if math.isinf(size):
        return None
    decimals = 1 - math.floor(math.log10(size))
    return round(math.ceil(0.999 * size * 10.0**decimals) / 10.0**decimals, decimals)
