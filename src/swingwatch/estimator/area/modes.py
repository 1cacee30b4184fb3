"""The modes of one fit, as columns. A channel is the sum of 2 Re(start exp(pole t))."""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Complexes, Floats, Ints

MOMENTS = (np.arange(20) + 0.5) / 20  # of a span, to average a mode over


@dataclass
class Modes:
    """Mode 0 is the slow motion of the whole grid. Variances and precisions are for unit noise."""

    poles: Complexes
    starts: Complexes  # [mode, channel]
    kicks: Complexes  # [mode, restart]: what each restart adds, along the mode's shape
    slack: Floats  # [mode, channel]: multiplies the variance of the prior on a start's phase
    noise_powers: Floats  # of the load noise that drives it
    evidence: Floats  # the chi-squared of its starts
    decay_variances: Floats
    usual_decays: Floats  # the prior on its decay rate: a mean,
    pulls: Floats  # and a precision

    @classmethod
    def at(cls, poles: Complexes, channels: int, restarts: int) -> "Modes":
        count = len(poles)
        starts, kicks = np.zeros((count, channels), complex), np.zeros((count, restarts), complex)
        starts[:, 0] = 1
        return cls(poles, starts, kicks, np.ones((count, channels)), *np.zeros((5, count)))

    def __getitem__(self, which: Ints) -> "Modes":
        return Modes(*[column.take(which, 0) for column in vars(self).values()])

    def __add__(self, more: "Modes") -> "Modes":
        columns = zip(vars(self).values(), vars(more).values(), strict=True)
        return Modes(*map(np.concatenate, columns))

    def shapes(self) -> Complexes:
        """[mode, channel], of unit length."""
        lengths = np.sqrt(np.vecdot(self.starts, self.starts).real + 1e-300)
        return np.asarray(self.starts / lengths[:, None])
