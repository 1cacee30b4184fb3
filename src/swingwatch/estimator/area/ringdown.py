"""Fits a ringdown to a spectrum. The loops are in `native/`, and this is their only caller."""

from dataclasses import dataclass
from struct import pack
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area import _ringdown
from swingwatch.estimator.area.spectrum import Spectrum


class Tuning(NamedTuple):
    """The parts that `bench local_fit` takes out, one at a time."""

    most_passes: int = 28
    births: int = 4  # modes that may be added to the first guesses
    phase_spread_rad: float = 0.04  # about the blow's line; 0 leaves the phases free
    likeness: float = 0.17  # the spread of decay rates about their trend, as a share
    coloured_noise: bool = True


TUNING = Tuning()


@dataclass(frozen=True)
class PronyProblem:
    """An area's share of the distributed problem: its whitened error, about the plan's poles.

    Residues, and poles that the area sees but the plan lacks, are its own affair and are solved
    away. The regressors are a fitted ringdown and not the noisy data, which would bias damping low.
    """

    spectrum: Spectrum
    model: bytes

    def quadratic(self, plan_poles: Complexes) -> tuple[Floats, Floats]:
        size = 2 * len(plan_poles)
        answer = _ringdown.quadratic(_packed(self.spectrum, plan_poles), self.model)
        if answer is None:
            return np.zeros((size, size)), np.zeros(size)
        numbers, usual_step, variance = answer
        table = np.frombuffer(numbers).reshape(-1, size)
        precision, steps, offsets = np.linalg.inv(table[:size]) / variance, *table[size:]
        curvature = precision - np.eye(size) / (usual_step**2 * variance)
        return curvature, precision @ steps + curvature @ offsets


@dataclass(frozen=True)
class Ringdown:
    poles: Complexes
    errors: Floats  # of each pole's real part, by the fit's own curvature
    misfits: Floats  # the same, from the residual near the pole against the mode's energy
    energies: Floats  # of each mode, in the first channel
    starts: Complexes  # [pole, channel]: a channel is the sum of 2 Re(start exp(pole t))
    noise_density: float  # the first channel's, as a geometric mean over the swings
    second_blow_s: float  # into the span: where one more blow would best explain the residual
    second_blow_score: float  # deviations above chance
    problem: PronyProblem


def refine(spectrum: Spectrum, guesses: Complexes, blow_ago_s: float | None = None) -> Ringdown:
    """The first guess is always kept, and the others only if the data need them.

    `blow_ago_s` is about how long before the span the modes were struck, if that is known.
    """
    ago_s = np.nan if blow_ago_s is None else blow_ago_s
    answer = _ringdown.refine(_packed(spectrum, guesses), ago_s)
    if answer is None:
        raise np.linalg.LinAlgError("the fit ran away")
    model, numbers, noise_density, second_blow_s, second_blow_score = answer
    table = np.frombuffer(numbers, np.complex128).reshape(-1, 3 + spectrum.values.shape[1])
    poles, starts, span_s = table[:, 0], table[:, 3:], spectrum.span_s
    twice = 2 * poles.real + 1e-12
    energies = np.abs(starts[:, 0]) ** 2 * np.expm1(twice * span_s) / twice + 1e-100
    return Ringdown(
        poles=poles,
        errors=table[:, 1].real,
        misfits=np.sqrt(table[:, 2].real / span_s / energies),
        energies=energies,
        starts=starts,
        noise_density=noise_density,
        second_blow_s=second_blow_s,
        second_blow_score=second_blow_score,
        problem=PronyProblem(spectrum, model),
    )


def _packed(
    spectrum: Spectrum, poles: Complexes
) -> tuple[bytes, bytes, bytes, float, bytes, bytes]:
    values, s, background = (
        a.tobytes() for a in (spectrum.values, spectrum.s, spectrum.background)
    )
    tuning = pack(f"{len(TUNING)}d", *TUNING)
    return values, s, background, spectrum.span_s, tuning, np.asarray(poles, complex).tobytes()
