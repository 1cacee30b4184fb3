"""A study whose powers are in files of their own."""

import numpy as np
from support.archives import table, write
from support.known import xfail_always

from swingwatch import make_study


@xfail_always(reason="QF3: a meter with no frequency counts as an unwatched sensor")
def test_qf3_a_line_in_a_file_of_its_own_is_no_gap(tmp_path):
    write(tmp_path / "in/frequency.csv", 0, 24)
    power = table(0, 24, stations=())
    power["Beech Line 1 MW"] = np.random.default_rng(1).normal(300, 0.2, len(power))
    power.to_csv(tmp_path / "in/power.csv", index=False)
    assert not make_study(tmp_path / "in", tmp_path / "out", jobs=1).findings.gaps
