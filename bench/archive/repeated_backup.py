"""The processor time of a backup's samples, beside one day of earlier files and beside ten."""

import asyncio
import time
from contextlib import closing
from pathlib import Path
from statistics import median

from bench.archive.traffic import Traffic
from swingwatch.archive.backup import ArchiveCopy
from swingwatch.archive.batch import SLOT_MS
from swingwatch.archive.client import Archive
from swingwatch.archive.saved import SavedArchive
from swingwatch.archive.shipper import Shipper
from swingwatch.archive.store.server import Store
from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext

DAYS, RUNS, NEW_S = (1, 10), 7, 20


async def measure_backups(root: Path, traffic: Traffic, areas: int) -> None:
    config = create_local(root, areas, 0)
    stores = [Store(NodeContext(root, config, node.name)) for node in config.with_role("store")]
    shippers = [Shipper(NodeContext(root, config, node.name)) for node in config.with_role("area")]
    tasks = [asyncio.create_task(each.run()) for each in stores]
    tasks += [asyncio.create_task(each.run()) for each in shippers]
    taken_s, first_s = {days: list[float]() for days in DAYS}, int(time.time()) - 300
    async with Archive(NodeContext(root, config, "operator")) as archive:
        for run in range(1 + RUNS):
            for area, shipper in enumerate(shippers):
                for second in range(first_s + run * NEW_S, first_s + (run + 1) * NEW_S):
                    shipper.add(traffic.second(area, second))
                    shipper.ship()
            await asyncio.sleep(4)
            for days in DAYS[:: (-1) ** run]:
                (folder := root / f"backup-{days}").mkdir(exist_ok=True)
                started_s = time.process_time()
                with closing(ArchiveCopy(folder, config.archive)) as copy:
                    checklist, losses = await copy.update(archive, held_only=False)
                checklist.save(folder)
                taken_s[days].append(time.process_time() - started_s)
                assert not losses, losses
                if not run:
                    _add_days(folder, days, areas)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    for days, (_, *own) in taken_s.items():
        print(f"beside {days} days: median {median(own):.3f} s, {min(own):.3f} to {max(own):.3f}")


def _add_days(folder: Path, days: int, areas: int) -> None:
    """No run reads these files, so they are empty."""
    checklist = SavedArchive(folder).checklist
    last = min(checklist.batches) - 1
    for slot in range(last - days * 86_400_000 // SLOT_MS, last):
        for suffix in ("log", "sqlite"):
            (folder / "samples" / f"{slot}.{suffix}").touch()
        checklist.batches[slot], checklist.log_bytes[slot] = dict.fromkeys(range(areas), 300), 0
    checklist.save(folder)
