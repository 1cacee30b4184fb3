import asyncio

from swingwatch.ledger import standstill
from swingwatch.ledger.wal import LogEnd


async def test_only_a_log_that_has_grown_and_then_stands_still_needs_a_restart(
    tmp_path, monkeypatch
):
    (path := tmp_path / "member" / "wal" / "0.wal").parent.mkdir(parents=True)
    monkeypatch.setattr(standstill, "STILL_S", 0.05)
    monkeypatch.setattr(standstill, "read_log_end", lambda _: LogEnd(2, int(path.read_text()), 1))
    watched = standstill.Standstill(tmp_path)

    async def looks(index):
        """Just after a write, and a while later."""
        path.write_text(str(index))
        at_once = await watched.has_come()
        await asyncio.sleep(0.1)
        return at_once, await watched.has_come()

    assert await looks(7) == (False, False)  # a first message may take long, and is waited for
    assert await looks(7) == (False, False)  # etcd writes to its log as it starts
    assert await looks(9) == (False, True)
    assert await looks(12) == (False, True)
