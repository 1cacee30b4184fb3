import asyncio
from contextlib import suppress

from swingwatch.ledger import far_behind


async def test_a_members_own_pause_does_not_count_as_time_to_catch_up(tmp_path, monkeypatch):
    monkeypatch.setattr(far_behind, "LOOK_S", 2**-7)
    monkeypatch.setattr(far_behind, "PATIENCE_S", 6 * 2**-7)
    watch, verdicts = far_behind.FarBehind(None, None, tmp_path), []

    async def is_behind():
        verdicts.append(watch.is_so)
        await asyncio.sleep(0.2 * (len(verdicts) == 1))  # the pause
        if len(verdicts) == 8:
            raise StopAsyncIteration
        return True

    watch._is_behind = is_behind
    with suppress(StopAsyncIteration):
        await watch.keep_looking(lambda: True)
    assert verdicts == [False] * 6 + [True] * 2
