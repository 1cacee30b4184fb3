"""One real cluster for every test in this folder. A test that harms it must leave it whole."""

import asyncio

import pytest

from bench.live import LiveCluster
from swingwatch.gateway.follow import Published, follow

AREAS = 20


@pytest.fixture(scope="package")
def cluster(tmp_path_factory):
    with LiveCluster(tmp_path_factory.mktemp("live"), AREAS, scenario="hostile") as cluster:
        yield cluster


@pytest.fixture(scope="package")
def published(cluster):
    """The ledger from its first record to its third estimate. Revisions do not count."""

    async def collect():
        items = []
        async for item in follow(cluster.urls, after_sequence=0):
            items += [item] * isinstance(item, Published)
            if sum(bool(each.record.modes) for each in items if each.record.version == 1) == 3:
                break
        return items

    return asyncio.run(asyncio.wait_for(collect(), 120))
