"""A gateway: the HTTP API, the alarms and the console."""

import asyncio
import gc
import sys
import time

from swingwatch.archive.client import Archive
from swingwatch.arrays import STEP_S
from swingwatch.config import NodeContext
from swingwatch.gateway.api.app import serve
from swingwatch.gateway.clock import ClusterClock
from swingwatch.gateway.feed import HEARTBEAT_PHASE_S
from swingwatch.gateway.service import Gateway
from swingwatch.ledger.client import Ledger

# Each write with TLS lets another thread run, and waits this long to get the interpreter back. At
# the default of 5 ms, a record to 1,000 clients waits until a busy thread has finished.
SWITCH_INTERVAL_S = 0.0001
COLLECTING_SHARE = 0.01  # of a core, at most. A crowd's connections make each pass longer


async def run(context: NodeContext) -> None:
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    async with Ledger(context) as ledger, Archive(context) as archive:
        gateway = Gateway(context, ledger, archive)
        collecting = asyncio.create_task(_collect_between_records(gateway.clock))
        try:
            await serve(gateway)
        finally:
            collecting.cancel()


async def _collect_between_records(clock: ClusterClock) -> None:
    """A full pass of the garbage collector takes 0.1 s, which no record should wait for."""
    gc.freeze()  # the modules need no pass
    young, middle, old = gc.get_threshold()
    gc.set_threshold(young, middle, 1 << 30)
    while True:
        await asyncio.sleep(STEP_S + (HEARTBEAT_PHASE_S - clock.now_s()) % STEP_S)
        if gc.get_count()[2] > old:
            started_s = time.thread_time()
            gc.collect()
            await asyncio.sleep((time.thread_time() - started_s) / COLLECTING_SHARE)
