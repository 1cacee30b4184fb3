"""The bank's reading of one view in one window, against the ambient level."""

import numpy as np

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.area.detection import bank
from swingwatch.estimator.area.detection.ambient_level import AmbientLevel
from swingwatch.estimator.area.detection.envelope import SwingEnvelope, amplitudes
from swingwatch.estimator.area.detection.peaks import SpectralPeak, find_peaks
from swingwatch.estimator.area.detection.signals import MHZ, MVAR, MW, SAMPLES, Channels, View
from swingwatch.estimator.tuning.detection import (
    BAND_MARGIN,
    FULL_COVERAGE,
    LEAST_COVERAGE,
    STIRRED_OVER_AMBIENT,
)

MAX_SEARCHED_ROWS = 3


class BankReading:
    def __init__(
        self, view: View, level: AmbientLevel, channels: Channels, band_hz: tuple[float, float]
    ) -> None:
        self.view, self._channels, self._level = view, channels, level
        self._band_hz = band_hz[0] / BAND_MARGIN, band_hz[1] * BAND_MARGIN
        self._hz = bank.TURNS * view.rate_hz
        self._coverage = bank.coverage(view)
        self._seen = self._coverage[:, -1] > LEAST_COVERAGE
        if (new := self._seen & level.lacks_floor).any():
            self._learn_floor(new, calm=False)
        self._ambient = level.amplitudes(channels.quantities)
        self._row_powers = bank.powers(view)
        self._powers = view.by_channel(self._row_powers)
        self._ratios = np.sqrt(self._powers) / self._ambient * (self._coverage > LEAST_COVERAGE)
        in_band = (self._hz > self._band_hz[0]) & (self._hz < self._band_hz[1])
        self._stirred = (self._ratios > STIRRED_OVER_AMBIENT) & in_band
        self.is_stirred = bool(self._stirred.any())

    def rows_to_search(self, followed: list[tuple[str, float]]) -> list[int]:
        """The clearest row at each filter that is stirred, or had a swing in the last window."""
        ratios, names = self._ratios * self._stirred, self._channels.names
        for name, hz in followed:
            if name in names and self._band_hz[0] <= hz <= self._band_hz[1]:
                cell = names.index(name), abs(np.log(self._hz / hz)).argmin()
                ratios[cell] = max(ratios[cell], STIRRED_OVER_AMBIENT)
        if not ratios.any():
            return []
        best, sensors = np.r_[0, ratios.max(0), 0], self.view.sensors
        tops = np.flatnonzero((best[1:-1] > best[:-2]) & (best[1:-1] >= best[2:]))
        rows: dict[int, int] = {}
        for place in tops[np.argsort(-best[tops + 1])]:
            channel = int(ratios[:, place].argmax())
            loudest_sensor = int(self._row_powers[:sensors, place].argmax())
            rows.setdefault(channel, sensors - 1 + channel if channel else loudest_sensor)
        return list(rows.values())[:MAX_SEARCHED_ROWS]

    def peaks(self, row: int) -> list[SpectralPeak]:
        view, channel = self.view, self.view.channel_of(row)
        band = self._band_hz[0] / view.rate_hz, self._band_hz[1] / view.rate_hz
        return find_peaks(view.changes[row], self._reach(channel), self._ambient[channel], band)

    def ambient_at(self, row: int, hz: float) -> float:
        return float(np.interp(hz, self._hz, self._ambient[self.view.channel_of(row)]))

    def envelope(self, row: int, hz: float) -> SwingEnvelope:
        view, known = self.view, self.view.known[self.view.channel_of(row)]
        return SwingEnvelope(view.changes[row], known, hz / view.rate_hz, view.rate_hz)

    def amplitudes(self, peak: SpectralPeak) -> Floats:
        """Each row's. A swing younger than three cycles is measured over its own life."""
        most = min(round(1.5 / peak.width), self._reach(0))
        return amplitudes(self.view.changes, peak.turns, self.view.rate_hz, most)

    def loudest(self, sizes: Floats) -> list[float]:
        """In mHz, MW and Mvar, from each row's size. NaN for what is not metered."""
        sizes, quantities = self.view.by_channel(sizes), self._channels.quantities
        return [np.fmax.reduce(sizes[quantities == q], initial=np.nan) for q in (MHZ, MW, MVAR)]

    def teach(self, swings_hz: list[float], floor_is_due: bool) -> None:
        usable = (self._coverage > FULL_COVERAGE) & (self._ratios < STIRRED_OVER_AMBIENT)
        for hz in swings_hz:
            usable &= abs(np.log2(self._hz / hz)) > 1
        self._level.learn_mean(self._powers, usable)
        if floor_is_due:
            calm = not swings_hz and not self.is_stirred
            self._learn_floor(self._seen, calm)

    def _learn_floor(self, channels: Flags, calm: bool) -> None:
        self._level.learn_floor(bank.floor_powers(self.view), channels, calm)
        self._level.noise_powers = bank.noise_powers(self.view)

    def _reach(self, channel: int) -> int:
        return SAMPLES - int(self.view.known[channel].argmax())
