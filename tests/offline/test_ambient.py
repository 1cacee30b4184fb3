import numpy as np
from support.traces import swings

from swingwatch.estimator.area.ambient.groups import groups
from swingwatch.offline import analysis
from swingwatch.phasor.recording import open_recording


def test_an_area_that_is_left_out_takes_its_readers_votes_with_it(tmp_path):
    """Its samples reach no other vote, so this is the run that P4 compares with."""
    rng = np.random.default_rng(0)
    mhz = rng.uniform(0.6, 1.4, (10, 3)) @ swings(rng, 30, 30 * 400)
    hz = 60 + (mhz + 0.3 * rng.standard_normal(mhz.shape)) / 1000

    def last_verdict(name, roster):
        np.savez(tmp_path / name, freq_hz=hz, area_of_sensor=np.arange(10), rate=30)
        recording = open_recording([tmp_path / name])
        job = analysis.plan_jobs(recording)[-1]
        return next(analysis.analyze(recording, [job], roster, 1))[1]

    liar = groups(range(10))[0][1]
    honest = [area for area in range(10) if area != liar]
    assert {mode.witnesses for mode in last_verdict("a.npz", range(10)).modes} == {10}
    before = last_verdict("b.npz", honest)
    assert {mode.witnesses for mode in before.modes} == {7}
    hz[liar] = hz[liar, ::-1]
    assert last_verdict("c.npz", honest) == before
