"""Each figure of the window series says up to what time it describes its mode."""

import numpy as np
import pytest
from support.estimates import verdicts_of
from support.tracks import FAULT, HOSTILE, HZ, QUIET, rung, swing

from swingwatch.record import Window

END = 1000


def last_mode(*windows):
    return verdicts_of(windows, HOSTILE)[-1].as_record(Window(END - 20, END)).modes[-1]


@pytest.mark.usefixtures("stated_errors")
@pytest.mark.parametrize(("pct", "windows", "span_s"), [(8, 4, 12), (2, 9, 20), (-1, 9, 20)])
def test_four_fifths_of_the_fitted_energy_lie_before_it(pct, windows, span_s):
    mode = last_mode(QUIET, *FAULT, *[rung(pct)] * windows)
    times_s = np.linspace(END - span_s, END, 2001)
    energies = np.exp(-4 * np.pi * HZ * pct / 100 * (times_s - END))
    share = energies[times_s <= mode.describes_until].sum() / energies.sum()
    assert share == pytest.approx(0.8, abs=0.015)


def test_a_steady_tone_is_described_until_4_s_before_the_end():
    mode = last_mode(*[swing(0)] * 6)
    assert (mode.kind, mode.describes_until) == ("forced", pytest.approx(END - 4, abs=0.1))
