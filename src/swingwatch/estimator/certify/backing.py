"""The one rule behind every confirmed size and damping: a rank that allows for the liars."""

import numpy as np

from swingwatch.arrays import Floats


def backed(values: Floats, hostile: int, share: float = 0.0) -> Floats:
    """The largest value that more than `hostile` areas reach, and so an honest one.

    `values` has one row for each area, and NaN where an area gives none. The result is NaN if too
    few give one. Further rows can only raise it, so liars cannot lower it by taking part.

    With a `share`, it is the value that this share of the remaining areas exceeds. That is a more
    typical one, but liars can lower it.
    """
    if (rank := _rank(len(values), hostile, share)) >= len(values):
        return np.full(values.shape[1:], np.nan)
    (negated := -values).partition(rank, axis=0)  # NaN last
    return np.asarray(-negated[rank])


def backed_in_order(rising: Floats, hostile: int, share: float = 0.0) -> float:
    """As `backed`, of a row that is sorted, and that has more than `hostile` figures."""
    return float(rising[~_rank(len(rising), hostile, share)])


def _rank(areas: int, hostile: int, share: float) -> int:
    return hostile + int(share * max(areas - hostile, 0))


def backed_median(values: Floats, hostile: int) -> float:
    """The median, or `backed` if the median is too high for an honest area to be sure to reach."""
    known = values[~np.isnan(values)]
    return float(backed(known, max(hostile, len(known) // 2)))
