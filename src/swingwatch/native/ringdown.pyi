from swingwatch.arrays import Complexes, Floats

def mode_rows(
    whitening: Complexes,
    poles: Complexes,
    starts: Complexes,
    rows: Complexes,
    span_s: float,
    from_s: float,
    power: int,
    /,
) -> None: ...
def whitening(
    directions: Complexes, powers: Floats, whitening: Complexes, coherence: float, /
) -> None: ...
def noise_scores(*arrays: Complexes | Floats) -> None: ...
