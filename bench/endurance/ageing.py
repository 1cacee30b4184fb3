"""Gives a new cluster the folders that it would have after weeks.

The ledger's history is that of `bench/past.py`. The stores get every file and range of a whole
retention, so the oldest expire during a run. Their batches hold no frames, or they would not fit.
"""

import asyncio
import time
from contextlib import closing
from pathlib import Path

import msgspec

from bench.ledger_rig import LedgerRig
from bench.past import Past
from swingwatch.archive.batch import MAX_EXTENT_MS, SLOT_MS, Contents, make_batch
from swingwatch.archive.limits import SLACK_S
from swingwatch.archive.placement import areas_at
from swingwatch.archive.spans import AREA_LANE
from swingwatch.archive.store.disk import StoreFolder
from swingwatch.config import ClusterConfig, NodeContext
from swingwatch.ledger.client import Ledger
from swingwatch.system.linux import worker_pool


def age(root: Path, config: ClusterConfig, days: int) -> None:
    stores, last = config.with_role("store"), int(1000 * time.time()) // SLOT_MS
    kept_s = min(days * 86_400, config.archive.retention_s + SLACK_S)
    slots, settings = range(last - 1000 * kept_s // SLOT_MS, last), msgspec.json.encode(config)
    with worker_pool(len(stores)) as pool:
        for filled in [pool.submit(_fill, root, settings, node.name, slots) for node in stores]:
            filled.result()
    asyncio.run(_install_history(LedgerRig(root, config), days))


def _fill(root: Path, settings: bytes, store: str, slots: range) -> None:
    config = msgspec.json.decode(settings, type=ClusterConfig)
    own = areas_at(store, config.area_ids(), config.with_role("store"))
    (path := NodeContext(root, config, store).data_dir).mkdir(parents=True, mode=0o700)
    with closing(StoreFolder(path, config.archive.retention_s)) as folder:
        for slot in slots:
            starts = range(slot * SLOT_MS, (slot + 1) * SLOT_MS, MAX_EXTENT_MS)
            spans = [(start, start + MAX_EXTENT_MS) for start in starts]
            batches = [
                make_batch(area, *span, [(AREA_LANE, *span)], Contents([], []))
                for span in spans
                for area in own
            ]
            folder.samples.add(slot, batches)
        whole = slots.start * SLOT_MS, slots.stop * SLOT_MS
        folder.promises.add((area, AREA_LANE, *whole) for area in config.area_ids())


async def _install_history(rig: LedgerRig, days: int) -> None:
    rig.start(*rig.members, *rig.stores)
    try:
        await rig.all_vote()
        async with Ledger(rig.context("coordinator-0")) as ledger:
            await ledger.claim(await ledger.head())
            await Past(days, len(rig.config.area_ids())).install(rig, ledger)
    finally:
        for process in rig.processes.values():
            process.terminate()
        for process in rig.processes.values():
            process.join()
