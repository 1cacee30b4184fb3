"""What each release stored, as `bench old_folders write` packed it, opens whole."""

import json
import tarfile
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from bench.commands.old_folders import (
    LEFT_OUT,
    SERVED_FILE,
    differences,
    extract,
    make_runnable,
    serving,
    study_differences,
    unpack,
)
from swingwatch import UserError, open_study
from swingwatch.archive.batch import digest_of
from swingwatch.archive.saved import SavedArchive
from swingwatch.cli.main import dispatch
from swingwatch.config import CONFIG_FILE
from swingwatch.net.addresses import free_port

pytestmark = pytest.mark.slow
# b56f6088 was released between the last two, and calls itself 0.8.0.
RELEASES = [*(f"0.{minor}.0" for minor in range(1, 9)), "b56f6088", "0.9.0"]


def since(release):
    return RELEASES[RELEASES.index(release) :]


@pytest.mark.parametrize("release", RELEASES)
def test_records_frames_events_and_alarms_are_served_as_they_were(tmp_path, release):
    served = unpack(Path(__file__).with_name(f"{release}.tar.xz"), tmp_path, free_port())
    assert (len(served.records) > 80, len(served.frames)) == (True, 4)
    assert any(change["alarm"]["kind"] == served.tone for change in served.alarms)
    with serving(tmp_path) as url:
        assert list(differences(served, url)) == []
        other = replace(
            served,
            records=["another record"],
            frames=dict.fromkeys(list(served.frames)[:1], "other frames"),
            events=[{"kind": "growing", "frequency_hz": 1.9, "peak_at": 0}],
            alarms=[served.alarms[0] | {"at": 0}],
        )
        assert len(list(differences(other, url))) == 4
        if release in since("b56f6088"):
            assert len(served.shift["deeds"]) >= 4 and served.shift["shelved_bands"]
            unsaid = replace(served, shift=served.shift | {"deeds": served.shift["deeds"][1:]})
            assert len(list(differences(unsaid, url))) == 1


@pytest.mark.parametrize("release", since("0.5.0"))
def test_a_backup_of_an_old_release_restores(tmp_path, release):
    backup, root = tmp_path / "backup", tmp_path / "cluster"
    served = extract(Path(__file__).with_name(f"{release}-backup.tar.xz"), backup)
    make_runnable(backup / "setup", free_port())
    saved = SavedArchive(backup / "archive")
    assert saved.has_checklist == (release != "0.5.0")
    if saved.has_checklist:  # it names the keys that were not packed, and the old port
        for name in saved.checklist.setup:
            if name.split("/")[0] in (*LEFT_OUT, CONFIG_FILE):
                saved.checklist.setup[name] = digest_of((backup / "setup" / name).read_bytes())
        saved.checklist.save(backup / "archive")
    assert not dispatch(["restore", str(backup), f"--dir={root}", "--accept-loss"])
    with serving(root) as url:
        assert list(differences(served, url)) == []


@pytest.mark.parametrize("release", since("b56f6088"))
def test_a_study_shows_what_it_showed_and_can_be_judged_again(tmp_path, release):
    with tarfile.open(Path(__file__).with_name(f"{release}-study.tar.xz")) as files:
        files.extractall(tmp_path, filter="data")
    views = json.loads((tmp_path / SERVED_FILE).read_text())
    assert len(views["--windows"]) > 60 and views["--events"] and views["--alarms"]
    other = views | {"--events": views["--events"][1:]}
    assert study_differences(tmp_path, views) == []
    assert study_differences(tmp_path, other) == ["--events"]

    study = open_study(tmp_path)
    assert not study.baselines().empty and list(study.store.terminals(0, study.contents.end))
    (strict := tmp_path / "strict.toml").write_text("[gateway]\nalert_below_pct = 15\n")
    assert not open_study(tmp_path, strict).changed_alarms().empty


def test_an_audit_says_that_only_the_release_that_made_a_record_can_repeat_it(tmp_path, capsys):
    served = unpack(Path(__file__).with_name("0.8.0.tar.xz"), tmp_path, free_port())
    ringdown = next(event for event in served.events if event["kind"] == "ringdown")
    with serving(tmp_path) as url, suppress(UserError):
        assert list(differences(served, url)) == []
        dispatch(["audit", f"--dir={tmp_path}", f"--window={ringdown['end']}"])
    said = "4 of them ran another release's estimator, and only that release can repeat their fits"
    assert said in capsys.readouterr().out
