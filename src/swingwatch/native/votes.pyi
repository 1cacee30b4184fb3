from swingwatch.arrays import Complexes, Floats, Ints

def smoothed(
    poles: Complexes, span: float, reach: float, powers: Floats, freedoms: Floats, means: Floats, /
) -> None:
    """The bins' powers over their freedoms, under a Gaussian about each pole."""

def wander(poles: Complexes, sizes: Complexes, times: Floats, moves: Floats, /) -> None:
    """How far each pole moves, if `sizes` [mode, 2] of t² and t³ add to the log of its amplitude.

    It is the standard deviation over the times, each weighted as it counts in the fitted pole.
    """

def mean_odds(scores: Floats, likeliest: Floats, tried: Floats, odds: Floats, /) -> None:
    """Each mode's likelihood ratio, averaged over the moments and its positive `tried` sizes.

    `scores` [moment, mode] are the chi-squared of the `likeliest` sizes.
    """

def largest(signals: Floats, taper: Floats, turn: float, stride: int, /) -> float:
    """The largest amplitude at `turn` radians a sample, beside a parabola, in any frame."""

def ranked(first: Ints, beyond: Ints, ticks: Ints, ranks: Ints, places: Ints, /) -> None:
    """Of the spans from `first` to `beyond` that hold a tick, where the one of a rank is listed.

    `ranks` and `places` are [row, tick]. Where too few hold it, the place is after the last span.
    """

def within(normals: Floats, points: Floats, reach: float, counts: Ints, /) -> None:
    """How many `points` [2, point] lie that near each line through zero. `normals` is [line, 2]."""
