"""No signal gives a figure beyond its own rate, and none is dropped in silence."""

from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
from support import modal_grid
from support.dead_lines import two_lines, written
from support.forms import EPOCH, T
from support.stories import near, recorded

import swingwatch
from bench.detection.bands import Day
from bench.planted import draw, verdict
from swingwatch.arrays import Readings
from swingwatch.estimator.area.detection.fast import look_fast
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options
from swingwatch.phasor.signal_map import parse_map


def sizes_mw(tmp_path, hz, every, fill):
    """Of a swing of 40 MW that the frequency shows too."""
    time_s = np.arange(1800) / 30
    wave, noise = np.sin(2 * np.pi * hz * time_s), np.random.default_rng(0).normal(0, 1, (2, 1800))
    mw = pd.Series(300 + 40 * wave + 0.1 * noise[1])[::every].reindex(range(1800))
    mw = {"blank": mw, "held": mw.ffill(), "lines": mw.interpolate()}[fill]
    table = {"time": EPOCH + time_s, "Ash F": 60 + 0.012 * wave + 3e-4 * noise[0], "Ash MW": mw}
    pd.DataFrame(table).to_csv(path := tmp_path / "a.csv", index=False)
    records = swingwatch.analyze(path).records[6:]
    return [
        n.amplitude_mw for own in records for n in own.notices if abs(n.frequency_hz - hz) < 0.1
    ]


@pytest.mark.slow
@pytest.mark.parametrize("fill", ["blank", "held", "lines"])
@pytest.mark.parametrize(("hz", "every"), [(0.7, 30), (1.3, 15), (0.7, 15), (0.3, 30), (1.9, 6)])
def test_a_slow_power_gives_its_true_size_or_none(tmp_path, hz, every, fill):
    sizes = sizes_mw(tmp_path, hz, every, fill)
    assert sizes and all(size is None or abs(size - 40) < 4 for size in sizes)
    assert (None in sizes) == (hz > 15 / every) or fill == "held"


@pytest.mark.parametrize("hz", [4.0, 4.6, 4.85, 4.92])
def test_a_swing_just_under_half_of_its_sources_rate_has_its_size(hz):
    day = Day.draw(40, 10, np.random.default_rng(0), switching=False)
    day.add("mhz", 25, hz, 15)
    assert max(dict(day.watch())[40].swings["mhz"]) == pytest.approx(25, rel=0.15)


@pytest.mark.slow
def test_five_values_a_second_certify_nothing_at_a_fast_swings_image(tmp_path):
    world = modal_grid.World(np.random.default_rng(0), 12, 70)
    world.main.hz = 0.38
    world.force(4.5, 25, world.ramp(0, 1, 30, 2), shape=np.exp(1j * np.linspace(0, 2, 12)))
    records = recorded(tmp_path, world, lambda hz: np.where(np.arange(hz.shape[1]) % 6, np.nan, hz))
    assert not [mode for record in records for mode in near(record.modes, 0.5)]
    (notice,) = near(records[-1].notices, 0.5)
    assert notice.image_hz == pytest.approx(4.5, abs=0.05)


@pytest.mark.slow
@pytest.mark.parametrize(
    "seed", [*range(3), 34, 65, 67, 118, 142, 1079, 2031, 4030, 4059, 4126, 5141, 6071]
)
def test_a_swing_in_any_channel_has_its_size_or_that_channel_is_named(tmp_path, seed):
    assert verdict(draw(seed), tmp_path) in ("sized", "named")


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8, 12))
def test_dead_and_noisy_channels_raise_no_alarm(tmp_path, seed):
    assert verdict(draw(seed, is_planted=False), tmp_path) == "calm"


@pytest.mark.parametrize("form", ["table", "frames"])
def test_a_rate_that_the_map_states_holds_for_every_estimator(tmp_path, form):
    path = written(tmp_path, form, *two_lines((290_000 + 0 * T, 0)))
    signal_map = parse_map("channel,rate\nOak*F*,1\nAsh*F*,10")
    recording, span = Analyzer([path], Options(map=signal_map)).recording, (EPOCH, EPOCH + 28)
    assert [np.isfinite(recording.samples(area, *span)).sum() for area in (0, 1)] == [840, 28]
    fit = Monitor().observe(
        28, recording.samples(0, *span), None, readings=recording.readings(0, *span)
    )
    assert fit.watch.up_to_hz == pytest.approx(4.8)


@pytest.mark.slow
@pytest.mark.parametrize("heading", ["Ash Voltage (kV)", "Ash MW"])
@pytest.mark.parametrize("hz", [0.3, 0.7, 1.9])
def test_absent_seconds_hide_no_swing(heading, hz):
    noise = np.random.default_rng(0).normal(0, 1, (2, len(T)))
    swinging = 200 * (1 + 0.03 * np.sin(2 * np.pi * hz * T)) + 0.003 * noise[1]
    columns = {"time": EPOCH + T, "Ash Frequency (Hz)": 60 + 3e-4 * noise[0], heading: swinging}
    last = swingwatch.analyze({k: own[T // 1 % 8 != 3] for k, own in columns.items()}).records[-1]
    (notice,) = last.notices
    assert (notice.amplitude_mw or 2 * notice.amplitude_voltage_pct) == pytest.approx(6, rel=0.1)
    assert last.unwatched_sensors == ("Voltage" in heading)


def test_a_stated_rate_holds_for_fast_swings_too():
    time_s, none = np.arange(28 * 60) / 60, np.empty((0, 28 * 60))
    hz = 0.02 * np.sin(2 * np.pi * 19 * time_s) + np.random.default_rng(0).normal(0, 3e-4, 1680)
    readings = Readings(60, ("Ash",), (), hz[None], None, None, none, none)
    assert look_fast([readings]).swings
    seen = look_fast([replace(readings, stated_rates={("hz", "Ash"): 20})])
    assert not seen.swings and seen.watch.up_to_hz == pytest.approx(9.6)
