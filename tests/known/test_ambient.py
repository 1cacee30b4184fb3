"""Open bugs of the ambient series."""

import pytest
from support.days import day_warns
from support.known import xfail_mostly

pytestmark = pytest.mark.slow


@xfail_mostly(reason="DY6: a slow mode that drops to just over 5% can warn of a fall")
def test_dy6_a_slow_mode_that_drops_to_6_percent_does_not_warn():
    assert not day_warns("drop", 20)
