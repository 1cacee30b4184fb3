"""Counts once the stations that a signal map says are one PMU, whatever their rates and labels."""

from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swingwatch.phasor.names import folded

LARGER = 2.0  # a copy that swings this much more than the other disagrees with it
FEWER = 0.02  # of the span: a copy that lacks no more than this is as whole as the other


class Row(NamedTuple):
    """A station or a line, in one span."""

    name: str
    same_as: str
    values: NDArray[Any]  # [quantity, instant]. The first quantity is NaN where it is unusable


def repeated(rows: Sequence[Row], slack: dict[int, float]) -> Iterator[int]:
    """The rows that add nothing. `slack` is for each quantity whose swings are compared.

    Copies that disagree both stay, so that a faulty concentrator hides nothing.
    """
    places = {folded(row.name): at for at, row in enumerate(rows) if not row.same_as}
    for at, row in enumerate(rows):
        if row.same_as and (first := places.get(folded(row.same_as))) is not None:
            if _covers(rows[first].values, row.values, slack):
                yield at
            elif _covers(row.values, rows[first].values, slack):
                yield first
                places[folded(row.same_as)] = at  # a third copy is compared with this one


def _covers(one: NDArray[Any], other: NDArray[Any], slack: dict[int, float]) -> bool:
    for quantity, least in slack.items():
        (share, size), (other_share, other_size) = _extent(one[quantity]), _extent(other[quantity])
        if share < other_share - FEWER or other_size > LARGER * size + least:
            return False
    return True


def _extent(values: NDArray[Any]) -> tuple[float, float]:
    """The share of the values that are usable, and their standard deviation."""
    usable = values[np.isfinite(values)]
    return (usable.size / values.size, float(usable.std(dtype=float))) if usable.size else (0, 0)
