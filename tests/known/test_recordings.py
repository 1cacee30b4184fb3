"""Files that are still misread. Each has a line under "Known issues" in the README."""

import numpy as np
import pytest
from support.forms import SWING_HZ, T, wide

from swingwatch.offline.study import Options, Study

NOISE = np.random.default_rng(0).standard_normal((2, len(T)))


def read(*given):
    return Study(given, Options()).recording


@pytest.mark.xfail(strict=True, reason="IN47: a load that rests on 0 MW is taken as lost samples")
def test_a_load_that_is_switched_off_and_on():
    mw = np.where(T % 2 < 1, 110 + NOISE[0], 0).round()
    table = {"time": T, "Ash F": 60 + SWING_HZ[0], "Ash MW": mw, "Ash Mvar": 50 + NOISE[1]}
    np.testing.assert_allclose(read(table).terminals(0, 0, 60).mw[0], mw)


@pytest.mark.xfail(strict=True, reason="IN48: copies that were filtered apart count as two")
def test_an_export_that_averages_pairs_of_rows(tmp_path):
    hz = 60 + SWING_HZ + 5e-4 * NOISE[0]
    early = wide(tmp_path / "a.csv", time=T[:1200], hz=hz[:, :1200])
    late = wide(tmp_path / "b.csv", time=T[700::2], hz=(hz[:, 700::2] + hz[:, 701::2]) / 2)
    assert len(read(early, late).area_ids) == 6
