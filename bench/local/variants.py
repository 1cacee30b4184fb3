"""The local fit with one part taken out or replaced."""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from math import inf
from unittest.mock import patch

from swingwatch.estimator.tuning import fit as tuning

Change = Callable[[], AbstractContextManager[object]]


def _tuned(**changes: float) -> Change:
    return partial(patch.multiple, tuning, **changes)


VARIANTS: dict[str, Change] = {
    "As shipped": nullcontext,
    "One channel": _tuned(CHANNELS=1),
    "Pencil of order 12": _tuned(PENCIL_ORDER=12),
    "Decay rates unrelated": _tuned(LIKENESS=100),
    "Phases unrelated": _tuned(PHASE_SPREAD_RAD=0),
    "No search for missing modes": _tuned(BIRTHS=0),
    "Errors from curvature alone": _tuned(RESIDUAL_SHARE=0, WEAKNESS=0, WEAKNESS_STRUCK=0),
    "No search for hidden disturbances": _tuned(SUSPECTED=inf, SUSPECTED_AGAIN=inf),
    "Unresolved pairs kept": _tuned(RESOLVED_BINS=0),
}
