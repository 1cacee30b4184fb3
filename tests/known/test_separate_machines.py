"""Open bugs that the runs on separate machines found."""

import asyncio
from collections import defaultdict
from types import SimpleNamespace
from unittest.mock import AsyncMock

from support.known import xfail_always

from swingwatch.cluster.local import lay_out
from swingwatch.drill.recorder import Recorder


@xfail_always(reason="SM5: the read-back also takes in all that comes while it runs")
def test_sm5_a_slow_read_back_does_not_grow():
    config, replayed_s = lay_out(40, "127.0.0", 0), defaultdict(float)
    recorder = Recorder(SimpleNamespace(config=config), None, None, lambda _: None)

    async def get(url, path, *_):
        now_s = 100 + sum(replayed_s.values()) / 40  # as fast as the samples come
        return 200, f'{{"ranges": [[0, {now_s}]]}}'.encode()

    async def replay(area, span):
        replayed_s[area] += span[1] - span[0]

    recorder._get, recorder._replay = get, replay
    recorder._read_ledger_back = recorder._read_repeats = AsyncMock()
    asyncio.run(recorder.read_everything_back())
    assert max(replayed_s.values()) < 110
