"""Gaps are common, so they must cost little, and none may crash an area."""

from functools import partial
from itertools import groupby

import numpy as np
import pytest
from support.pmu import ORIGIN_S, configuration, frames, run_of, swing

from swingwatch.estimator.area.ambient.trace import make_piece, newest_piece
from swingwatch.estimator.area.mending import long_gaps, mend
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.turns import Turns
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import ALL_FLOAT_POLAR, Phasor
from swingwatch.signals import pace

LINE = Phasor("V1"), Phasor("I1", is_current=True)


@pytest.mark.parametrize(("shortest", "at_an_end"), [(6, 1), (16, 3)])
def test_long_gaps_are_marked_and_shorter_ones_at_an_end(shortest, at_an_end):
    rng = np.random.default_rng(0)
    known = rng.random((200, 60)) < rng.random((200, 1)) ** 3
    for row, marked in zip(known, long_gaps(known, shortest, at_an_end), strict=True):
        runs, wanted = [list(run) for _, run in groupby(row)], []
        for at, run in enumerate(runs):
            least = shortest if 0 < at < len(runs) - 1 else at_an_end
            wanted += [not run[0] and len(run) >= least] * len(run)
        assert marked.tolist() == wanted


def test_a_gap_alone_earns_no_sensor_a_search_for_held_values(monkeypatch):
    samples, held, searched = np.random.default_rng(0).normal(60, 1e-3, (5, 840)), pace._held, []
    samples[3, 600:660] = samples[3, 600]
    samples[:, :300] = samples[:, 602:660:3] = np.nan
    monkeypatch.setattr(pace, "_held", lambda *own: searched.append(own) or held(*own))
    assert mend(samples).known[:, 601:660].any(1).tolist() == [True, True, True, False, True]
    assert len(searched) == 1


def odd_sensors(rng, rate):
    """28 s of a noisy one, a smooth one, two coarse ones, a slow one and a frozen one."""
    hz = 60 + swing(np.arange(28 * rate) / rate, 6)[0]
    hz += rng.normal(size=hz.shape) * [[1e-3], [0], [1e-4], [0], [1e-3], [0]]
    hz[2], hz[3], hz[4], hz[5] = hz[2].round(3), hz[3].round(2), hz[4, ::6].repeat(6), 60.01
    return hz


def test_a_stream_may_begin_at_any_sample():
    samples = odd_sensors(np.random.default_rng(0), 30)
    for first in [*range(0, 700, 20), *range(700, 841)]:
        samples[:, :first] = np.nan
        assert mend(samples).rates_hz[0] == 30


@pytest.mark.slow
@pytest.mark.parametrize("form", [ALL_FLOAT_POLAR, 0], ids=["floats", "integers"])
@pytest.mark.parametrize("rate", [30, 60])
def test_no_pattern_of_lost_frames_crashes_an_area(rate, form, seed=0):
    rng, at = np.random.default_rng(seed), np.arange(28 * rate)
    config = configuration(6, rate, format=form)
    content = frames(config, 0, 28, frequency_hz=odd_sensors(rng, rate))
    sent = np.frombuffer(content, np.uint8).reshape(len(at), -1)
    patterns = [at >= len(at) - count for count in {*np.geomspace(1, len(at), 25).astype(int)}]
    for length in rng.integers(1, 2 ** rng.integers(1, 9, 15)):
        patterns.append((rng.random(len(at)) < rng.random())[at // length] | (at == length))
    for has_come in patterns:
        buffer, span, turns = SampleBuffer(60), (ORIGIN_S, end := ORIGIN_S + 28), Turns(0, 40)
        buffer.add(run_of(config, sent[has_come].tobytes()))
        turns.draft(samples := buffer.samples(*span))
        make_piece(buffer.samples, newest_piece(end))
        in_turn = partial(turns.fit, end, samples)
        fit = Monitor().observe(end, samples, None, in_turn, buffer.readings(*span))
        if has_come[-10 * rate :].all():
            assert abs(fit.swings["hz"] - 0.7).min() < 0.05


@pytest.mark.parametrize("newest", [1, 3, 10, 25])
def test_a_starved_area_lives_through_a_window_of_two_brief_bursts(newest):
    """The older burst makes it learn its levels, from the few samples of the newer."""
    rng, config = np.random.default_rng(0), configuration(3, phasors=LINE)
    hz = rng.normal(60, 1e-3, (3, 840))
    amperes, rad = rng.normal(400, 1, hz.shape), rng.normal(0, 1e-3, hz.shape)
    content = frames(config, 0, 28, frequency_hz=hz, angle_rad=rad, currents=(amperes, -rad))
    sent, span = np.frombuffer(content, np.uint8).reshape(840, -1), (ORIGIN_S, ORIGIN_S + 28)
    for older in 11, 60:
        buffer, monitor = SampleBuffer(100), Monitor()
        buffer.add(run_of(config, sent[np.r_[150 : 150 + older, -newest:0]].tobytes()))
        given = buffer.samples(*span), buffer.terminals(*span)
        assert monitor.observe(span[1], *given, readings=buffer.readings(*span)) is None
        monitor.detector.learn()
