"""A session that has ended should stay ended."""

import shutil

from support.known import xfail_always

from swingwatch.gateway.tokens import end_sessions, holder_of, start_session


@xfail_always(reason="FC2: only a gateway's own disk knows that a session has ended")
def test_fc2_an_old_disk_does_not_bring_a_session_back(tmp_path):
    (disk := tmp_path / "data/gateway-0").mkdir(parents=True)
    token = start_session(disk, "desk", "operator", expires_at=1 << 40)
    old_disk = shutil.copytree(disk, tmp_path / "old")
    end_sessions(disk, lambda holder: holder.name == "desk")
    shutil.rmtree(disk)
    old_disk.rename(disk)
    assert holder_of(disk, token) is None
