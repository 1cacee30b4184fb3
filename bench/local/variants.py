"""The local fit with one part taken out or replaced."""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from typing import Any
from unittest.mock import patch

import numpy as np

from swingwatch.estimator.area import channels, entries, local, pencil, ringdown

Change = Callable[[], AbstractContextManager[object]]


def _tuned(**changes: Any) -> Change:
    return partial(patch.object, ringdown, "TUNING", ringdown.TUNING._replace(**changes))


VARIANTS: dict[str, Change] = {
    "As shipped": nullcontext,
    "One channel": partial(patch.object, channels, "CHANNELS", 1),
    "Never a third channel": partial(patch.object, channels, "CHANNELS", 2),
    "White noise assumed": _tuned(coloured_noise=False),
    "One pass after the pencil": _tuned(most_passes=1),
    "Pencil of order 10": partial(patch.object, pencil, "MAX_ORDER", 10),
    "Decay rates unrelated": _tuned(likeness=100),
    "Phases unrelated": _tuned(phase_spread_rad=0),
    "No search for missing modes": _tuned(births=0),
    "Errors from curvature alone": partial(patch.multiple, entries, MISFIT_SHARE=0, WEAKNESS=0),
    "No search for hidden onsets": partial(patch.object, local, "SUSPECTED", np.inf),
}
