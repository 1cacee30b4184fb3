from types import SimpleNamespace

import numpy as np
import pytest
from support.pmu import ORIGIN_S, configuration, frames, run_of, stamped

from swingwatch.nodes.area_samples import AreaSamples
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.clock import ClockCheck, StreamsClock
from swingwatch.phasor.codec.configuration import encode_configuration
from swingwatch.phasor.streams import Inbox, Taken

NOW_S = 1_800_000_000


def arrival_stamps_s(clock_readings_s, pause_s=0):
    area, stamps_s = AreaSamples.__new__(AreaSamples), []
    area._collected_at_s = area._fitted_until_s = 0.0
    area._pause = None
    area.reader = SimpleNamespace(
        take=lambda at_s: stamps_s.append(at_s) or Taken([], [], [], [], [])
    )
    paused_s = []
    area.reader.read = lambda _: paused_s.append(pause_s)
    area._now_s = lambda: now_s + sum(paused_s)
    area.shipper = SimpleNamespace(add=list)
    for now_s in clock_readings_s:
        area._collect(now_s)
    return stamps_s


def test_an_area_whose_clock_was_an_hour_ahead_judges_frames_by_the_corrected_time():
    assert arrival_stamps_s([NOW_S + 3600, NOW_S + 1, NOW_S + 2])[1:] == [NOW_S + 1, NOW_S + 2]


def test_pc32_frames_that_are_read_after_a_pause_arrive_after_it():
    assert arrival_stamps_s([NOW_S], pause_s=22) == [NOW_S + 22]


def test_arrival_times_keep_rising_through_a_small_step_back():
    first, second = arrival_stamps_s([NOW_S, NOW_S - 1])
    assert second > first


def received(error_s, wrong_from_s=0):
    """The runs of 100 s from the area's only stream, whose clock is wrong from that time on."""
    config, check = configuration(), ClockCheck()
    for second in range(100):
        origin_s = ORIGIN_S + error_s * (second >= wrong_from_s)
        batch = "a", encode_configuration(config), frames(config, second, second + 1, origin_s)
        yield from stamped(check, [batch], ORIGIN_S + second + 1)


@pytest.mark.parametrize("wrong_from_s", [0, 5])
@pytest.mark.parametrize("error_s", [4, 18, 37, 40, -40, 3600, -3600, 172_800, -172_800])
def test_frames_with_wrong_stamps_are_kept_but_fill_no_current_window(error_s, wrong_from_s):
    buffer, clock, runs = SampleBuffer(200), StreamsClock(), list(received(error_s, wrong_from_s))
    for run in runs:
        buffer.add(run)
        clock.add(run)
    assert sum(len(run.times_s) for run in runs) == 3000
    assert not np.isfinite(buffer.samples(ORIGIN_S + 80, ORIGIN_S + 100)).any()
    assert clock.time_s(ORIGIN_S + 100) == pytest.approx(ORIGIN_S + 100 + error_s, abs=0.1)


def test_frames_that_are_a_second_early_are_used():
    buffer = SampleBuffer(200)
    for run in received(1):
        buffer.add(run)
    assert np.isfinite(buffer.samples(ORIGIN_S + 80, ORIGIN_S + 100)).all()


def test_a_dead_or_frozen_stream_tells_no_time():
    config, clock = configuration(), StreamsClock()
    clock.add(run_of(config, frames(config, 0, 1)))
    assert clock.time_s(ORIGIN_S + 2) and clock.time_s(ORIGIN_S + 5) is None
    for second in range(2, 8):
        clock.add(run_of(config, frames(config, 0.9, 1), arrival_s=ORIGIN_S + second))
    assert clock.time_s(ORIGIN_S + 7) is None


@pytest.mark.parametrize("has_died", [True, False])
def test_a_stream_that_died_as_another_jumped_does_not_hide_the_jump(has_died):
    config, clock = configuration(), StreamsClock()
    for stream in "ab":
        clock.add(run_of(config, frames(config, 0, 1), stream=stream))
    stamps_s = {"a": [ORIGIN_S + 41] * 3} | ({} if has_died else {"b": [ORIGIN_S + 1.4]})
    assert clock.glance_s(stamps_s, ORIGIN_S + 1.4) == ORIGIN_S + (41 if has_died else 1.4)


def test_a_glance_gives_the_last_stamp_and_takes_no_frame():
    config, inbox = configuration(), Inbox("a")
    assert inbox.last_stamps_s() == []
    for second in range(2):
        inbox.keep([run_of(config, frames(config, second, second + 1))], [])
    assert inbox.last_stamps_s()[-1] == pytest.approx(ORIGIN_S + 2 - 1 / 30, abs=0.01)
    assert len(inbox.take()[0][0].times_s) == 60


@pytest.mark.parametrize("place", [0, 15, 28, 29])
def test_tm20_a_stray_stamp_is_not_the_streams_time(place):
    config, check, clock, inbox = configuration(), ClockCheck(), StreamsClock(), Inbox("a")
    encoded, stray_s = encode_configuration(config), 1 + place / 30
    for run in stamped(check, [("a", encoded, frames(config, 0, 1))], ORIGIN_S + 1):
        clock.add(run)
    for number in range(30):
        from_s = 1 + number / 30
        origin_s = ORIGIN_S + 3600 * (from_s == stray_s)
        inbox.keep([run_of(config, frames(config, from_s, from_s + 1 / 30, origin_s))], [])
    now = pytest.approx(ORIGIN_S + 2, abs=0.1)
    assert clock.glance_s({"a": inbox.last_stamps_s()}, ORIGIN_S + 2) == now
    for run in check.stamp(inbox.take()[0], ORIGIN_S + 2):
        clock.add(run)
    assert clock.time_s(ORIGIN_S + 2) == now
