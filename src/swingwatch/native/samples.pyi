"""Arrays are [row, sample]. A bend is the size of a second difference."""

from typing import Any

from numpy.typing import NDArray

from swingwatch.arrays import Flags, Floats

def bridge(values: Floats, /) -> None:
    """Draws a line across each run of NaN. It is level at a row's ends, and 0 in an empty row."""

def mark_runs(flags: Flags, shortest: int, margin: int, marked: Flags, /) -> int:
    """Raises `marked` over each run of so many flags, and the margin. Returns their number."""

def resample_singles(
    given: NDArray[Any], taps: Floats, period: int, angles: int, out: NDArray[Any], gaps: Flags, /
) -> None:
    """Filters each row, bridged and with its point reflection at each end. `taps` is [output,
    input] for `period` inputs and what lies around them. The rows from `angles` on are unwrapped
    first, and wrapped afterwards. `gaps` gets which rows have a NaN."""

resample_doubles = resample_singles

def runs(
    values: Floats,
    same: float,
    finest: float,
    slack: float,
    steps: Floats,
    longest: Floats,
    counts: Floats,
    /,
) -> None:
    """A row's step is its least change or bend over `finest`, or 0. The other two are [4, row],
    for the samples that repeat the last number, do not fall, do not rise (all to within `same`),
    and bend by no more than `slack` steps or `finest`."""

def rests(
    values: Floats,
    rate: int,
    seconds: int,
    same: float,
    finest: float,
    slack: float,
    blurred: float,
    figures: Floats,
    /,
) -> None:
    """[6, row], of the last seconds: the least bend over `finest`; the sharpest, in such steps;
    and the shares of the samples that bend by at most `blurred` of their second's sharpest, that
    are straight or level, that are level, and that turn back."""

def level_power_spikes(values: NDArray[Any], steps_high: float, steps_counted: float, /) -> None:
    """Gives a sample the median of the seven around it, if that is further away than `steps_high`
    usual steps, and than half as many of the median of the twenty steps around it. The usual step
    is their mean, with each counted as at most `steps_counted` plain means."""

def level_frequency_spikes(
    values: Floats, known: Flags, rough: Flags, notable: float, spike: float, leap: float, /
) -> int:
    """In the `rough` rows, whose usual bend is their upper quartile. Returns how many it changed.

    A sample that bends by `notable` times that gets the median midpoint of the three pairs around
    it, if twice its distance is over `spike` times both half the usual bend and six of the fifteen
    around it, if it is further than `leap` of the rise across it, and if a sample within three on
    each side is known. An end gets its neighbour's value if its bend is over `spike` times both
    the next and the usual one.
    """
