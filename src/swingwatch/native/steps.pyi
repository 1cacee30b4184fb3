from swingwatch.arrays import Floats

def filtered(signals: Floats, taps: Floats, stride: int, out: Floats, /) -> None: ...
def sort_columns(values: Floats, /) -> None: ...
def running_max(values: Floats, length: int, /) -> None:
    """Each value becomes the largest of the last `length`."""

def forecast(signal: Floats, targets: Floats, weights: Floats, errors: Floats, /) -> int:
    """The errors of the best weighted fit of target k to the stretch from k on. 0 if none."""
