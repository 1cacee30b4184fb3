"""Open bugs that the runs on separate machines found."""

import asyncio
from collections import defaultdict
from types import SimpleNamespace
from unittest.mock import AsyncMock

from support.known import xfail_always

from bench.protocol.trial import AREAS, warmed_up
from swingwatch.cluster.local import lay_out
from swingwatch.drill.recorder import Recorder
from swingwatch.protocol.pairs import WHOLE_S
from swingwatch.protocol.timing import latest_end


@xfail_always(reason="SM4: a solve that loses half of its areas waits for the last call")
def test_sm4_a_centre_that_is_lost_after_its_reports_holds_no_window_up():
    cluster = warmed_up(1, config=lay_out(AREAS, "127.0.0", 0, standbys=True))
    network = cluster.network
    end = latest_end(network.now_s + WHOLE_S) + 6
    network.run_until(end - 0.5)

    lost = [cluster.areas[number] for number in range(0, AREAS, 2)]

    def lose_the_centre(*_):
        for area in lost:
            cluster.kill(area, noticed=False)

    for area in lost:
        area.take_row = area.hand_out = lose_the_centre  # at the first round's targets
    network.run_until(end + 4)
    written = ((at_s, entry.record()) for at_s, entry in cluster.ledger.written)
    at_s = min(at_s for at_s, r in written if (r.series, r.window.end) == ("window", end))
    assert at_s - end < 1.5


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
