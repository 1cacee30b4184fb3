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
    rank = hostile + int(share * max(len(values) - hostile, 0))
    if rank >= len(values):
        return np.full(values.shape[1:], np.nan)
    (negated := -values).partition(rank, axis=0)  # NaN last
    return np.asarray(-negated[rank])


def backed_median(values: Floats, hostile: int) -> float:
    """The median, or `backed` if the median is too high for an honest area to be sure to reach."""
    known = values[~np.isnan(values)]
    return float(backed(known, max(hostile, len(known) // 2)))
