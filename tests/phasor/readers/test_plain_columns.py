"""The test that spares a column the search for fillers must never hide one."""

import numpy as np

from swingwatch.phasor.readers.fillers import are_plain, filled_runs


def test_a_plain_column_has_no_filled_run() -> None:
    rng = np.random.default_rng(1)
    values = 60 + rng.normal(0, 0.002, (3000, 40))
    for row in values:
        row[:] = row.round(rng.integers(2, 7))
        for _ in range(rng.integers(3)):
            row[rng.integers(40) :][: rng.integers(1, 5)] = rng.choice([59, 60, 60.01, -1, 0])
    plain = are_plain(values, np.full(len(values), np.nan), 10)
    filled = np.array([filled_runs(row, "frequency").any() for row in values])
    assert plain.sum() > 500 and filled.sum() > 500
    assert not (plain & filled).any()
