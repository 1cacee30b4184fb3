"""Open bugs of the ledger's members, on real etcd."""

from contextlib import suppress

import pytest
from support.known import xfail_always
from support.ledger import append_refusals

from swingwatch.ledger.chain import Unavailable
from tests.ledger.test_centres import MAIN, return_empty, two_centres

pytestmark = pytest.mark.slow


@xfail_always(reason="PR3: the empty first centre may have been promoted meanwhile")
async def test_pr3_a_first_centre_that_returns_on_empty_disks_rejoins(tmp_path):
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        head, found = await append_refusals(ledger, 5), None
        await return_empty(cluster, MAIN)
        with suppress(Unavailable):
            found = await ledger.head(timeout_s=20)
        assert found == head
