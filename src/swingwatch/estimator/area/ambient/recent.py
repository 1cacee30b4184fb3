"""What the last 19 minutes of the traces show at a vote's frequency: the area's own part in the
mode, and whether the swing is a tone. The spectra are made once for each fit."""

import numpy as np
from scipy import fft

from swingwatch.arrays import Complexes, Flags, Floats, medians
from swingwatch.estimator.area.ambient.trace import PIECE_TICKS, TICK_HZ, all_known, gain, ticks
from swingwatch.estimator.model import DAMPING_PCT, HZ, SUSTAINED
from swingwatch.estimator.outlooks import PHASES
from swingwatch.estimator.tuning import ambient as tuning

SHAPE_BAND = 0.1  # the damping ratio of the filter through which a mode's shape is read
RAYLEIGH_SCATTER = (4 / np.pi - 1) ** 0.5  # the deviation of a mode's size, over its mean
LINES, STEP = 4096, 4  # a swing is narrow in frequency, so every fourth tick of it is enough
_ENDS = slice(PIECE_TICKS // STEP - 1, None, PIECE_TICKS // STEP)  # the last step of each piece
_DELAY = np.exp(-2j * np.pi * fft.fftfreq(LINES)).astype(np.complex64)  # by one tick


class Recent:
    def __init__(self, traces: Floats) -> None:
        latest = traces[:, -PHASES * PIECE_TICKS :]
        known = all_known(latest)
        self.pieces_in_gap = int(np.argmax(known[::-1])) // PIECE_TICKS  # at the end
        self._own, self._known = traces[0], known[STEP - 1 :: STEP]
        self._scales = np.max(abs(latest), 1, where=known, initial=1e-9)
        signals = (np.where(known, latest, 0) / self._scales[:, None]).astype(np.float32)
        self._lines = fft.fft(signals, LINES) * _DELAY.conj() ** (STEP - 1) / STEP

    def swings(self, blends: Complexes, hz: Floats) -> Complexes:
        """[2, mode, step]: the swing near each frequency in the own trace, and in its blend."""
        poles = np.exp((1j - SHAPE_BAND) * 2 * np.pi * hz[:, None] / TICK_HZ).astype(np.complex64)
        stage = 1 - poles * _DELAY
        stage = stage.conj() * ((1 - abs(poles)) / np.square(abs(stage)))
        gains = np.square(stage)  # two stages keep the neighbours out better than one
        blended = (blends.conj() * self._scales).astype(np.complex64) @ self._lines
        both = np.array([gains * self._lines[0], gains * blended])
        folded = both.reshape(2, len(hz), STEP, LINES // STEP).sum(2)
        return np.asarray(fft.ifft(folded)[..., : len(self._known)])

    def own_shares(
        self, own: Complexes, modes: Complexes, votes: Floats
    ) -> tuple[Floats, Floats, Floats]:
        """The area's amplitude in each mode, that in standard errors, and its phase after each
        piece."""
        known, turns = self._known, 2 * np.pi * votes[:, HZ] / TICK_HZ
        both = np.square([abs(own), abs(modes)])
        (own_powers, powers), (usual_own, usual) = both, medians(both.compress(known, 2))
        weights = known / (own_powers + 4 * usual_own[:, None] + 1e-30)
        together, power = np.vecdot(modes, weights * own), np.vecdot(weights, powers)
        coherence = abs(together) / np.sqrt(power * np.vecdot(weights, own_powers))
        errors = (coherence - tuning.LEAKED) * np.sqrt(SHAPE_BAND * turns * STEP * known.sum())
        shares, width = together / power, votes[:, DAMPING_PCT] / 100 / SHAPE_BAND
        passed = (2 + width) / (2 * (1 + width) ** 2)  # the share of the mode's power
        sizes = 2 * abs(shares) * np.sqrt(usual / np.log(2) / passed) / gain(votes[:, HZ])
        phases = np.nan_to_num(np.angle(shares[:, None] * modes[:, _ENDS]))
        codes = 1 + np.rint(phases / (2 * np.pi) * 255) % 255
        return sizes * self._scales[0], errors, codes * known[_ENDS]

    def are_too_steady(self, modes: Complexes, votes: Floats) -> Flags:
        """Load noise makes a mode's size scatter by a known share. A tone's size scatters less,
        even if it wanders too far for the network to tell. Each time of decay is one sample."""
        sizes = abs(modes).compress(self._known, 1)
        decays_a_step = 2 * np.pi * votes[:, HZ] * votes[:, DAMPING_PCT] / 100 / TICK_HZ * STEP
        found = np.zeros(len(votes), bool)
        for part in (1, 2, 4):
            own = sizes[:, -sizes.shape[1] // part :]
            scatters = np.sqrt((np.vecdot(own, own) * own.shape[1] / own.sum(1) ** 2 - 1).clip(0))
            decays = own.shape[1] * decays_a_step
            found |= (RAYLEIGH_SCATTER - scatters) * np.sqrt(decays) > tuning.TOO_STEADY
        return found

    def tones(self, tones_hz: Floats) -> list[tuple[float, ...]]:
        """The lines in the area's own latest samples, near these frequencies."""
        if not len(tones_hz):
            return []
        latest = np.nan_to_num(self._own[-ticks(tuning.TONE_S) :])
        window, hz = np.hanning(len(latest)), np.fft.rfftfreq(4096, 1 / TICK_HZ)
        sizes = 2 * abs(np.fft.rfft(latest * window, 4096)) / window.sum()
        is_near = (abs(hz - tones_hz[:, None]) < tuning.TONE_REACH_HZ).any(0)
        tones: list[tuple[float, ...]] = []
        while is_near.any():
            line = np.flatnonzero(is_near)[sizes[is_near].argmax()]
            apart = abs(hz - hz[line])
            if sizes[line] > tuning.LINE_OVER_RING * medians(sizes[apart < 0.15]):
                tones.append((hz[line], sizes[line] / gain(hz[line]), 0, SUSTAINED))
            is_near &= apart > 3 * tuning.TONE_REACH_HZ
        return tones
