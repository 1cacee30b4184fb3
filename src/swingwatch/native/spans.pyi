"""Arrays are [row, sample]."""

from array import array

from swingwatch.arrays import Flags, Floats, Ints, Singles

def cut(ring: Singles, first: int, usable: Flags, out: Singles, /) -> None:
    """Each row from the slot `first` on, and round the ring. NaN where a sample is not usable."""

def oddities(
    hz: Singles,
    angles: Singles,
    farthest: float,
    leap: float,
    step: float,
    slack: float,
    values: Floats,
    counts: Ints,
    /,
) -> None:
    """`values` gets `hz`. `counts` is [row, 4]: its values beyond `farthest`; its changes that are
    unknown or over `leap`; the samples that repeat both the angle and a value other than 0; and
    those before the first that is over `slack` steps from a whole number of steps."""

def mean_moves(values: Singles, lags: Ints, means: Floats, /) -> None:
    """[lag, row]: the mean size of the known changes over that lag. Lag 0 gives the mean value."""

def timing_sums(
    angles: Floats, reported: Floats, rate: float, farthest: float, sums: Floats, /
) -> None:
    """[3, row, place in a period]: the sums of d d, d e and e e. Here d is the turn that the
    reported frequency gives a sample, and e is by how much the angle turns more. It leaves out the
    reports over `farthest` times their mean size."""

def claim(
    frames: bytes,
    rate: float,
    slack: float,
    time_base: int,
    indexes: Ints,
    marks: Ints,
    troubles: array[float],
    slots: Ints,
    /,
) -> None:
    """Gives each frame the slot of its sample's index, or -1 if one as new has it.

    `marks` is [3, slot]: the frame's checksum, its time quality, and whether a different frame has
    the same index. `troubles` gets the last stamp that was over `slack` samples from an index, and
    the last that clashed.
    """

def place(values: Floats, slots: Ints, ring: Singles, /) -> None:
    """Writes each column to its slot, unless that is negative."""

def held_samples(indexes: Ints, start: int, first: int, end: int, usable: Flags, /) -> None:
    """For each index from `start` on: whether the ring has it, and it is from `first` to `end`."""

def known_steps(
    mw: Floats,
    mvar: Floats,
    angles: Floats,
    logs: Floats,
    fastest: float,
    jump: float,
    steps: Floats,
    /,
) -> None:
    """[5, row, step]: the changes of those four, and 1. All are 0 where one is unknown, or where
    the wrapped angle turns by `fastest`, or is over `jump` mean distances from its mean turn."""

def by_second(
    deviations: Floats, levels: Floats, known: Flags, rate: int, means: Floats, /
) -> None:
    """[2, row, second]: the mean deviation plus the row's level, and the share that is known."""

def zigzags(values: Floats, over: float, under: float, counts: Ints, /) -> None:
    """[2, row]: how often it turns back twice running, and how many of its bends but the last are
    between those limits."""
