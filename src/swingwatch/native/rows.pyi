"""Arrays are [row, sample]. `values` may be in single or double precision."""

from typing import Any

from numpy.typing import NDArray

from swingwatch.arrays import Flags, Floats, Ints, Singles

def ranges(values: NDArray[Any], first: int, figures: Floats, /) -> None:
    """[3, row], from that sample on: the lowest and the highest number, and the sum."""

def within(values: NDArray[Any], low: float, high: float, inside: Flags, /) -> int:
    """Marks and counts those that lie strictly between the limits."""

def masked(values: NDArray[Any], known: Flags, out: Floats, /) -> None:
    """The values, with NaN for those that are not known."""

def whole_steps(values: NDArray[Any], step: float, slack: float, found: Flags, /) -> None:
    """[row]: whether no number is over `slack` steps from a whole number of steps."""

def scaled(
    values: NDArray[Any],
    first: int,
    hop: int,
    scale: float,
    is_centred: bool,
    is_relative: bool,
    out: Singles,
    /,
) -> None:
    """The samples from `first` on, times `scale`. They may first be centred on their middle value,
    or divided by its size. That is the median of every `hop`th of them."""

def gaps(known: Flags, shortest: int, at_an_end: int, marked: Flags, /) -> int:
    """Raises `marked` over each gap of so many samples, and returns their number."""

def interpolated(levels: Floats, places: Floats, scales: Floats, out: Floats, /) -> None:
    """The levels at those places among them, each times its scale."""

def maxima(
    values: Floats,
    counted: Flags,
    row_tops: Floats,
    their_columns: Ints,
    column_tops: Floats,
    their_rows: Ints,
    /,
) -> None:
    """The first highest of the counted values in each row and column. Each is 0 at least."""

def weighed(values: Floats, weights: Floats, sums: Floats, varies: Flags, /) -> None:
    """[set of weights, row], of each row's last samples: their weighted sum, and whether those
    that have a weight differ."""
