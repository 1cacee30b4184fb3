"""The analyst's tools: the summary, events, the pooled fit, and all of them from Python."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from support.recordings import ringdown, save, table

import swingwatch
from swingwatch.cli.main import dispatch

EXAMPLE = Path(__file__).parents[2] / "examples/ringdown.csv.gz"
BRAKE = Path(__file__).parents[3] / "shared/data/exports/wscc_brake.csv.gz"
EXAMPLES_MODES = [(0.214, 7.0), (0.498, 5.8), (0.676, 5.9)]


@pytest.fixture
def command(capsys):
    def run(*arguments):
        assert dispatch(["analyze", "--jobs", "1", *map(str, arguments)]) == 0
        return capsys.readouterr()

    return run


def has_mode(modes, hz, pct, points=1):
    return any(
        abs(mode["frequency_hz"] - hz) < 0.01 and abs(mode["damping_pct"] - pct) < points
        for mode in modes
        if mode["damping_pct"] is not None
    )


@pytest.mark.slow
def test_the_example_is_told_in_a_screenful_with_what_was_understood(command):
    printed = command(EXAMPLE)
    assert len(printed.out.splitlines()) <= 30
    assert "Ringdown at 0.21 Hz" in printed.out and "26 windows" in printed.out
    for words in ("frequency in Hz (12)", "30 a second", "'Ash'", "0.000 s to 70.000 s"):
        assert words in printed.err


def test_a_disturbance_that_names_no_swing_is_still_told():
    printed = str(swingwatch.analyze(EXAMPLE, to=30))
    assert "not all was quiet from 28 s to 30 s" in printed


@pytest.mark.slow
def test_python_gives_what_the_command_prints(command):
    found = swingwatch.analyze(EXAMPLE, without=["Ash"], to=50)
    arguments = EXAMPLE, "--without", "Ash", "--to", 50, "--json"
    assert found.records == list(map(json.loads, command(*arguments).out.splitlines()))
    assert found.events == list(map(json.loads, command(*arguments, "--events").out.splitlines()))
    assert all(has_mode(found.events, *mode) for mode in EXAMPLES_MODES[:2])
    assert found.records[-1].window.end == 50 and found.areas[1] == "Beech"
    assert command(*arguments[:-1]).out.strip() in str(found)


def test_python_takes_arrays_frames_and_columns():
    samples, names = ringdown(areas=4, seconds=20), list("ABCD")
    times = pd.Timestamp("2024-03-14 15:20:10-05:00") + pd.to_timedelta(np.arange(600) / 30, "s")
    columns = dict(zip(names, samples, strict=True))
    for given, options, end in (
        (samples, {"rate": 30}, 20),
        (samples / 60, {"rate": 30, "unit": "pu", "nominal": 60}, 20),
        (pd.DataFrame(columns, times), {}, times[0].timestamp() + 20),
        (pd.DataFrame(columns, np.arange(600) / 30), {}, 20),
        (columns | {"time": 100 + np.arange(600) / 30}, {}, 120),
    ):
        [record] = swingwatch.analyze(given, **options).records
        assert record.window.end == end and len(record.contributing) == 4
        assert has_mode(record.modes, 0.5, 6, 0.3)
    grouped = swingwatch.analyze(columns, rate=30, area_map={"A": "N", "C": "N", "B": "S"})
    assert grouped.areas == {0: "N", 1: "S"}
    for given, options, cause in ((samples, {}, "--rate"), (samples.T, {"rate": 30}, "sensor, s")):
        with pytest.raises(swingwatch.UserError, match=cause):
            swingwatch.analyze(given, **options)


def test_two_events_weeks_apart_take_the_windows_of_two_events(tmp_path):
    times_s = 1.7e9 + np.r_[np.arange(660) / 30, 20 * 86400 + np.arange(660) / 30]
    samples = np.tile(ringdown(areas=3, seconds=22), 2)
    found = swingwatch.analyze(save(tmp_path / "a.csv", table(["time,A,B,C"], times_s, *samples)))
    assert [r.window.end - 1.7e9 for r in found.records] == [20, 22, 1_728_020, 1_728_022]
    assert len(found.events) == 2


def test_the_pooled_fit_finds_modes_and_shapes_under_a_fall_in_frequency_and_noise():
    times_s = np.arange(15 * 30) / 30
    samples = ringdown(0.4, 8, 0.01, 12, 15, 0) + ringdown(0.9, 3, 0.004, 12, 15, 0)[0] - 60
    samples += np.random.default_rng(3).normal(0, 1e-3, samples.shape)
    samples += 0.05 * np.expm1(-times_s / 6)
    samples[3, 100:105], samples[4, 50:] = np.nan, np.nan
    [record] = swingwatch.analyze(samples, rate=30, pooled=True, from_=0).records
    assert (record.series, record.certified, record.silent) == ("pooled", False, [4])
    slow, fast = record.modes
    assert has_mode([slow], 0.4, 8) and has_mode([fast], 0.9, 3)
    assert slow.damping_interval_pct[0] < 8 < slow.damping_interval_pct[1]
    assert slow.amplitude_mhz == pytest.approx(10, rel=0.1)
    sides = {share.area % 2: abs(share.phase_deg) > 90 for share in slow.shares}
    assert sides[0] != sides[1] and all(abs(share.phase_deg) < 20 for share in fast.shares)


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("noise_hz", [0, 1e-3])
@pytest.mark.parametrize("shape", [(1, 130), (1, 600), (20, 600)])
def test_the_pooled_fit_finds_no_mode_in_noise(shape, noise_hz):
    samples = 60 + np.random.default_rng(0).normal(0, noise_hz, shape)
    [record] = swingwatch.analyze(samples, rate=30, pooled=True).records
    assert (record.status, record.modes) == ("no_trustworthy_estimate", [])


def test_the_pooled_fit_finds_the_disturbance_and_draws_it(command, tmp_path):
    printed = command(EXAMPLE, "--pooled", "--json", "--plot", tmp_path / "a.svg")
    record = json.loads(printed.out)
    assert 27 < record["window"]["start"] < 29
    assert all(has_mode(record["modes"], *mode) for mode in EXAMPLES_MODES)
    assert "uncertified" in (tmp_path / "a.svg").read_text()
    assert "UNCERTIFIED" in command(EXAMPLE, "--pooled").out


@pytest.mark.skipif(not BRAKE.exists(), reason=f"{BRAKE} is absent")
def test_the_pooled_fit_of_a_brake_insertion():
    [record] = swingwatch.analyze(BRAKE, pooled=True, from_=2.5, to=22).records
    assert all(has_mode(record.modes, *mode) for mode in [(0.281, 9.8), (0.406, 6.9), (0.505, 6.9)])


def test_names_cannot_steer_the_terminal(command, tmp_path):
    content = table(["t,\x1b[2JA,B,C"], np.arange(600) / 30, *ringdown(areas=3, seconds=20))
    printed = command(save(tmp_path / "a.csv", content), "--pooled")
    assert "\x1b" not in printed.out + printed.err


@pytest.mark.slow
def test_cluster_nodes_load_no_table_library():
    nodes = "area", "coordinator", "gateway", "sensors", "store"
    modules = [*(f"nodes.{node}" for node in nodes), "archive.export", "cli.up", "cli.node"]
    imports = "".join(f"import swingwatch.{module};" for module in modules)
    check = "import sys; sys.exit('pandas' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", imports + check]).returncode == 0
