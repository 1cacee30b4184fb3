"""The read-back at the end of a recording."""

from collections import defaultdict
from types import SimpleNamespace
from unittest.mock import AsyncMock

from drill.recorder import Recorder
from swingwatch.cluster.local import lay_out


async def test_the_read_back_leaves_out_the_samples_that_come_while_it_runs():
    """SM5."""
    config, replayed_s = lay_out(40, "127.0.0", 0), defaultdict(float)
    recorder = Recorder(SimpleNamespace(config=config), None, None, lambda _: None)

    async def get(url, path, *_):
        now_s = 100 + sum(replayed_s.values()) / 40  # as fast as the samples come
        return 200, f'{{"ranges": [[0, {now_s}]]}}'.encode()

    async def replay(area, span):
        replayed_s[area] += span[1] - span[0]

    recorder._get, recorder._replay = get, replay
    recorder._read_ledger_back = recorder._read_repeats = AsyncMock()
    await recorder.read_everything_back()
    assert replayed_s == dict.fromkeys(range(40), 100)
