"""Each writes to its last array. tests/native/test_history_kernels.py has the same in numpy."""

from swingwatch.arrays import Complexes, Floats, Ints, Singles

def by_cycle(changes: Singles, step: float, lag: float, scale: float, means: Floats, /) -> None: ...
def readings(
    near: Floats,
    far: Floats,
    reach: float,
    taps: Singles,
    spans: Ints,
    floor: float,
    found: Complexes,
    sizes: Floats,
    /,
) -> None: ...
def slips(readings: Complexes, runs: Ints, newest: int, found: Floats, /) -> None: ...
def decays(own: Complexes, runs: Ints, radians: Floats, healthy: float, out: Floats, /) -> None: ...
def moving_sizes(values: Floats, taps: Singles, hop: int, sizes: Floats, /) -> None: ...
def exponential(
    phasors: Complexes,
    smoothing: Floats,
    ambient: float,
    faint: float,
    share: float,
    least: int,
    lag: int,
    best: Floats,
    /,
) -> int: ...
