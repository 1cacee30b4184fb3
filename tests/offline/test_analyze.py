import json
import os
from pathlib import Path

import numpy as np
import pytest
from scipy.signal import lfilter
from support.recordings import ringdown, save, table

from bench.days.score import entries
from swingwatch.cli.main import dispatch
from swingwatch.errors import UserError
from swingwatch.events.charts import extremes_of
from swingwatch.offline import analysis, windows
from swingwatch.offline.workers import in_turn
from swingwatch.phasor.recording import open_recording

DATA = Path(__file__).parents[3] / "shared/data"
needs_data = pytest.mark.skipif(not DATA.is_dir(), reason=f"{DATA} is absent")


def as_npz(path, frequency_hz):
    np.savez(path, freq_hz=frequency_hz, area_of_sensor=np.arange(len(frequency_hz)), rate=30)
    return path


@pytest.fixture
def analyze(capsys):
    def run(*arguments):
        assert dispatch(["analyze", "--json", "--jobs", "1", *map(str, arguments)]) == 0
        return [json.loads(line) for line in capsys.readouterr().out.splitlines()]

    return run


def nearest(modes, hz):
    return min(modes, key=lambda mode: abs(mode["frequency_hz"] - hz))


@needs_data
@pytest.mark.parametrize(
    ("case", "answers"),
    [
        ("kundur_fault", [(0.647, 3.43)]),
        ("ieee39_load", [(0.641, 18.52)]),
        ("npcc_load", [(0.480, 10.34), (0.658, 4.38), (0.806, 5.54)]),
    ],
)
def test_benchmark_ringdowns_give_their_eigenvalues(analyze, case, answers):
    records = analyze(DATA / f"ringdowns/{case}.csv.gz")
    assert [record["window"]["end"] for record in records] == [20, 22, 24, 26, 28, 30]
    for record in records[:3]:
        for hz, damping_pct in answers:
            for modes in (record["modes"], record["own_estimates"]):
                assert nearest(modes, hz)["frequency_hz"] == pytest.approx(hz, abs=0.02)
                assert nearest(modes, hz)["damping_pct"] == pytest.approx(damping_pct, abs=1)


@needs_data
def test_a_utilitys_export_is_read_with_its_gaps():
    recording = open_recording([DATA / "exports/terminal_1.csv"])
    [samples] = recording.samples(0, recording.start_s, recording.end_s)
    assert np.isfinite(samples).sum() == 11173
    assert (np.diff(np.isnan(samples).astype(int)) == 1).sum() == 14
    assert samples[0] == pytest.approx(59.98562, abs=1e-7)


@needs_data
def test_a_waveform_record_is_said_to_hold_no_phasor_data():
    with pytest.raises(UserError, match="no phasor data"):
        open_recording([DATA / "exports/sample_ascii.cfg"])


def test_the_frequency_is_the_damped_one_even_at_high_damping(analyze, tmp_path):
    record = analyze(as_npz(tmp_path / "a.npz", ringdown(0.4, 22, 0.1, seconds=20)))[0]
    [mode] = record["modes"]
    assert mode["frequency_hz"] == pytest.approx(0.4, abs=0.003)  # undamped: 0.41
    assert mode["damping_pct"] == pytest.approx(22, abs=1)


@pytest.mark.parametrize("amplitude_mhz", [5, 100])
def test_amplitude_is_physical(analyze, tmp_path, amplitude_mhz):
    sent = ringdown(0.5, 0, amplitude_mhz / 1000, seconds=20, onset_s=0)
    path = as_npz(tmp_path / "a.npz", sent)
    [mode] = analyze(path)[0]["withheld"]  # with no damping, it lacks only a kind
    assert mode["steady"]
    assert mode["amplitude_mhz"] == pytest.approx(amplitude_mhz, rel=0.1)


def test_windows_end_on_even_seconds_of_the_files_own_time(analyze, tmp_path):
    times_s = 1_288_416_353.5 + np.arange(26 * 30) / 30
    path = save(tmp_path / "a.csv", table(["time,A,B,C"], times_s, *ringdown(areas=3)))
    spans = [record["window"] for record in analyze(path)]
    assert spans == [{"start": 1_288_416_354 + n, "end": 1_288_416_374 + n} for n in (0, 2, 4)]


def test_absent_areas_are_in_no_list_and_the_budget_stays(analyze, tmp_path):
    path = as_npz(tmp_path / "a.npz", ringdown(seconds=20))
    [record] = analyze(path, "--without", "0,7")
    listed = record["contributing"] + record["silent"] + [e["area"] for e in record["excluded"]]
    assert sorted(listed) == [1, 2, 3, 4, 5, 6, 8, 9]
    assert (record["status"], record["hostile_budget"]) == ("estimate", 1)
    assert analyze(path, "--max-hostile", "2")[0]["hostile_budget"] == 2


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["--without", "10"], "no area '10'"),
        (["--max-hostile", "5"], "from 0 to 4"),
        (["--plot", "a.csv"], "writes a .png"),
        (["--timezone", "Mars/Olympus"], "is no zone"),
        (["--rate", "0"], "--rate must be"),
        (["--from", "noon"], "neither seconds nor"),
        (["--from", "10"], "covers 16.0 s between --from and --to"),
        (["--pooled", "--from", "24"], "needs 4 s"),
        (["missing.csv"], "missing.csv: No such file"),
    ],
)
def test_bad_arguments_name_their_cause(tmp_path, arguments, cause):
    with pytest.raises(UserError, match=cause):
        dispatch(["analyze", str(as_npz(tmp_path / "a.npz", ringdown())), *arguments])


def test_areas_are_listed_and_can_be_left_out_by_name(analyze, tmp_path, capsys):
    path = save(tmp_path / "a.csv", table(["t,Süd,B,C"], np.arange(780) / 30, *ringdown(areas=3)))
    dispatch(["analyze", str(path), "--list-areas"])
    assert capsys.readouterr().out == "0\tSüd\n1\tB\n2\tC\n"
    assert analyze(path, "--without", "Süd")[0]["contributing"] == [1, 2]


def test_a_short_recording_says_how_long_it_is(analyze, tmp_path):
    with pytest.raises(UserError, match=r"covers 19\.0 s.*--pooled"):
        analyze(as_npz(tmp_path / "a.npz", ringdown(seconds=19)))


def test_workers_give_the_same_records_and_reputation_is_carried(tmp_path, monkeypatch):
    samples = ringdown()
    samples[3] = ringdown(damping_pct=15)[3]
    recording = open_recording([as_npz(tmp_path / "a.npz", samples)])
    arguments = recording, analysis.plan_jobs(recording), recording.area_ids, 1
    monkeypatch.setattr(analysis, "FITS_WORTH_A_PROCESS", 1)
    in_parallel = list(analysis.analyze(*arguments, processes=3))
    given, solve = [], windows.Solve
    monkeypatch.setattr(windows, "Solve", lambda *a: given.append(a[-1]) or solve(*a))
    assert list(analysis.analyze(*arguments, processes=1)) == in_parallel
    assert given == [b"", *(verdict.reputation for _, verdict in in_parallel[:-1])]


def test_a_dead_worker_is_an_error_and_not_a_hang():
    with in_turn([1, 2], lambda _: os._exit(1), 2) as results, pytest.raises(UserError):
        next(results)


@pytest.mark.parametrize(
    ("amplitude_hz", "words"), [(0.03, "0.500 Hz 6.0%"), (0, "No 20 s window")]
)
def test_the_picture_shows_the_fit_and_keeps_names_as_text(analyze, tmp_path, amplitude_hz, words):
    samples = ringdown(amplitude_hz=amplitude_hz, areas=3, seconds=22)
    path = save(tmp_path / "a.csv", table([r"t,$\bad$,B,C"], np.arange(660) / 30, *samples))
    analyze(path, "--plot", tmp_path / "a.svg")
    picture = (tmp_path / "a.svg").read_text()
    assert words in picture and r"area 0: $\bad$" in picture


def test_the_picture_has_the_thresholds_of_the_settings(analyze, tmp_path):
    samples = ringdown(areas=3, seconds=22)
    path = save(tmp_path / "a.csv", table(["t,A,B,C"], np.arange(660) / 30, *samples))
    (settings := tmp_path / "a.toml").write_text("[gateway]\nalert_below_pct = 7.5")
    analyze(path, "--plot", tmp_path / "a.svg", "--settings", settings)
    assert "alert (7.5%)" in (tmp_path / "a.svg").read_text()


def test_the_picture_has_room_for_a_fast_swing_but_not_for_a_spike():
    swing = np.sin(2 * np.pi * 3.1 * np.arange(2100) / 30)
    swing[900:903] = 50
    assert extremes_of(swing) == pytest.approx([-1, 1], abs=0.01)


@pytest.mark.slow
def test_a_long_quiet_recording_gets_the_ambient_series(tmp_path, monkeypatch):
    z = np.exp(2 * np.pi * 0.6 * (1j - 0.05) / 30)
    loads = np.random.default_rng(1).normal(0, 1e-4, 30 * 610)
    swing_hz = lfilter([1, -1], np.poly([z, z.conjugate()]).real, loads)
    path = as_npz(tmp_path / "quiet.npz", ringdown(amplitude_hz=0, areas=4, seconds=610) + swing_hz)
    recording = open_recording([path])
    jobs = [job for job in analysis.plan_jobs(recording) if job.series == "ambient"]
    assert [job.window.end for job in jobs] == [*range(120, 610, 8), 610]
    results = list(analysis.analyze(recording, jobs, recording.area_ids, 0))
    monkeypatch.setattr(analysis, "FITS_WORTH_A_PROCESS", 1)
    assert list(analysis.analyze(recording, jobs, recording.area_ids, 0, processes=3)) == results
    (mode,) = entries(results[-1][1])
    assert mode.hz == pytest.approx(0.6, abs=0.01)
    assert 2.5 < mode.low < 5 < mode.high < 10.5
