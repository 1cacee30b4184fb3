"""A fall's warning is kept from record to record, until the mode reads as safe."""

from types import SimpleNamespace

import numpy as np
import pytest
from support.quiet_grid import records, traces
from support.records import mode
from support.traces import TIMES_S

from bench.days.score import entries
from swingwatch.estimator.ambient_falls import UNLISTED_RECORDS, Falls
from swingwatch.protocol.background import Background
from swingwatch.record import Withheld


def held(ends=(0.4, 7), reason="changing", hz=0.5, **more):
    return Withheld(frequency_hz=hz, reason=reason, damping_range_pct=ends, **more)


FALLEN = held(fell_from_pct=9, may_be_poorly_damped=True)


def warns_last(*readings):
    falls = Falls()
    return [falls.follow([], [each]) for each in readings][-1][1][0].may_be_poorly_damped


@pytest.mark.slow
def test_je48_a_warning_stays_while_the_mode_sinks():
    for seed in range(8):
        found = list(records(traces(seed, np.interp(TIMES_S, (500, 800), (10, 1.5))), 640, 1180))
        warns = [any(entry.warns for entry in entries(each)) for each in found]
        is_low = [any(m.damping_pct < 5 for m in each.modes) for each in found]
        assert np.logical_or(warns, is_low)[warns.index(True) :].all()


def test_only_a_mode_that_fell_and_has_not_read_as_safe_keeps_a_warning():
    assert warns_last(FALLEN, held(), held())
    assert not warns_last(held(), held())
    assert not warns_last(FALLEN, held((5, 12)), held())
    assert warns_last(FALLEN, held((4, 12)), held())
    assert warns_last(FALLEN, held((1.9, 17)), held())
    assert not warns_last(FALLEN, held(hz=0.8))
    assert not warns_last(FALLEN, held(reason="too_few_witnesses"))  # liars could set that range


@pytest.mark.parametrize(("pct", "fell_from_pct"), [(3.9, 9), (6, None)])
def test_je48_a_fallen_mode_keeps_its_mark_if_it_is_certified_under_5_percent(pct, fell_from_pct):
    falls, certified = Falls(), mode(0.5, pct)
    certified.damping_interval_pct = 1.2, pct + 2
    falls.follow([], [FALLEN])
    assert falls.follow([certified], [])[0][0].fell_from_pct == fell_from_pct
    assert falls.follow([], [held()])[1][0].may_be_poorly_damped


def test_je48_the_leader_keeps_the_warning_in_what_it_appends(monkeypatch):
    background = Background(SimpleNamespace())
    monkeypatch.setattr(background, "late_swings", lambda _: [])
    for each in (FALLEN, held()):
        solved = SimpleNamespace(series="ambient", modes=[], withheld=[each])
        background.attempt = SimpleNamespace(record=solved)
        assert background.take_results(0)[0].withheld[0].may_be_poorly_damped


def test_za14_a_fall_is_remembered_across_records_that_do_not_list_its_mode():
    def warns_after(listed, records):
        falls = Falls()
        falls.follow([], [FALLEN])
        for _ in range(records):
            falls.follow([], listed)
        return falls.follow([], [held(reason="too_uncertain")])[1][0].may_be_poorly_damped

    assert warns_after([], 10 * UNLISTED_RECORDS)
    assert warns_after([held(hz=0.8)], UNLISTED_RECORDS)
    assert not warns_after([held(hz=0.8)], UNLISTED_RECORDS + 1)
