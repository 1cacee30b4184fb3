"""The calm samples that one fit uses."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from scipy.ndimage import convolve1d

from swingwatch.arrays import Complexes, Flags, Floats
from swingwatch.estimator.area.ambient.calm import Calm, Tone, runs, tapered
from swingwatch.estimator.area.ambient.evidence import PART_TICKS
from swingwatch.estimator.area.ambient.spectrum import BINS_HZ, Spectrum, binned, transform
from swingwatch.estimator.area.ambient.trace import TICK_HZ, ticks
from swingwatch.estimator.tuning import ambient as tuning


@dataclass(frozen=True)
class Stretch:
    signals: Floats  # [area, tick]: the area's own, and its partner's if it has one
    weights: Floats  # [tick]: 1 where both are calm, tapering to 0 elsewhere
    tones: list[Tone]
    drive: Floats  # [tick]: the power of the area's own load noise

    @classmethod
    def of(cls, calms: list[Calm]) -> "Stretch":
        weights = tapered(np.logical_and.reduce([calm.flags for calm in calms]))
        tones = [tone for calm in calms for tone in calm.tones]
        return cls(np.array([calm.signal for calm in calms]), weights, tones, calms[0].drive)

    def part(self, kept: slice) -> "Stretch":
        weights = tapered(self.weights[kept] > 0)
        return replace(self, signals=self.signals[:, kept], weights=weights, drive=self.drive[kept])

    def settled(self) -> "Stretch":
        """Without the latest minutes. A model that had bent to a change could not judge it."""
        fresh_s = np.clip((self.known_s - tuning.LEAST_SPAN_S) / 2, 0, tuning.FRESH_S)
        calm = self.weights > 0
        calm[len(calm) - ticks(fresh_s) :] = False
        return replace(self, weights=tapered(calm))

    def levelling(self, weights: Floats) -> Floats:
        """[tick]: factors that make the load noise even, from the weights of its prediction errors.

        Without them, a spectrum would rest mostly on its loudest minutes.
        """
        known = ((self.weights == 1) & (weights > 0))[::PART_TICKS]
        smoothing = np.hanning(ticks(tuning.LEVELLED_S) // PART_TICKS | 1)
        logs = np.log(np.where(known, weights[::PART_TICKS], 1))
        logs = convolve1d(logs, smoothing) / convolve1d(known + 1e-6, smoothing)
        logs *= max(1 - tuning.EVEN_SPREAD**2 / (logs.var() + 1e-9), 0)
        logs += np.log(np.average(np.exp(-logs), weights=known + 1e-6))
        return np.asarray(np.exp(logs / 2).repeat(PART_TICKS))

    def can_split(self, tick: int) -> bool:
        """Whether there is enough calm on each side for a fit."""
        sides = (slice(tick), slice(tick, None))
        return tick > 0 and all(self.part(side).known_s >= tuning.LEAST_CALM_S for side in sides)

    @property
    def is_current(self) -> bool:
        return bool(self.weights[-ticks(tuning.CURRENT_S) :].any())

    @property
    def is_drowned(self) -> bool:
        """Whether its last minute is too loud to track. A fall after a trip must not count so."""
        latest, usual = self.drive[-ticks(tuning.CURRENT_S) :], self.drive[self.weights > 0]
        return not self.is_current and bool(
            np.median(latest) > tuning.DROWNED_NOW * np.median(usual)
        )

    @property
    def span_s(self) -> float:
        return len(self.weights) / TICK_HZ

    @cached_property
    def known_s(self) -> float:
        return float(self.weights @ self.weights) / TICK_HZ

    @property
    def blur_per_s(self) -> float:
        """Each cut widens every peak, just as this much more decay would."""
        return len(runs(self.weights > 0)) / self.known_s

    @cached_property
    def transforms(self) -> Complexes:
        return transform(self.signals * self.weights)

    def spectrum(self, transforms: Complexes | None = None) -> Spectrum:
        """Of its own transforms, or of what a check has made of them."""
        chosen = self.transforms if transforms is None else transforms
        return binned(chosen, self.known_s, self.heeds(BINS_HZ))

    def heeds(self, hz: Floats) -> Flags:
        """False where a tone has been notched out."""
        tones_hz = [tone.hz for tone in self.tones]
        return np.asarray((abs(hz[:, None] - tones_hz) > tuning.TONE_REACH_HZ).all(1))
