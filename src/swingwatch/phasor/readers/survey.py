"""A table's columns, and what their values are like."""

import hashlib
import math
from dataclasses import dataclass, field

import numpy as np

from swingwatch.phasor.readers.fillers import filler_among, least_step
from swingwatch.phasor.readers.labels import FLAGS, Label
from swingwatch.phasor.readers.timeline import Series, surveyed


@dataclass(eq=False)
class Column:
    label: Label
    series: Series
    place: int
    # These are from rows spread over the whole file.
    typical: float  # the median size of its values that are neither zero nor missing; or 0
    smallest: float
    largest: float
    spread: float  # of the sizes, without the tenth at each end
    step: float  # the least between two of its values, as rounding leaves; or infinity
    move: float  # the median from one of these rows to the next
    zero_share: float
    digest: bytes  # empty if its values are all the same
    filler: float  # stands for a lost sample; or NaN
    scale: float = 1.0  # to Hz, rad, kV, A or MW
    offset: float = 0.0
    flags: list["Column"] = field(default_factory=list)
    spares: list[tuple["Column", "Column"]] = field(default_factory=list)  # other voltages, angles
    code: str = ""  # of a status, for `ruled_out`
    statuses: frozenset[float] = frozenset()  # in all rows: 0, 1, and 2 for any other value


def columns_in(
    series: Series, labels: dict[int, Label], status_code: str = "decimal"
) -> list[Column]:
    values = series.matrix.scattered(surveyed(series.rows))
    columns = []
    for place, label in labels.items():
        own = values[np.isfinite(values[:, place]), place]
        filler = math.nan if label.quantity in FLAGS else filler_among(own, label.quantity)
        own = own[own != filler]
        sizes = np.sort(np.abs(own[own != 0])).tolist() or [0]
        zero_share = np.count_nonzero(own == 0) / max(len(own), 1)
        digest = hashlib.sha256(own).digest() if (own != own[:1]).any() else b""
        typical, largest = sizes[len(sizes) // 2], sizes[-1] if len(own) else math.nan
        spread = sizes[-1 - len(sizes) // 10] - sizes[len(sizes) // 10]
        move = float(np.median(np.abs(np.diff(own)))) if digest else 0
        survey = typical, sizes[0], largest, spread, least_step(own), move, zero_share, digest
        columns.append(Column(label, series, place, *survey, filler))
        columns[-1].code = status_code * (label.quantity == "status")
    return columns
