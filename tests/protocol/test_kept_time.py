"""A coordinator's process hands its confirmed time to its next run."""

import asyncio

from support.gateway import until

from bench.protocol.trial import CONFIG
from swingwatch.config import NodeContext
from swingwatch.nodes.coordinator import TIME_FILE, CoordinatorNode


def recalled_s(context):
    return CoordinatorNode(context)._coordinator._clock.kept_s


async def test_the_next_run_recalls_the_time_and_does_without_a_damaged_file(tmp_path):
    context = NodeContext(tmp_path, CONFIG, "coordinator-0")
    assert recalled_s(context) is None
    node = CoordinatorNode(context)
    node._coordinator.confirmed_offset_s = lambda: 1234.5
    saving = asyncio.create_task(node._save_time())
    try:
        await until((context.data_dir / TIME_FILE).exists)
    finally:
        saving.cancel()
    assert recalled_s(context) == 1234.5
    (context.data_dir / TIME_FILE).write_bytes(b"\xff\0")
    assert recalled_s(context) is None
