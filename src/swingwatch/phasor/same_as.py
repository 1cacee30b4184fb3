"""Counts once the stations and lines that are one PMU's, but cannot fill each other's gaps."""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

LARGER = 2.0  # a copy that swings this much more than the other disagrees with it
FEWER = 0.02  # of the span: a copy that lacks no more than this is as whole as the other


class Row(NamedTuple):
    """A station or a line, in one span."""

    identity: Hashable  # the same for all copies
    values: NDArray[Any]  # [quantity, instant]. The first quantity is NaN where it is unusable
    is_declared: bool  # a copy, by the map's `same_as`


def repeated(
    rows: Sequence[Row],
    slack: dict[int, float],
    agree: Callable[[NDArray[Any], NDArray[Any]], bool],
) -> Iterator[int]:
    """The rows that add nothing. `slack` is for each quantity whose swings are compared, and
    copies that no map declares must also `agree`.

    Copies that disagree both stay, so that a faulty concentrator hides nothing.
    """
    alike = defaultdict[Hashable, list[int]](list)
    for at, row in enumerate(rows):
        alike[row.identity].append(at)
    for own in (own for own in alike.values() if len(own) > 1):
        own.sort(key=lambda n: (rows[n].is_declared, -rows[n].values.size))
        first, *others = own
        for at in others:
            kept, row = rows[first], rows[at]
            if not (row.is_declared or kept.is_declared or agree(kept.values, row.values)):
                continue
            if _covers(kept.values, row.values, slack):
                yield at
            elif _covers(row.values, kept.values, slack):
                yield first
                first = at  # a third copy is compared with this one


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
