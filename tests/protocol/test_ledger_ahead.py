"""The manual's way back from a ledger that has run ahead (JS5), on real nodes."""

import asyncio
import time
from contextlib import suppress

import pytest
from support.records import record
from support.site import fetch, patiently, within

from swingwatch.cluster.preflight import operator_of
from swingwatch.ledger.chain import Fenced, Unavailable
from swingwatch.ledger.client import Ledger
from swingwatch.protocol.timing import latest_end


async def record_tomorrow(site):
    """As a leader does whose clock and sensors have jumped."""
    async with Ledger(operator_of(site.root)) as ledger:
        while True:
            with suppress(Fenced, Unavailable):
                head = await ledger.claim(await ledger.head())
                run = record(latest_end(time.time() + 86_400), missed_from=head.last_window_end + 2)
                return await ledger.append(head, [run], head.state)


@pytest.mark.slow
def test_a_new_ledger_goes_on_and_the_old_one_stays_readable(site):
    def is_recording():
        return (newest := site.latest()) and abs(newest["window"]["end"] - time.time()) < 10

    site.up("--areas", 4, "--scenario", "quiet")
    assert patiently(is_recording)
    again = "ledger", "start-again", "--dir", site.root, "--to", site.folder / "old"
    assert "goes on by itself" in site.command(*again, "--accept-loss")[1]
    ahead = asyncio.run(record_tomorrow(site))
    assert within(
        30, lambda: "has run ahead" in str(fetch(f"http://127.0.0.1:{site.port}/v1/cluster"))
    )
    assert "add --accept-loss" in site.command(*again)[1]
    assert not site.ended() and not (site.folder / "old").exists()
    site.must(*again, "--accept-loss")
    assert patiently(site.ended) and list(site.root.glob("data/ran-ahead-*/ledger-0/*"))
    site.stop("up")
    site.up()
    assert patiently(is_recording)
    site.stop("up")

    said = site.must(
        "restore", site.folder / "old", "--dir", site.folder / "spare", "--accept-loss"
    )
    assert int(said.partition("as of record ")[2].partition(".")[0]) >= ahead.sequence
