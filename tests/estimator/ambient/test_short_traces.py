import numpy as np

from swingwatch.estimator.area.ambient.estimate import fit_traces


def test_an_area_that_has_only_just_started_gives_no_ambient_mode():
    for ticks in range(1, 60):
        trace = np.r_[np.full(3000, np.nan), np.random.default_rng(ticks).normal(size=ticks)]
        assert not len(fit_traces(trace, trace).local.modes)
