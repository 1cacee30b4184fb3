from typing import Any

from numpy.typing import NDArray

from swingwatch.arrays import Flags, Floats, Ints

def read_pairs(
    frames: bytes, size: int, places: Ints, scales: Floats, firsts: Floats, seconds: Floats, /
) -> None:
    """[channel, frame]: each phasor's size and angle, or a frequency and nothing of use.

    `places` is [channel, 2]: its first byte in a frame, which is negative for a row of NaN, and its
    form. `scales` has its scale and its angle's offset, or its counts a hertz and its nominal one.
    """

def raised_bits(frames: bytes, size: int, words: Ints, /) -> int:
    """The bits that any of these 16-bit words has in any frame."""

def power(
    volts: Floats,
    voltage_rad: Floats,
    amperes: Floats,
    current_rad: Floats,
    most_mw: float,
    most_v: float,
    out: Floats,
    /,
) -> None:
    """[4, ...]: three-phase MW and Mvar, kV and the voltage's angle. NaN beyond the limits."""

def still_phasors(power: NDArray[Any], rounding: float, still: Flags, /) -> int:
    """Whether the voltage, or the current to within that share, stays as it was at each step of
    such singles [4, terminal, sample]. Returns how many of the MW are 0."""

def angle_slopes(angles: Floats, rate: float, slopes: Floats, /) -> None:
    """In Hz: central differences, and second-order one-sided ones beside a gap."""

def agreement(reported: Floats, derived: Floats, block: int, figures: Floats, /) -> None:
    """[5, row], of the samples that both have: their share of the reported ones; how many derived
    ones are not 0; the report's mean distance from its mean; and the mean and the largest size of
    the difference, once that is averaged over blocks."""

def least_bends(angles: Floats, over: Floats, under: float, least: Floats, /) -> None:
    """Each row's least second difference whose size is between those limits, or NaN."""

def keep_straight(
    angles: Floats, lags: Ints, limits: Floats, straight: Flags, counts: Ints, /
) -> None:
    """Lowers `straight` unless the wrapped second difference over the row's lag is under its
    limit, and counts what is left. A row whose lag is 0 is left alone."""
