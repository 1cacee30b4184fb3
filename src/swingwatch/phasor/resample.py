"""Where a span of time lies among the samples."""

from math import ceil, floor

from swingwatch.arrays import RATE_HZ


def first_index(time_s: float, rate: int) -> int:
    """Of the samples at or after this time. The slack covers a float's error in Unix seconds."""
    return ceil(time_s * rate - 1e-3)


def columns_of(start_s: float, end_s: float) -> slice:
    """Where the span lies among the samples of the whole seconds that cover it."""
    origin = floor(start_s) * RATE_HZ
    return slice(first_index(start_s, RATE_HZ) - origin, first_index(end_s, RATE_HZ) - origin)
