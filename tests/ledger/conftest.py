import pytest
from support.ledger import live_ledger


@pytest.fixture
async def cluster(tmp_path):
    async with live_ledger(tmp_path) as cluster:
        yield cluster


@pytest.fixture
async def ledger(cluster):
    async with cluster.client() as ledger:
        yield ledger
