"""A minute after any faults end, the receiver and both gateways hold the same alarms."""

import pytest

from bench.simulation.plan import Fault, Plan
from bench.simulation.runs import simulate


@pytest.mark.slow
def test_gateways_that_lose_their_disks_in_an_outage_leave_no_alarm_behind():
    faults = [
        Fault("stall-ledger", for_s=75),
        Fault("receiver-down", for_s=12, after_s=20),
        Fault("empty-disk", "gateway-0", after_s=50),
        Fault("kill", "gateway-1", after_s=70, for_s=12),
    ]
    outcome = simulate(Plan(1, [faults]))
    assert outcome.breaches == [] and outcome.counts["Posted"]
