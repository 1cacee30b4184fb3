"""Folders that the old releases wrote, by `bench old_folders write`, open whole."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from bench.commands.old_folders import (
    LEFT_OUT,
    differences,
    extract,
    make_runnable,
    serving,
    unpack,
)
from swingwatch.archive.batch import digest_of
from swingwatch.archive.saved import SavedArchive
from swingwatch.cli.main import dispatch
from swingwatch.config import CONFIG_FILE
from swingwatch.net.addresses import free_port

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"])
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


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0", "0.7.0", "0.8.0"])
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
