"""Gaps are common, so they must cost little."""

from itertools import groupby

import numpy as np
import pytest

from swingwatch import pace
from swingwatch.estimator.area.mending import long_gaps, mend


@pytest.mark.parametrize(("shortest", "at_an_end"), [(6, 1), (16, 3)])
def test_long_gaps_are_marked_and_shorter_ones_at_an_end(shortest, at_an_end):
    rng = np.random.default_rng(0)
    known = rng.random((200, 60)) < rng.random((200, 1)) ** 3
    for row, marked in zip(known, long_gaps(known, shortest, at_an_end), strict=True):
        runs, wanted = [list(run) for _, run in groupby(row)], []
        for at, run in enumerate(runs):
            least = shortest if 0 < at < len(runs) - 1 else at_an_end
            wanted += [not run[0] and len(run) >= least] * len(run)
        assert marked.tolist() == wanted


def test_a_gap_alone_earns_no_sensor_a_search_for_held_values(monkeypatch):
    samples, held, searched = np.random.default_rng(0).normal(60, 1e-3, (5, 840)), pace._held, []
    samples[3, 600:660] = samples[3, 600]
    samples[:, :300] = samples[:, 602:660:3] = np.nan
    monkeypatch.setattr(pace, "_held", lambda *own: searched.append(own) or held(*own))
    assert mend(samples).known[:, 601:660].any(1).tolist() == [True, True, True, False, True]
    assert len(searched) == 1
