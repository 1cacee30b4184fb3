"""The check of P4 fits the samples that an area had."""

import numpy as np
import pytest

from drill.tapped_area import Had


@pytest.mark.parametrize("rows", [[0, 1, 2, 3], [2, 3, 0, 1], [3, 1], []])
def test_each_sensor_keeps_its_own_gaps_in_whatever_order_the_streams_came(rows):
    sent = np.random.default_rng(1).normal(0, 1e-3, (4, 60))
    had = sent[rows]
    for place, row in enumerate(had):
        row[10 + place : 20 + 3 * place] = np.nan
    np.testing.assert_array_equal(Had.of(0, 20, 20.0, had).blank(sent), had)
