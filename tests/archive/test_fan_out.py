"""Many areas are read by several processes, and each gets its own result."""

import asyncio

import pytest

from swingwatch.archive.fan_out import each_area
from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext


async def later_ones_first(archive, area):
    await asyncio.sleep(0.01 * (area % 2 == 0))
    return -area


@pytest.mark.parametrize(("count", "most_a_turn"), [(1, 16), (5, 1), (131, 16)])
def test_results_come_in_the_order_of_the_areas(tmp_path, count, most_a_turn):
    context = NodeContext(tmp_path, create_local(tmp_path, 2, 1), "operator")
    results = each_area(context, range(count), later_ones_first, most_a_turn)
    assert list(results) == [-area for area in range(count)]
