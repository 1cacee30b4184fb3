"""`status --wait --not-yet` takes no machine's version for granted."""

import asyncio

from swingwatch.cluster import readiness
from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext


async def test_lg72_a_machine_that_does_not_tell_its_version_is_awaited(tmp_path, monkeypatch):
    config, versions = create_local(tmp_path, 4, 1), {}
    context, silent = NodeContext(tmp_path, config, "operator"), config.named("ledger-1").machine
    monkeypatch.setattr(readiness, "settings_versions", lambda _: asyncio.sleep(0, versions))
    monkeypatch.setattr(readiness, "wait_until_healthy", lambda *_, **__: asyncio.sleep(0))
    monkeypatch.setattr(readiness, "_own_areas", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(readiness, "_unready", lambda *_: None)
    monkeypatch.setattr(readiness, "_unreached_stores", lambda _: asyncio.sleep(0))
    versions |= {node.name: config.version for node in config.nodes if node.machine != silent}
    assert silent in (await readiness.wait_until_restartable(context, 0, []) or "")
    assert await readiness.wait_until_restartable(context, 0, [silent]) is None
    assert await readiness.wait_until_restartable(context, 0, None) is None
    versions["ledger-1"] = config.version
    assert await readiness.wait_until_restartable(context, 0, []) is None
