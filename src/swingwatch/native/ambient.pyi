from swingwatch.arrays import Complexes, Floats, Ints

def filtered(padded: Floats, filters: Floats, out: Floats, /) -> None:
    """out[output, tick] sums filters[lag and area, output] padded[area, tick + lag].

    The ticks come in twenties.
    """

def forward(
    pieces: Floats,
    decays: Floats,
    links: Ints,
    shares: Floats,
    leaps: Floats,
    spans_s: Floats,
    piece_s: float,
    floor: float,
    wander: float,
    masses: Floats,
    shifts: Floats,
    /,
) -> None:
    """The forward pass of a hidden Markov chain for each mode's decay, with a Kalman filter for
    its frequency, whose variance grows by `wander` a piece. Each decay has two states.

    `links` is [link, from or to], and `shares` is [link, of the chance or of the age]. `leaps` is
    [3, state]: where a leap ends, its chance, and its chance while the mean age is under that
    piece's `spans_s`. `floor` is added to a piece's likelihood, whose peak is 1. `masses` is
    [chance or age, mode, state]. `shifts` is [mode, decay or frequency], and then the variances.
    """

def symmetrised(
    shapes: Complexes,
    responses: Complexes,
    others: Complexes,
    follows: Complexes,
    scales: Floats,
    picks: Ints,
    out: Floats,
    /,
) -> None:
    """out[pick, 4, bin] is a b* + b a*, in rows whose norm is Frobenius's.

    A pick names a shape [area] and a response [bin], whose product is a, and b, one of `others`
    [area, bin]. Both are first whitened: the second area less `follows` times the first, and then
    each area times its `scales`.
    """
