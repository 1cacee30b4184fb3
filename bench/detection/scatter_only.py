"""A rejected trend: the stretch is chosen by its scatter alone, with no test of one exponential.

It warns sooner of a plant that grows through a ringdown. But smoothing turns an onset into a clean
growth, so it gave three times the false warnings: journal/warnings.md.
"""

import math

import numpy as np

from swingwatch.estimator.area.detection.envelope import (
    LAGS,
    SMOOTHINGS,
    UNKNOWN,
    EnvelopeTrend,
    SwingEnvelope,
)
from swingwatch.estimator.tuning.detection import LEAST_TREND_S
from swingwatch.signals.swing import same_swing


class ScatterOnlyEnvelope(SwingEnvelope):
    def trend(self, ambient: float, most_s: float) -> EnvelopeTrend:
        hop_s, trends = self._hop_s, [UNKNOWN]
        phasors = self._phasors[: max(int(most_s / hop_s) - 1, 0)]
        for smoothing, lag in zip(SMOOTHINGS, LAGS, strict=True):
            least = max(2 * lag, round(LEAST_TREND_S / hop_s))
            if len(phasors) < least + len(smoothing):
                break
            smooth = np.convolve(phasors, smoothing, "valid")
            steps = np.convolve(np.log(smooth[:-1] / smooth[1:]), np.ones(lag), "valid")
            for span in range(least, len(smooth)):
                own = steps[: span - lag + 1]
                if same_swing(self._hz, self._hz + own.imag.mean() / (2 * math.pi * lag * hop_s)):
                    growth = min(own.real.mean(), np.median(own.real)) / lag
                    error = math.sqrt(own.var() / (2 * lag * (span - lag)))
                    trends.append(EnvelopeTrend(growth / hop_s, error / hop_s, span * hop_s))
        return min(trends, key=lambda trend: trend.error_per_s)
