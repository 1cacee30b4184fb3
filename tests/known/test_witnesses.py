"""One PMU should be one witness."""

import numpy as np
from support.known import xfail_always

import swingwatch
from tests.phasor.test_same_as import undeclared, watched

RECTANGULAR_INTEGERS = 0


@xfail_always(reason="JS16: witnesses are counted by area, even where two read one PMU")
def test_js16_one_pmu_that_two_areas_read_confirms_no_swing(tmp_path):
    time_s, chance = np.arange(50 * 30) / 30, np.random.default_rng(0)
    hz = chance.normal(0, 5e-4, (10, len(time_s)))
    hz[3] = hz[4] = hz[3] + 0.04 * np.sin(2 * np.pi * 1.3 * time_s)
    angle_rad = np.angle(np.exp(2j * np.pi * hz.cumsum(1) / 30))
    path = tmp_path / "shared.npz"
    np.savez(path, freq_hz=60 + hz, angle_rad=angle_rad, area_of_sensor=range(10), rate=30)
    records = swingwatch.analyze(path).records
    assert not any(notice.confirmed for record in records for notice in record.notices)


@xfail_always(reason="JS15: rectangular integers round an angle to other steps")
def test_js15_a_relabelled_copy_in_rectangular_integers_counts_once():
    assert watched(*undeclared(format=RECTANGULAR_INTEGERS))[0] == 1
