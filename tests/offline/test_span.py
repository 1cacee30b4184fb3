import numpy as np
import pandas as pd
import pytest
from scipy import signal

import swingwatch


@pytest.mark.slow
def test_from_and_to_give_the_records_of_a_file_that_holds_only_that_span():
    times_s, rng, omega = np.arange(1700) / 10, np.random.default_rng(1), 2 * np.pi * 0.6
    mode = signal.bilinear([0, 1, 0], [1, 2 * 0.02 * omega, omega**2], 10)
    swing = signal.lfilter(*mode, rng.standard_normal(len(times_s)))
    hz = 60 + np.outer(1e-3 * swing / swing.std(), [1, -0.8, 0.9])
    table = pd.DataFrame(hz + 2e-4 * rng.standard_normal(hz.shape), times_s, list("ABC"))
    cut = swingwatch.analyze(table[(times_s >= 10) & (times_s < 160)]).records
    chosen = swingwatch.analyze(table, from_=10, to=160).records

    def outline(records):
        return [(record.series, record.window, record.status, record.reason) for record in records]

    assert outline(chosen) == outline(cut)
    assert "ambient" in {record.series for record in chosen}
