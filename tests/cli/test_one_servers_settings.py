"""What `up --apply` and `replay` tell the operator is true."""

import asyncio
import socket
from pathlib import Path
from types import SimpleNamespace

import pytest

from swingwatch.cli import replay, up
from swingwatch.cli.main import dispatch
from swingwatch.cluster.description import OneServer
from swingwatch.cluster.local import install_local, lay_out_server
from swingwatch.config import load_config, load_toml
from swingwatch.errors import UserError

FIRST = Path(__file__).parents[2] / "deploy" / "one-server.toml"


def test_apply_refuses_a_port_that_would_stop_the_next_start(tmp_path, monkeypatch):
    (root := tmp_path / "server").mkdir()
    install_local(root, lay_out_server(load_toml(FIRST, OneServer), None, None))
    monkeypatch.setattr(up, "holder", lambda *_: 1)  # as if it were running
    with socket.create_server(("127.0.0.1", 0)) as other:
        output = f'[gateway.c37]\nport = {other.getsockname()[1]}\nallow = ["10.1.2.30"]'
        (path := tmp_path / "grid.toml").write_text(f"{FIRST.read_text()}\n{output}\n")
        with pytest.raises(UserError, match="already in use"):
            dispatch(["up", f"--streams={path}", f"--dir={root}", "--apply"])
    assert load_config(root).version == 1


@pytest.mark.parametrize("ranges", [[(0.0, 110.0)], [(0.0, 10.0), (100.0, 110.0)]])
async def test_a_gap_is_not_called_acknowledged(ranges):
    archive = SimpleNamespace(acknowledged=lambda _: asyncio.sleep(0, ranges))
    assert ("with gaps" in await replay._acknowledged(archive, 0)) == (len(ranges) > 1)
