"""Question 1 in one area: what is named, how soon, and what the ambient level does."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.signal import lfilter

from bench.detection.signals import SHAPES, ambient_mhz, level_mhz, rung_by_noise_mhz, watch
from swingwatch.arrays import RATE_HZ, Terminals
from swingwatch.estimator.area.detection.ambient_level import AmbientLevel
from swingwatch.estimator.area.detection.detector import Detector
from swingwatch.estimator.area.detection.reading import BankReading
from swingwatch.estimator.area.detection.signals import FAST, SAMPLES, SlowHistory, channel_names
from swingwatch.estimator.area.mending import mend
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.model import OSCILLATING, SWING, SWING_KINDS, LocalFit
from swingwatch.estimator.report import LocalEstimates, encode_report


def day(seconds, seed=0, loudness=1.0):
    mhz = ambient_mhz(seconds, np.random.default_rng(seed), loudness)
    return mhz, np.arange(mhz.shape[1]) / RATE_HZ


def tone(time_s, hz, from_s=0):
    return np.sin(2 * np.pi * hz * (time_s - from_s)) * (time_s >= from_s)


def near(fit, hz, split_hz=0):
    return fit.swings[abs(fit.swings["hz"] - hz) < min(max(0.05, 0.05 * hz), hz / 3) + split_hz]


def sightings(detector, mhz, ends):
    """Without the fit, which is most of a window's cost."""
    for end in ends:
        samples = 60 + mhz[:, (end - 28) * RATE_HZ : end * RATE_HZ] / 1000
        found, *_ = detector.look(end, mend(samples), None, lambda: False)
        yield [sighting.hz for sighting in found]


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("hz", [0.05, 0.25, 1.1, 2.3])
def test_a_swing_of_any_shape_is_named_soon_and_stays_named(shape, hz):
    mhz, time_s = day(100 + round(4 / hz) + 20)
    rng, first = np.random.default_rng(1), 100 * RATE_HZ
    mhz[:, first:] += 8 * level_mhz(mhz, hz) * SHAPES[shape](time_s[:-first], hz, rng)
    split_hz = hz / 40 * (shape == "beating")  # it is two tones, this far to each side
    named = {end: len(near(fit, hz, split_hz)) > 0 for end, fit in watch(mhz, Monitor())}
    assert not any(named[end] for end in named if end <= 100)
    assert all(named[end] for end in named if end >= 100 + 2 / hz + 2)


@pytest.mark.parametrize("hz", [0.08, 0.3, 1.13, 4.5])
@pytest.mark.parametrize(
    ("pct", "kind"), [(-1.5, "growing"), (0, "sustained"), (1.5, "poorly_damped")]
)
def test_a_swing_has_its_true_frequency_amplitude_and_trend(hz, pct, kind):
    lasts_s = 2 * round(max(14, 8 / hz) / 2)
    mhz, time_s = day(40 + lasts_s, loudness=0.2)
    rate = -pct / 100 * 2 * np.pi * min(hz, 1.5)
    mhz += 20 * np.exp(rate * np.maximum(time_s - time_s[-1], -lasts_s)) * tone(time_s, hz, 40)
    (swing,) = near(list(watch(mhz, Monitor()))[-1][1], hz)
    middle_ago_s = max(3 / hz, 4) / 2
    assert swing["hz"] == pytest.approx(hz, abs=0.01)
    assert swing["mhz"] == pytest.approx(20 * np.exp(-rate * middle_ago_s), rel=0.1)
    is_nearly_steady = pct > 0 and hz > 4  # it loses only 3% in a cycle
    assert SWING_KINDS[swing["kind"]] in ({kind, "sustained"} if is_nearly_steady else {kind})


def test_five_millihertz_is_named_in_a_recordings_first_window():
    mhz, time_s = day(20)
    ((_, fit),) = watch(mhz + 5 * tone(time_s, 0.7), Monitor())
    assert len(near(fit, 0.7)) == 1


@pytest.mark.parametrize("hz", [0.05, 0.07])
def test_a_slow_swing_stirs_a_new_area_before_it_can_be_named(hz):
    mhz, time_s = day(50, loudness=0.5)
    fits = dict(watch(mhz + 5 * tone(time_s, hz), Monitor()))
    assert all(fit.stirred for end, fit in fits.items() if end >= 1.5 / hz)


@pytest.mark.parametrize("loudness", [0.1, 1, 3])
def test_load_noise_is_no_swing(loudness):
    mhz, _ = day(1200, seed=5, loudness=loudness)
    found = list(sightings(Detector(), mhz, range(28, 1200, 2)))
    learning = 30 if loudness > 1 else 0  # until it has learnt better, 5 mHz is a swing
    assert not any(found[learning:])


def test_steps_spikes_and_a_fall_in_frequency_are_no_swings():
    mhz, time_s = day(160)
    mhz += 30 * (time_s > 50) - 60 * (1 - np.exp(-np.maximum(time_s - 110, 0) / 6))
    mhz[0, [2400, 2430]] += 200
    assert not any(len(fit.swings) for _, fit in watch(mhz, Monitor()))


def test_a_hum_near_ten_hertz_folds_into_no_swing():
    mhz, time_s = day(80)
    assert not any(len(fit.swings) for _, fit in watch(mhz + 100 * tone(time_s, 9.6), Monitor()))


@pytest.mark.parametrize("rise_s", [1, 5000], ids=["sudden", "creeping"])
def test_a_swing_that_lasts_for_hours_is_not_taken_for_ambient(rise_s):
    mhz, time_s = day(7200)
    mhz += 10 * np.clip((time_s - 600) / rise_s, 0, 1) * tone(time_s, 0.62)
    found = list(sightings(Detector(), mhz, range(30, 7200, 10)))
    assert all(hz == [pytest.approx(0.62, abs=0.02)] for hz in found[-100:])


def test_a_grid_that_grows_noisier_is_quiet_again():
    mhz, time_s = day(4000)
    mhz *= np.where(time_s < 600, 0.5, 2.5)
    found = list(sightings(Detector(), mhz, range(28, 4000, 2)))
    assert any(found) and not any(found[-600:])


def test_the_level_survives_a_restart_and_a_torn_file_does_no_harm():
    mhz, time_s = day(640, loudness=0.2)
    mhz += 1.5 * tone(time_s, 0.4, from_s=600)
    detector = Detector()
    assert not any(sightings(detector, mhz, range(28, 600, 2)))
    stored = detector.stored_levels()
    assert list(sightings(Detector(stored), mhz, [630])) == [[pytest.approx(0.4, abs=0.02)]]
    assert list(sightings(Detector(stored[:-9]), mhz, [630])) == [[]]


def test_a_revision_teaches_nothing():
    mhz, _ = day(100)
    detector = Detector()
    list(sightings(detector, mhz, range(28, 100, 2)))
    before = detector.stored_levels()
    list(sightings(detector, 3 * mhz, [70, 98]))
    assert detector.stored_levels() == before


@pytest.mark.parametrize("quantity", ["mw", "mvar"])
def test_a_swing_that_shows_only_in_power_is_named(quantity):
    mhz, time_s = day(60)
    power = 300 + np.random.default_rng(2).normal(0, 1, (2, 2, len(time_s)))
    power[["mw", "mvar"].index(quantity), 1] += 12 * tone(time_s, 1.4, from_s=40)
    monitor = Monitor()
    for end in range(28, 62, 2):
        span = slice((end - 28) * RATE_HZ, end * RATE_HZ)
        mw, mvar = power[..., span]
        terminals = Terminals(("a", "b"), mw, mvar, 0 * mw + 200, 0 * mw)
        fit = monitor.observe(end, 60 + mhz[:, span] / 1000, terminals)
    (swing,) = fit.swings
    assert (swing["hz"], swing[quantity]) == pytest.approx((1.4, 12), rel=0.05)
    assert SWING_KINDS[swing["kind"]] == "sustained"


@pytest.mark.parametrize("every_s", [17, 30])
def test_repeated_disturbances_of_a_healthy_grid_raise_no_warning(every_s):
    mhz, time_s = day(260)
    for at_s in range(30, 260, every_s):
        since_s = np.maximum(time_s - at_s, 0)
        mhz += 50 * np.exp(-0.2 * since_s) * tone(time_s, 0.43, at_s)
        mhz -= 40 * (np.exp(-since_s / 8) - np.exp(-since_s / 2))
    kinds = {SWING_KINDS[kind] for _, fit in watch(mhz, Monitor()) for kind in fit.swings["kind"]}
    assert kinds == {"oscillating"}


@pytest.mark.parametrize("seed", range(12))
def test_broken_samples_always_give_a_valid_report(seed):
    rng, monitor, end = np.random.default_rng(seed), Monitor(), 1000

    def broken(rows, level, size):
        time_s = np.arange(28 * RATE_HZ) / RATE_HZ
        values = np.sin(2 * np.pi * 10 ** rng.uniform(-1.8, 1) * time_s) * 10 ** rng.uniform(-3, 3)
        values = values + rng.choice([0, 1]) * rng.normal(size=(rows, len(time_s)))
        values = level + size * values
        for _ in range(rng.integers(4)):
            first, last = np.sort(rng.integers(-200, len(time_s) + 200, 2).clip(0))
            row = rng.choice([slice(None), slice(1)])
            values[row, first : last : rng.choice([1, 1, 2, 40])] = rng.choice([np.nan, 0, level])
        return values

    for _ in range(25):
        end += rng.choice([2, 2, 2, 10, -6, 600, -4000])
        count = rng.integers(4)
        readings = (broken(count, 100, 1) for _ in range(4))
        terminals = Terminals(tuple("abc"[:count]), *readings) if count else None
        if fit := monitor.observe(int(end), broken(rng.integers(1, 5), 60, 1e-3), terminals):
            estimates = LocalEstimates.read([0], {0: encode_report(fit)})
            assert estimates.valid[0]
            assert np.count_nonzero(estimates.swings["hz"]) == len(fit.swings)


@pytest.mark.parametrize(("hz", "size_mhz"), [(0.7, 300), (1.2, 100), (2, 50), (4, 20)])
def test_a_loud_swing_at_one_sensor_is_not_taken_for_its_noise(hz, size_mhz):
    mhz, time_s = day(60, loudness=0.5)
    mhz[0] += size_mhz * tone(time_s, hz)
    (swing,) = near(list(watch(mhz, Monitor()))[-1][1], hz)
    assert swing["mhz"] == pytest.approx(size_mhz, rel=0.1)


@pytest.mark.parametrize("hz", [0.12, 0.5, 1.1, 2.3])
def test_the_side_lobes_of_a_loud_swing_are_no_swings(hz):
    mhz, time_s = day(130)
    mhz += 300 * tone(time_s, hz, from_s=40) * (time_s < 100)
    found = np.concatenate(list(sightings(Detector(), mhz, range(28, 130, 2))))
    assert len(found) > 15 and abs(found - hz).max() < 0.05


def test_a_noisy_sensor_does_not_swell_the_size_of_a_swing_at_another():
    mhz, time_s = day(60, loudness=0.5)
    mhz[0] += 100 * np.random.default_rng(1).normal(size=len(time_s))
    mhz[1] += 6 * tone(time_s, 1.2)
    sizes_mhz = [near(fit, 1.2)["mhz"][0] for _, fit in watch(mhz, Monitor(), 40)]
    assert sizes_mhz == pytest.approx([6] * 11, rel=0.15)


def test_one_noisy_sensor_is_no_swing():
    mhz, time_s = day(200)
    mhz[0] += 30 * np.random.default_rng(1).normal(size=len(time_s)) * (time_s > 60)
    assert not any(sightings(Detector(), mhz, range(90, 200, 2)))


@pytest.mark.parametrize(("hz", "size_mhz"), [(1.2, 300), (2, 100), (4, 50)])
def test_a_swing_that_starts_sharply_at_one_sensor_is_not_taken_for_its_leap(hz, size_mhz):
    mhz, time_s = day(70, loudness=0.3)
    mhz[0] += size_mhz * tone(time_s, hz, from_s=40)
    assert all(len(near(fit, hz)) for end, fit in watch(mhz, Monitor()) if end >= 44)


def test_a_trip_that_only_lowers_the_frequency_is_not_quiet():
    mhz, time_s = day(70, loudness=0.5)
    mhz -= 28 * (1 - np.exp(-np.maximum(time_s - 57, 0) / 3))
    states = {end: fit.state for end, fit in watch(mhz, Monitor())}
    assert states[56] == "quiet" and "quiet" not in (states[60], states[62], states[64])


@pytest.mark.parametrize(("larger_hz", "hz"), [(0.5, 0.62), (0.5, 0.38), (1.2, 1.5), (2.0, 1.6)])
def test_a_swing_is_named_soon_and_stays_named_beside_a_larger_one_elsewhere(larger_hz, hz):
    mhz, time_s = day(90)
    mhz[0] += 60 * tone(time_s, larger_hz, 30)
    mhz[1] += 20 * tone(time_s, hz, 60)
    for end, fit in watch(mhz, Monitor()):
        if end >= 60 + 2 / hz + 2:
            assert len(near(fit, hz)) == len(near(fit, larger_hz)) == len(fit.swings) - 1 == 1, end


def sizes_beside_a_larger_swing(hz, own_mhz=(0, 20, 0)):
    """By window. One sensor has 60 mHz at 0.5 Hz, and from 60 s each has its own size at `hz`."""
    mhz, time_s = day(90)
    mhz[0] += 60 * tone(time_s, 0.5, 30)
    mhz += np.outer(own_mhz, tone(time_s, hz, 60))
    swings = [(end, swing) for end, fit in watch(mhz, Monitor()) for swing in fit.swings]
    return {end: swing["mhz"] for end, swing in swings if abs(swing["hz"] - hz) < 0.03}


def test_and_within_an_eighth_of_the_larger_ones_frequency():
    assert min(sizes_beside_a_larger_swing(0.56), default=90) <= 66


@pytest.mark.parametrize("hz", [0.42, 0.56, 0.62])
def test_it_has_its_own_size_and_not_that_of_the_larger_one(hz):
    assert sizes_beside_a_larger_swing(hz)[90] == pytest.approx(20, rel=0.1)


def test_it_keeps_its_size_where_both_swing():
    assert sizes_beside_a_larger_swing(0.62, (25, 20, 0))[90] > 19


@pytest.mark.parametrize("seed", [0, 2, 4])
def test_a_calm_grid_in_two_decimals_has_no_swing_as_it_flickers_and_hides_none(seed):
    mhz, time_s = day(120, seed)
    mhz += 5 - mhz.mean()
    assert not [end for end, fit in watch(mhz.round(-1), Monitor()) if len(fit.swings)]
    swinging = (mhz + 8 * tone(time_s, 0.7, 60)).round(-1)
    assert all(len(near(fit, 0.7)) for end, fit in watch(swinging, Monitor()) if end > 70)


def test_a_swing_that_reaches_a_second_sensor_is_still_one_swing():
    mhz, time_s = day(90)
    mhz[0] += 60 * tone(time_s, 0.5, 30)
    mhz[1] += 40 * tone(time_s, 0.5, 60.7)
    assert all(len(fit.swings) == 1 for end, fit in watch(mhz, Monitor()) if end > 40)


@pytest.mark.slow
def test_ad18_wander_that_rises_from_a_calm_for_three_cycles_is_no_warning():
    rng = np.random.default_rng(1006)
    mhz = ambient_mhz(1200, rng) + 10 * rung_by_noise_mhz(1200, 0.035, 20, rng)
    assert not any(fit.swings["kind"].any() for _, fit in watch(mhz, Monitor()))


def test_ad18_but_ordinary_load_can_make_a_healthy_mode_give_a_growing_swings_very_samples():
    """So a rule can only trade the delay of a true warning against the rate of false ones."""
    rng, time_s = np.random.default_rng(0), np.arange(500 * RATE_HZ) / RATE_HZ
    pole = np.exp(2 * np.pi * 0.03 * (1j - 0.2) / RATE_HZ)
    healthy, load = np.poly([pole, pole.conjugate()]).real, rng.normal(size=len(time_s))
    scale = 10 / lfilter([1], healthy, load).std()  # mHz rms
    growing = 12 * np.exp((time_s - 300) / 150) * tone(time_s, 0.03, 300)
    growing += 0.1 * scale * lfilter([1], healthy, load)
    its_load = lfilter(healthy, [1], growing) / scale
    assert scale * lfilter([1], healthy, its_load) == pytest.approx(growing, abs=1e-4)
    by_10_s = [own.reshape(-1, 10 * RATE_HZ).mean(1).std() for own in (its_load, load)]
    assert by_10_s[0] < by_10_s[1]
    assert any(f.swings["kind"].any() for _, f in watch(ambient_mhz(500, rng) + growing, Monitor()))


def test_a_steady_slow_swing_keeps_its_warning_on_a_grid_that_wanders():
    rng = np.random.default_rng(1)
    mhz = ambient_mhz(600, rng) + 4 * rung_by_noise_mhz(600, 0.03, 20, rng)
    mhz += 32 * tone(np.arange(mhz.shape[1]) / RATE_HZ, 0.035, 100)
    fits = watch(mhz[:, : 420 * RATE_HZ], Monitor())
    told = {end: fit.swings["kind"].max() for end, fit in fits if end > 200}
    warned = [260, *(end for end, kind in told.items() if kind and end > 260), 420]
    assert np.diff(warned).max() <= 10  # an alarm holds for 30 s


@pytest.mark.parametrize(("count", "mw"), [(3, 0), (4, 20)])
def test_an_area_whose_places_are_full_may_have_a_swing_that_it_does_not_report(count, mw):
    swings = np.zeros(count, SWING)
    swings["hz"], swings["mw"] = (0.4, 0.8, 1.6, 2)[:count], (90, 60, 40, 20)[:count]
    swings["mhz"] = swings["over_ambient"] = 10
    estimates = LocalEstimates.read([0], {0: encode_report(LocalFit("quiet", swings=swings))})
    assert [estimates.sizes_at(hz, "mw")[0] for hz in (0.8, 1.2)] == [60, mw]


@pytest.mark.parametrize(("seed", "seconds"), [(1, 380), (4, 240), (11, 240)])
def test_ad18_slow_wander_gives_no_warning(seed, seconds):
    """The governors' mode has 20% damping, and only load noise drives it."""
    rng = np.random.default_rng(seed)
    mhz = ambient_mhz(1200, rng) + 10 * rung_by_noise_mhz(1200, 0.03, 20, rng)
    fits = watch(mhz[:, : seconds * RATE_HZ], Monitor())
    assert [end for end, fit in fits if any(fit.swings["kind"] > OSCILLATING)] == []


def test_es36_a_calm_grid_in_two_decimals_has_no_swing():
    days = (ambient_mhz(200, np.random.default_rng(seed), 1, 0.5) for seed in range(20, 23))
    assert not any(len(fit.swings) for mhz in days for _, fit in watch(mhz.round(-1), Monitor()))


@pytest.mark.slow
def test_a_young_ringdown_is_seldom_named_between_its_modes():
    rng, modes_hz, strays = np.random.default_rng(0), np.array([0.3, 0.5, 0.8]), 0
    for _ in range(40):
        mhz = ambient_mhz(44, rng)
        time_s = (np.arange(mhz.shape[1]) / RATE_HZ - rng.uniform(30, 32)).clip(0)
        waves = np.exp(2 * np.pi * np.outer(modes_hz, time_s) * (1j - 0.07)).imag
        mhz += rng.uniform(-40, 40, 3) @ waves
        for _, fit in watch(mhz, Monitor()):
            strays += sum(abs(modes_hz - hz).min() > 0.05 for hz in fit.swings["hz"])
    assert strays < 8


def test_a_lines_first_floor_is_learnt_however_few_samples_follow_a_gap():
    """A starved area's first window once had that, and the area crashed."""
    mhz, names = ambient_mhz(28, np.random.default_rng(0)), channel_names(("a",), ())
    terminals = Terminals(("a",), *[100 + mhz[:1]] * 4)
    signals = SlowHistory(len(names)).signals(28, mend(60 + mhz / 1000), terminals, None, True)
    for count in range(SAMPLES - 100):
        known, level = signals.known.copy(), AmbientLevel(b"")
        known[FAST, signals.sensors :, 100 : SAMPLES - count] = False
        level.follow(names)
        BankReading(replace(signals, known=known), level, ())
        assert np.isfinite(level.powers()).all()
