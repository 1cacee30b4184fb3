"""Open bugs of the ledger's elections."""

import re

import pytest
from support.known import xfail_mostly

from tests.ledger.test_healing import bench


@pytest.mark.slow
@xfail_mostly(reason="LG56: a leader that loses packets is replaced only once a read has stalled")
def test_lg56_a_leader_that_loses_a_fifth_of_its_packets_is_always_replaced():
    options = "--kinds", "lossy", "--each", "4", "--round-trips-ms", "2", "2", "2"
    assert int(re.search(r"(\d+) terms", bench("ledger_elections", *options))[1]) >= 4
