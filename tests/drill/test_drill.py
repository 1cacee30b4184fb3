import json
import subprocess
from collections import Counter
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
from support.estimates import verdict_of

from drill import SWINGWATCH
from drill.faults import KINDS
from drill.history import Seen
from drill.judge import Grade, Judgement, _fit, _grade, _samples
from drill.observations import Streamed, Watched
from drill.report import summarize
from drill.runner import schedule
from drill.tapped_area import Had
from swingwatch.cli.main import dispatch
from swingwatch.errors import UserError
from swingwatch.estimator.area.local import fit_window
from swingwatch.record import Record, Window
from swingwatch.simulator.scenario import Scenario, ShortCircuit
from swingwatch.simulator.world import World


def drill(*arguments):
    command = [*SWINGWATCH, "drill", "--areas=20", "--json", *arguments]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.stdout, done.stderr
    return done.returncode, json.loads(done.stdout)


@pytest.mark.slow
def test_the_short_drill_keeps_every_promise(tmp_path):
    status, report = drill(f"--dir={tmp_path}")
    assert (status, report["failures"]) == (0, []), json.dumps(report)  # which is not cut
    assert not any(report["broken"].values())
    assert sum(tally["mid_solve"] for tally in report["kinds"].values()) >= 3
    assert report["modes_checked"] > 20
    assert report["replays"] > 20
    assert {"P6", "P7"} <= report["broken"].keys() and report["swing_counts"]["reported"] > 100


@pytest.mark.parametrize(
    ("status", "passed"), [("estimate", True), ("no_trustworthy_estimate", False)]
)
def test_a_system_that_always_refuses_fails(status, passed):
    record = Record(series="window", window=Window(80, 100), status=status, hostile_budget=0)
    seen = Seen([Watched(100, 102), Streamed("a", 100.1, msgspec.json.encode(record))])
    grade = Grade(record, Counter(answerable=3, answered=3 * passed), breaches=[])
    report = summarize(Judgement(seen, [grade], {0: [(70, 110)]}, violations=[]), areas=1)
    assert report.passed == passed


def test_a_full_drill_deals_every_kind_before_any_comes_again():
    kinds = schedule("full", 2 * len(KINDS), seed=1, sandboxed=True)
    assert set(kinds[: len(KINDS)]) == set(kinds[len(KINDS) :]) == set(KINDS)
    assert kinds != schedule("full", 2 * len(KINDS), seed=2, sandboxed=True)


def test_without_namespaces_it_says_what_it_skips(caplog):
    assert "isolate-leader" not in schedule("short", None, 0, sandboxed=False)
    assert "skipping full-disk, isolate-leader" in caplog.text
    with pytest.raises(UserError, match="needs network and mount namespaces"):
        schedule("full-disk", None, 0, sandboxed=False)


def test_it_never_runs_in_a_folder_that_holds_something(tmp_path):
    (tmp_path / "precious").touch()
    with pytest.raises(UserError, match="not empty"):
        dispatch(["drill", f"--dir={tmp_path}"])


@pytest.mark.parametrize(("version", "missing_s"), [(1, 0), (2, 4)])
def test_a_revision_is_judged_without_the_samples_that_a_restart_cost(version, missing_s):
    world = SimpleNamespace(samples=lambda _, start, end: np.zeros((1, 30 * (end - start))))
    record = SimpleNamespace(window=Window(80, 100), version=version, decided_at=110.0, solver=None)
    held = {0: [(0.0, 95.999), (105.0, 120.0)]}
    samples = _samples(Mock(world=world, origin_s=0, areas=1), held, 0, record, 100)
    assert np.isnan(samples).sum() == 30 * missing_s


def test_the_reference_takes_a_draft_that_fits_the_new_samples_and_no_older_fit():
    def age_used_s(age_s, second_onset_s=np.inf):
        def samples(_, start_s, end_s):
            times_s = np.arange(30 * start_s, 30 * end_s) / 30
            since_s = (times_s - np.c_[[81, second_onset_s]]).clip(0)
            noise_hz = np.random.default_rng(0).normal(0, 2e-4, (3, 3600))[:, 30 * start_s :]
            swing_hz = 0.03 * (np.exp(-0.1 * since_s) * np.sin(3 * since_s)).sum(0)
            return 60 + swing_hz + noise_hz[:, : len(times_s)]

        simulation = Mock(world=SimpleNamespace(samples=samples), origin_s=0, areas=1)
        record = SimpleNamespace(window=Window(80, 100), version=1, solver=None)
        return _fit(partial(_samples, simulation, {}), 0, record, age_s).age_s

    assert [age_used_s(0.4), age_used_s(4), age_used_s(8), age_used_s(0.4, 99.7)] == [0.4, 0, 0, 0]


def test_a_version_that_keeps_older_fits_goes_by_the_samples_of_those_fits(monkeypatch):
    world = World(Scenario(events=[ShortCircuit(at_s=29, size_mhz=100)]), 10, 0)
    monkeypatch.setattr(
        "drill.judge._simulation", lambda _: Mock(world=world, origin_s=0, areas=10)
    )
    whole = {area: world.samples(area, 22, 50) for area in range(10)}
    had = {
        (area, 50): [Had.of(area, 50, 50.1, own), Had.of(area, 50, 52, own * np.nan)]
        for area, own in whole.items()
    }
    monkeypatch.setattr("drill.judge._had", lambda _: had)
    record = verdict_of({a: fit_window(own) for a, own in whole.items()}, 1).as_record(
        Window(30, 50)
    )
    record.decided_at, held = 53.0, {area: [(0, 23), (49.9, 70)] for area in whole}
    assert _grade(None, held, record, {}).breaches
    assert not _grade(None, held, record, {}, fitted_by_s=50.2).breaches
    record.modes[0].damping_pct += 1.1
    assert len(_grade(None, held, record, {}, fitted_by_s=50.2).breaches) == 1


def test_a_revision_may_miss_a_disturbance_that_no_area_recorded_but_may_not_be_wrong(monkeypatch):
    disturbances = [ShortCircuit(at_s=at_s, size_mhz=100) for at_s in (29, 48.2)]
    world = World(Scenario(events=disturbances), 10, 0)
    simulation = Mock(world=world, origin_s=0, areas=10)
    monkeypatch.setattr("drill.judge._simulation", lambda _: simulation)
    monkeypatch.setattr("drill.judge._had", lambda _: {})
    window, held = Window(30, 50), {area: [(0, 48), (55, 70)] for area in range(10)}
    lost = np.where(np.arange(22 * 30, 50 * 30) < 48 * 30, 0, np.nan)
    fits = {area: fit_window(world.samples(area, 22, 50) + lost) for area in range(10)}
    record = verdict_of(fits, 1).as_record(window)
    record.version, record.decided_at = 2, 60.0
    assert record.modes and not _grade(None, held, record, {}).breaches
    assert _grade(None, {}, record, {}).breaches
    record.modes[0].damping_pct += 1.1
    assert len(_grade(None, held, record, {}).breaches) == 1
