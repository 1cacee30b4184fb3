from types import SimpleNamespace

import pytest
from support.gateway import mode, record

from swingwatch.cli.terminal import describe_overdue
from swingwatch.events.lines import describe
from swingwatch.gateway import clock
from swingwatch.gateway.overdue import overdue
from swingwatch.record import Withheld

TRUE_S = 1_800_000_000


@pytest.fixture
def machine(monkeypatch):
    """Its wall clock is an hour fast."""
    machine = SimpleNamespace(uptime_s=0.0)
    machine.monotonic = lambda: machine.uptime_s
    machine.time = lambda: TRUE_S + 3600 + machine.uptime_s
    monkeypatch.setattr(clock, "time", machine)
    return machine


@pytest.mark.parametrize("errors_s", [(0,), (0, 0), (0, 0, -500), (500, 0, 0)])
def test_a_wrong_clock_is_outvoted(machine, errors_s):
    cluster = clock.ClusterClock()
    for source, error_s in enumerate(errors_s):
        cluster.report(str(source), TRUE_S + error_s, TRUE_S + error_s)
    machine.uptime_s += 900
    assert cluster.now_s() == TRUE_S + 900


def test_reports_that_queued_during_a_pause_do_not_turn_time_back(machine):
    cluster = clock.ClusterClock()
    cluster.report("a", TRUE_S, TRUE_S)
    machine.uptime_s += 60
    for half_seconds in range(100):
        cluster.report("a", TRUE_S + half_seconds / 2, TRUE_S)
        assert cluster.now_s() == TRUE_S + 60


def test_a_source_that_corrects_itself_is_followed(machine):
    cluster = clock.ClusterClock()
    cluster.report("a", TRUE_S + 100, TRUE_S + 100)
    for _ in range(10):
        machine.uptime_s += 0.5
        cluster.report("a", TRUE_S + machine.uptime_s, TRUE_S)
    assert cluster.now_s() == TRUE_S + 5


def test_a_line_says_what_was_measured_and_what_was_not():
    withheld = [Withheld(frequency_hz=0.62, reason="x", may_be_poorly_damped=True)]
    assert describe(record(TRUE_S, mode(damping=-2), withheld=withheld, version=2)) == (
        "08:00:00Z  [version 2]  0.250 Hz -2.0% (-2.6 to -1.4) GROWING"
        "  [withheld 0.62 Hz, may be poorly damped]"
    )
    assert describe(record(1200, series="ambient")).startswith(
        " 1200 s  [ambient, 20 min]  no trustworthy estimate (quiet)."
    )
    assert describe(record(1200, series="ambient", reason="too_uncertain")).endswith(
        "(too_uncertain). No mode is precise enough yet."
    )
    fallen = Withheld(frequency_hz=0.4, reason="changing", damping_range_pct=(1.2, 9), span_s=130)
    assert describe(record(1200, series="ambient", withheld=[fallen])).endswith(
        "[withheld 0.40 Hz, 1.2 to 9.0%, last 2 min]"
    )
    assert "OVERDUE, no trustworthy estimate" in describe_overdue(overdue(TRUE_S))
