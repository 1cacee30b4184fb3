"""A disk that has turned read-only keeps no node from starting."""

import errno
import os
from contextlib import suppress
from pathlib import Path

from swingwatch.cluster import logs
from swingwatch.cluster.presence import claim


def failing(number):
    def fail(*_, **__):
        raise OSError(number, os.strerror(number))

    return fail


def test_rb5_a_node_can_start_without_its_log(tmp_path, monkeypatch):
    def open_on_a_read_only_disk(path, *rest, real=os.open):
        return (failing(errno.EROFS) if tmp_path in Path(path).parents else real)(path, *rest)

    failure = None
    with monkeypatch.context() as read_only:
        read_only.setattr(os, "open", open_on_a_read_only_disk)
        read_only.setattr(os, "dup2", lambda *_: None)
        try:
            logs.redirect_output(logs.log_path(tmp_path, "area-0"))
        except OSError as error:
            failure = error
    assert failure is None


def test_xo6_a_node_can_claim_its_name_on_a_read_only_disk(tmp_path, monkeypatch):
    def open_read_only(path, flags, *rest, real=os.open):
        if flags & (os.O_RDWR | os.O_WRONLY) and str(path).startswith(str(tmp_path)):
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))
        return real(path, flags, *rest)

    (tmp_path / "run").mkdir()
    (tmp_path / "run" / "area-0.lock").touch()
    is_claimed = False
    with monkeypatch.context() as read_only, suppress(OSError):
        read_only.setattr(os, "open", open_read_only)
        is_claimed = claim(tmp_path, "area-0")
    assert is_claimed
