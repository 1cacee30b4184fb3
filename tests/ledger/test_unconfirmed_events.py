"""A member without a quorum still gives the events that it has."""

import pytest

from swingwatch.ledger.chain import Unavailable


@pytest.mark.slow
async def test_the_last_member_gives_its_events(cluster):
    async with cluster.client() as ledger:
        logged = [await ledger.events.add(f"alarms/{number}", b"raised") for number in range(3)]
        await cluster.voting()
        await cluster.stop("ledger-1", "ledger-2")
        with pytest.raises(Unavailable):
            await ledger.events.after()
        assert await ledger.events.unconfirmed() == logged
