"""A table's columns: what their values are like, and what has been settled about them."""

import hashlib
import math
from dataclasses import dataclass, field

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.phasor.readers.fillers import filler_among, least_step
from swingwatch.phasor.readers.labels import Label
from swingwatch.phasor.readers.timeline import Series, surveyed
from swingwatch.phasor.signal_map import Signal

COMPARED_ROWS = 20_000
MOST_CODES = 8


@dataclass(eq=False)
class Column:
    label: Label
    series: Series
    place: int
    # These are from rows spread over the whole file.
    typical: float  # the median size of its values that are neither zero nor missing; or 0
    smallest: float
    largest: float
    high: float  # the size that a twentieth of them pass
    spread: float  # of the sizes, without the tenth at each end
    step: float  # the least between two of its values, as rounding leaves; or infinity
    move: float  # the median from one of these rows to the next
    zero_share: float
    is_signed: bool  # whether a third of its values are negative, as a waveform's are
    is_code: bool  # whether it has only a few whole values, as a state or a quality has
    digest: bytes  # empty if its values are all the same
    filler: float  # stands for a lost sample; or NaN
    said: Signal = field(default_factory=Signal)  # by the map
    signal: Signal = field(default_factory=Signal)  # as it is read, with a ? for what is unclear
    scale: float = 1.0  # to Hz, rad, kV, A or MW
    offset: float = 0.0
    good_bits: "Column | None" = None  # of a replay's status word
    flags: list["Column"] = field(default_factory=list)
    name: str = ""  # of its phasor or line within its station, by its heading
    marks: str = ""  # why its numbers can be read in two ways, if they can

    @property
    def quantity(self) -> str:
        return self.signal.quantity

    @property
    def level(self) -> float:
        return self.typical * abs(self.scale)

    @property
    def may_be_a_signal(self) -> bool:
        return bool(self.digest) and not self.is_code

    def settle(self, **cells: str) -> None:
        self.signal = self.signal._replace(**cells)

    def early(self, like: "Column") -> Floats:
        """Its scaled values at the times of the first rows of the other."""
        times_s = like.series.times_s[:COMPARED_ROWS]
        span = math.floor(times_s[0]), math.floor(times_s[-1]) + 1
        own_s, (values,) = self.series.between([self.place], *span)
        return np.asarray(np.r_[values, np.nan][np.searchsorted(own_s, times_s)] * self.scale)


def columns_in(series: Series, labels: dict[int, Label]) -> list[Column]:
    values = series.matrix.scattered(surveyed(series.rows))
    columns = []
    for place, label in labels.items():
        own = values[np.isfinite(values[:, place]), place]
        filler = math.nan if label.quantity == "flag" else filler_among(own, label.quantity)
        own = own[own != filler]
        sizes = np.sort(np.abs(own[own != 0])).tolist() or [0]
        zero_share = np.count_nonzero(own == 0) / max(len(own), 1)
        digest = hashlib.sha256(own).digest() if (own != own[:1]).any() else b""
        typical, largest = sizes[len(sizes) // 2], sizes[-1] if len(own) else math.nan
        spread = sizes[-1 - len(sizes) // 10] - sizes[len(sizes) // 10]
        move = float(np.median(np.abs(np.diff(own)))) if digest else 0
        high = sizes[-1 - len(sizes) // 20]
        survey = typical, sizes[0], largest, high, spread, least_step(own), move, zero_share
        is_signed = 3 * np.count_nonzero(own < 0) > len(own) and (own > 0).any()
        is_code = len(np.unique(own)) <= MOST_CODES and not (own % 1).any()
        kinds = bool(is_signed), is_code
        columns.append(Column(label, series, place, *survey, *kinds, digest, filler))
    return columns
