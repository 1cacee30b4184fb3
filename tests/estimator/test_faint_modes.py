"""A mode that too few areas see to list has only its notice to warn of it."""

import numpy as np
import pytest
from scipy.signal import lfilter
from support.known import xfail_always

import swingwatch


@pytest.mark.parametrize(
    "seed", [0, pytest.param(2, marks=xfail_always(reason="SO1: neither odds nor fit is sure"))]
)
def test_so1_a_faint_mode_under_3_percent_beside_larger_ones_gets_a_warning(tmp_path, seed):
    time_s, chance = np.arange(110 * 30) / 30, np.random.default_rng(seed)
    since_s = np.clip(time_s - 90, 0, None)
    mhz = chance.normal(0, 0.5, (3, len(time_s)))
    for hz, pct, size_mhz, ambient_mhz in (0.5, 2.9, 14, 1), (0.3, 7, 20, 1), (0.85, 8, 15, 0.5):
        pole = (-pct / 100 + 1j) * 2 * np.pi * hz
        ambient = lfilter([1], [1, -np.exp(pole / 30)], chance.normal(size=len(time_s))).real
        mhz += size_mhz * np.exp(pole * since_s).imag + ambient_mhz * ambient / ambient.std()
    path = tmp_path / "faint.npz"
    np.savez(path, freq_hz=60 + mhz / 1000, area_of_sensor=[0, 0, 0], rate=30)
    notices = (notice for record in swingwatch.analyze(path).records for notice in record.notices)
    assert "poorly_damped" in {each.kind for each in notices if abs(each.frequency_hz - 0.5) < 0.05}
