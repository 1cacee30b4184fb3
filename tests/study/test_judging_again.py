"""A saved study under other settings, and as tables."""

import shutil

import pytest
from support.archives import HOUR, STATIONS

from swingwatch import UserError, make_study, open_study
from swingwatch.cli.main import dispatch
from swingwatch.study import judging


@pytest.fixture
def strict(tmp_path):
    path = tmp_path / "strict.toml"
    path.write_text('[gateway]\nlarge_swing_mhz = 6\nwebhook_url = "https://example.invalid/key"')
    return path


def test_other_settings_show_the_changed_alarms_and_leave_the_study_alone(study, strict, capfd):
    assert not dispatch(["analyze", str(study.store.folder), "--settings", str(strict)])
    said = capfd.readouterr().out
    assert "1 emergency. 0 new, 0 gone, 1 changed" in said
    [row] = open_study(study.store.folder, strict).changed_alarms().itertuples()
    assert (row.change, row.level_before, row.level) == ("changed", "alert", "emergency")
    assert open_study(study.store.folder).findings == study.findings


def test_the_same_settings_change_nothing(study, tmp_path):
    (same := tmp_path / "same.toml").write_text("[gateway]")
    assert open_study(study.store.folder, same).changes == []


def test_settings_are_kept_without_their_secrets_and_without_new_work(
    archive, study, strict, tmp_path, capfd
):
    out = shutil.copytree(study.store.folder, tmp_path / "out")
    assert not dispatch(["analyze", str(archive), "--out", str(out), "--settings", str(strict)])
    assert "Analyzing" not in capfd.readouterr().err
    assert open_study(out).alarms().level.tolist() == ["emergency"]
    assert open_study(out).findings.settings.webhook_url is None
    assert make_study(archive, out).changed_alarms().level.tolist() == ["alert"]


def test_an_option_that_needs_the_samples_is_refused_for_a_saved_study(study):
    with pytest.raises(UserError, match="--without would change the records"):
        dispatch(["analyze", str(study.store.folder), "--without", "Ash"])


@pytest.mark.parametrize(("lead_s", "stretches"), [(100, 2), (10, 3)])
def test_stretches_that_are_judged_apart_give_what_one_judge_does(
    study, monkeypatch, lead_s, stretches
):
    """The short lead begins amid the swing, so its two stretches must be judged again as one."""
    monkeypatch.setattr(judging, "STRETCH_S", 3600)
    monkeypatch.setattr(judging, "LEAD_S", lead_s)
    found, asked = study.findings, []

    class AtOnce:
        def workers(self):
            return 1

        def results(self, title, tasks, total):
            asked.extend(tasks)
            return [[task() for task, _ in tasks]]

    given = study.store.periods, [HOUR - 600, HOUR], found.settings, study.contents.names
    assert judging.judge(*given, AtOnce()) == (found.events, found.alarms)
    assert len(asked) == stretches


def test_tables_have_times_in_utc_and_areas_by_name(study):
    [event], [alarm] = study.events().itertuples(), study.alarms().itertuples()
    assert (
        event.start.timestamp() <= alarm.raised_at.timestamp() < HOUR < alarm.ended_at.timestamp()
    )
    assert str(event.start.tz) == "UTC" and sorted(event.areas) == [*STATIONS]
    assert (alarm.event, event.frequency_hz) == (event.id, pytest.approx(0.7, abs=0.01))
    modes = study.modes()
    assert len(modes) == sum(len(r.modes) + len(r.withheld) for r in study.records()) > 0
    assert modes.frequency_hz.median() == pytest.approx(0.7, abs=0.01)
    assert list(study.gaps().columns) == ["start", "end", "areas", "stations", "why"]
