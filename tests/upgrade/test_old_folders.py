"""Folders that the old releases wrote, by `bench old_folders write`, open whole."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from bench.commands.old_folders import differences, serving, unpack
from swingwatch.net.addresses import free_port


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0"])
def test_records_frames_events_and_alarms_are_served_as_they_were(tmp_path, release):
    served = unpack(Path(__file__).with_name(f"{release}.tar.xz"), tmp_path, free_port())
    assert (len(served.records) > 80, len(served.frames)) == (True, 4)
    assert any(change["alarm"]["kind"] == "forced" for change in served.alarms)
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
