"""One peak's own swing over time, drawn from a pair's traces with the help of the model."""

import numpy as np

from swingwatch.arrays import Complexes, Floats, Ints
from swingwatch.estimator.area.ambient.spectrum import BINS_HZ, frequencies_hz
from swingwatch.estimator.area.ambient.stretch import Stretch
from swingwatch.estimator.area.ambient.trace import TICK_HZ, gain
from swingwatch.estimator.area.ambient.whittle import LOG_HZ, Model
from swingwatch.estimator.tuning import ambient as tuning

STEP_TICKS = 16
STEP_S = STEP_TICKS / TICK_HZ
BAND_REACH_HZ = 1 / (2 * STEP_S)  # an envelope covers about 0.1 Hz either way


def window(offsets_hz: Floats, reach_hz: float) -> Floats:
    return np.asarray(np.cos(np.pi / 2 * offsets_hz / reach_hz) * (abs(offsets_hz) < reach_hz))


class Envelope:
    """The blend of the traces that holds the peak at unit size, and the least of all else.

    `rows` are the resonances that make up the peak. The first gives its shape.
    """

    def __init__(self, stretch: Stretch, model: Model, rows: Ints) -> None:
        hz, areas = frequencies_hz(stretch.transforms), len(stretch.signals)
        self.offsets_hz = np.fft.fftfreq(2 * (len(hz) - 1) // STEP_TICKS, STEP_S).astype(np.float64)
        centre_hz = np.exp(model.rows[rows[0], LOG_HZ])
        self.bins = (
            np.rint((centre_hz + self.offsets_hz) / hz[1]).clip(1, len(hz) - 1).astype(np.int64)
        )
        self.hz = hz[self.bins]
        self.known = stretch.weights[::STEP_TICKS]
        shape = model.shapes[rows[0] - 1]
        self._own = shape[0]
        blend = np.array([shape[0] / model.powers[0]])
        if areas == 2:
            second = (shape[1] - model.follows * shape[0]) / model.rest
            blend = np.array([blend[0] - model.follows.conj() * second, second])
        precision = model.precision(rows[0])
        blend = blend.conj() / precision
        blend[1:] *= model.turn
        self.band = stretch.transforms[:, self.bins]
        weights = np.array([np.interp(self.hz, BINS_HZ, row) for row in blend])
        self.transform: Complexes = (weights * self.band).sum(0)
        self.modelled = stretch.heeds(self.hz) & (self.hz > tuning.LOWEST_HZ)
        # The density that the model expects of it, and the share of that which is the peak's.
        self.expected = np.interp(self.hz, BINS_HZ, model.colour / precision) * gain(self.hz) ** 2
        self.share = np.interp(self.hz, BINS_HZ, model.peaks[rows - 1].sum(0) * precision).clip(
            0, 1
        )
        # The band as it is in the area in whose own spectrum the peak stands out most.
        powers = [np.interp(centre_hz, BINS_HZ, own) for own in model.powers[:areas]]
        area = np.argmax(abs(shape[:areas]) ** 2 / powers)
        self._plain = self.band[area] / gain(self.hz)
        self._plain_density = np.interp(self.hz, BINS_HZ, model.colour * model.powers[area])

    def filtered(self, response: Floats | float) -> Complexes:
        return np.fft.ifft(self.transform * response)[: len(self.known)]

    def own_swing(self, at_ticks: Ints) -> Complexes:
        """The area's own swing in this peak at those ticks, as an analytic signal."""
        swing = np.interp(at_ticks / STEP_TICKS, range(len(self.known)), self.filtered(self.share))
        return np.asarray(self._own * swing * np.exp(2j * np.pi * self.hz[0] * at_ticks / TICK_HZ))

    def steadiness(self) -> float:
        """How much less its size varies than a mode's would, in deviations.

        Noise makes a mode swell and fade. A tone keeps its size while its frequency strays.
        """
        return self._steadiness(self.transform * self.share, self.expected * self.share**2)

    def band_steadiness(self) -> float:
        """The same of all that lies about the peak, whichever resonance the model gives it to."""
        wide = self.modelled * np.sqrt(window(self.offsets_hz, BAND_REACH_HZ))
        return self._steadiness(self._plain * wide, self._plain_density * wide**2)

    def _steadiness(self, transform: Complexes, density: Floats) -> float:
        sizes = abs(np.fft.ifft(transform)[: len(self.known)])[self.known == 1]
        looks = density.sum() ** 2 / (density @ density) * len(sizes) / len(density)
        unevenness = sizes.var() / np.mean(sizes**2) / (1 - np.pi / 4)  # 1 for Rayleigh's law
        return float(-np.log(unevenness) * np.sqrt(looks))
