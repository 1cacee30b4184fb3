"""A fall's warning is kept from record to record, until the mode reads as safe."""

from types import SimpleNamespace

import numpy as np
import pytest
from support.quiet_grid import records, traces
from support.traces import TIMES_S

from bench.days.score import entries
from swingwatch.estimator.ambient_falls import Falls
from swingwatch.protocol.background import Background
from swingwatch.record import Withheld


def held(ends=(0.4, 7), reason="changing", hz=0.5, **more):
    return Withheld(frequency_hz=hz, reason=reason, damping_range_pct=ends, **more)


FALLEN = held(fell_from_pct=9, may_be_poorly_damped=True)


def warns_last(*readings):
    falls = Falls()
    return [falls.follow([], [each]) for each in readings][-1][0].may_be_poorly_damped


@pytest.mark.slow
def test_je48_a_warning_stays_while_the_mode_sinks():
    for seed in range(8):
        found = records(traces(seed, np.interp(TIMES_S, (500, 800), (10, 1.5))), 640, 1180)
        warns = [any(entry.warns for entry in entries(record)) for record in found]
        assert warns == sorted(warns)


def test_only_a_mode_that_fell_and_has_not_read_as_safe_keeps_a_warning():
    assert warns_last(FALLEN, held(), held())
    assert not warns_last(held(), held())
    assert not warns_last(FALLEN, held((4, 12)), held())
    assert not warns_last(FALLEN, held(hz=0.8))
    assert not warns_last(FALLEN, held(reason="too_few_witnesses"))  # liars could set that range


def test_je48_the_leader_keeps_the_warning_in_what_it_appends(monkeypatch):
    background = Background(SimpleNamespace())
    monkeypatch.setattr(background, "late_swings", lambda _: [])
    for each in (FALLEN, held()):
        solved = SimpleNamespace(series="ambient", modes=[], withheld=[each])
        background.attempt = SimpleNamespace(record=solved)
        assert background.take_results(0)[0].withheld[0].may_be_poorly_damped
