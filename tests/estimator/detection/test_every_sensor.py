"""No swing is lost between the sensor and the report, and none is invented."""

from pathlib import Path

import numpy as np
import pytest
from support.swings import assert_finds, swings

from bench.detection.signals import ambient_mhz, watch
from bench.detection.streams import ONSET_S, SWING_MHZ, Case, is_calm
from swingwatch.arrays import RATE_HZ, Terminals
from swingwatch.estimator.area.detection.signals import MAX_SENSORS
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.model import AMPLITUDE_MHZ, HZ
from swingwatch.estimator.report import LocalEstimates
from swingwatch.nodes.area_late import LateWatch
from swingwatch.phasor.recording import open_recording
from swingwatch.signals.resampling import resample

MEASURED = Path(__file__).parents[4] / "shared" / "data" / "measured"


def calm(sensors, seconds=28, noise_mhz=0.5):
    rng = np.random.default_rng(3)
    grid = ambient_mhz(seconds, rng, noise_mhz=0)[0]
    return grid + rng.normal(0, noise_mhz, (sensors, len(grid))), np.arange(len(grid)) / RATE_HZ


def sizes_at(fit, hz, size="mhz"):
    return fit.swings[size][abs(fit.swings["hz"] - hz) < max(0.05, 0.05 * hz)].tolist()


def observed(mhz, terminals=None):
    return Monitor().observe(28, 60 + mhz / 1000, terminals)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [*range(1000, 1024), 5061, 5072])  # two are slow and late
def test_any_streams_show_a_swing_at_one_sensor_and_nothing_before_it(seed):
    case = Case.draw(seed)
    for end, fit in case.watch(SWING_MHZ, until_s=case.due_s + 6):
        if end >= case.due_s:
            assert max(sizes_at(fit, case.hz), default=0) > SWING_MHZ / 2, (case, end)
        elif end <= ONSET_S and fit:
            assert is_calm(fit), (case, end)


def test_a_calm_window_with_holes_gives_no_mode():
    assert all(is_calm(fit) for _, fit in Case.draw(7177).watch(0, until_s=70) if fit)


@pytest.mark.parametrize("place", [0, 64, MAX_SENSORS - 1])
def test_each_of_a_thousand_sensors_is_watched(place):
    mhz, time_s = calm(MAX_SENSORS)
    mhz[place] += 30 * np.sin(2 * np.pi * 1.4 * time_s)
    fit = observed(mhz)
    assert (sizes_at(fit, 1.4), fit.unwatched) == ([pytest.approx(30, rel=0.1)], 0)


def test_each_of_a_thousand_terminals_is_watched():
    mhz, time_s = calm(3)
    mw, mvar = np.random.default_rng(0).normal(300, 0.3, (2, 1000, len(time_s)))
    mw[987] += 20 * np.sin(2 * np.pi * 1.4 * time_s)
    fit = observed(mhz, Terminals(tuple(map(str, range(1000))), mw, mvar, 0 * mw + 200, 0 * mw))
    assert sizes_at(fit, 1.4, "mw") == [pytest.approx(20, rel=0.1)]


def test_swings_near_in_frequency_at_different_sensors_are_all_named():
    mhz, time_s = calm(30)
    for place, hz, size in (3, 1.2, 30), (11, 1.4, 200), (20, 1.55, 30):
        mhz[place] += size * np.sin(2 * np.pi * hz * time_s)
    assert sorted(observed(mhz).swings["hz"]) == pytest.approx([1.2, 1.4, 1.55], abs=0.01)


def test_a_slow_swing_at_one_sensor_of_many_is_named():
    mhz, time_s = calm(60, seconds=90)
    mhz[41] += 30 * np.sin(2 * np.pi * 0.06 * time_s)
    *_, (_, fit) = watch(mhz, Monitor())
    assert sizes_at(fit, 0.06) == [pytest.approx(30, rel=0.15)]


@pytest.mark.parametrize("place", [0, 1], ids=["at it", "beside it"])
def test_a_noisy_sensor_hides_no_swing_that_stands_out(place):
    mhz, time_s = calm(3)
    mhz[0] += np.random.default_rng(0).normal(0, 15, len(time_s))
    size = (30, 8)[place]
    mhz[place] += size * np.sin(2 * np.pi * 0.7 * time_s)
    assert observed(mhz).swings["mhz"].tolist() == [pytest.approx(size, rel=0.2)]


FAULTS = {
    "coarse": lambda mhz, time_s: np.round(mhz / 10) * 10,
    "freezes and thaws": lambda mhz, time_s: np.where(time_s % 20 < 9, 13, mhz),
    "comes and goes": lambda mhz, time_s: np.where(time_s % 20 < 9, np.nan, mhz),
    "leaps": lambda mhz, time_s: mhz + 50 * (time_s > 47),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_faulty_sensor_on_a_calm_grid_is_no_swing(fault):
    mhz, time_s = calm(3, seconds=160)
    mhz[1] = FAULTS[fault](mhz[1] + 4, time_s)
    fits = [fit for _, fit in watch(mhz, Monitor())]
    assert not any(len(fit.swings) or len(fit.modes) for fit in fits)
    assert not fits[-1].stirred


def test_a_swing_at_a_coarse_sensor_is_named():
    mhz, time_s = calm(3, seconds=40)
    mhz[1] = np.round((mhz[1] + 30 * np.sin(2 * np.pi * 0.8 * time_s) * (time_s > 30)) / 10) * 10
    *_, (_, fit) = watch(mhz, Monitor())
    assert sizes_at(fit, 0.8) == [pytest.approx(30, rel=0.15)]


@pytest.mark.skipif(not MEASURED.is_dir(), reason="the outside recordings are absent")
def test_an_area_that_has_just_started_takes_no_real_ambient_swing_for_a_new_one():
    recording = open_recording([MEASURED / "isone_2017-07-20.csv.gz"], MEASURED / "isone_areas.csv")
    start = int(recording.start_s) // 2 * 2
    for area in recording.area_ids:
        monitor = Monitor()
        for end in range(start + 2, start + 42, 2):
            span = area, end - 28, end
            fit = monitor.observe(end, recording.samples(*span), recording.terminals(*span))
            assert not (fit and len(fit.swings))


def test_quiet_counts_the_sensors_that_it_did_not_see():
    mhz, time_s = calm(MAX_SENSORS + 5)
    mhz[0] = np.nan
    mhz[1] = 13  # frozen
    mhz[2, time_s > 10] = np.nan
    mhz[3, time_s > 18] = np.nan  # only late
    mhz[4, time_s % 15 < 0.6] = np.nan
    fit = observed(mhz)
    assert (fit.state, len(fit.swings), fit.unwatched) == ("quiet", 0, 3 + 5)


def test_a_swing_that_came_and_went_while_its_stream_was_held_up_is_reported_afterwards():
    mhz, time_s = calm(2, seconds=60)
    mhz[1] += 30 * np.sin(2 * np.pi * 1.5 * time_s) * (abs(time_s - 43) < 2)
    monitor, arrived = Monitor(), np.where([[False], [True]] & (time_s >= 40), np.nan, mhz)

    def look(end):
        return monitor.observe(end, 60 + arrived[:, (end - 28) * 30 : end * 30] / 1000, None)

    late = LateWatch(look, is_whole=lambda end: False)
    for end in range(28, 50, 2):
        late.closed(end, fit := look(end))
        assert not len(fit.swings)
    arrived = mhz
    late.came_late(40)
    reports = {}
    for end in range(50, 62, 2):
        reports |= late.take_reports()
        late.closed(end, look(end))
        late.tend(end + 1)
    assert 44 in reports and min(reports) > 41
    [swing, *_] = LocalEstimates.read([0], {0: reports[44]}).swings[0]
    assert swing["hz"] == pytest.approx(1.5, abs=0.1) and swing["mhz"] > 15


def test_the_errors_of_regular_bridges_are_no_modes():
    time_s = np.arange(28 * RATE_HZ) / RATE_HZ
    since_s, turns = np.maximum(time_s - 5, 0), 2 * np.pi * np.array([[0.38], [0.72]])
    hz = 60 + 0.02 * (np.exp(-0.04 * turns * since_s) * np.sin(turns * since_s)).sum(0)
    hz[time_s % 3 < 0.3] = np.nan
    assert fit_window(hz[None]).modes[:, HZ] == pytest.approx([0.38, 0.72], abs=0.005)


def burst(rate, jump_rad, at_s):
    """What a PMU's filter makes of a jump of the angle, in Hz."""
    samples = np.arange(70 * rate) - (at_s + 0.01) * rate
    ripples = np.sinc(0.4 * samples) * 0.4 * np.exp(-((samples / 3) ** 2))
    return resample(jump_rad * rate / (2 * np.pi) * ripples[None], rate)


@pytest.mark.parametrize("rate", [10, 25, 30])
@pytest.mark.parametrize("jump_rad", [0.17, -1.05])
@pytest.mark.parametrize("times_s", [[35], [35, 40]])
def test_a_jump_of_the_angle_is_no_ringdown(rate, jump_rad, times_s):
    mhz = calm(1, seconds=70)[0] + sum(1000 * burst(rate, jump_rad, at_s) for at_s in times_s)
    for _, fit in watch(mhz, Monitor()):
        assert not (fit.modes[:, AMPLITUDE_MHZ] > 5).any()


def test_a_ringdown_that_begins_with_a_jump_of_the_angle_is_still_measured():
    samples = swings({2: 60})
    assert_finds(fit_window(samples + burst(25, 1.0, 10)[:, : samples.shape[1]]))
