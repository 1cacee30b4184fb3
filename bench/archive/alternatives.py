"""Other ways to compress and to file batches, measured beside the ones in use."""

import sqlite3
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

import psutil
from msgspec.structs import astuple

from bench.archive.traffic import Traffic
from swingwatch.archive.batch import Batch
from swingwatch.archive.packer import Packer
from swingwatch.archive.store.database import connect
from swingwatch.archive.store.log import BatchLog
from swingwatch.archive.store.slot import SCHEMA
from swingwatch.archive.store.slots import Slots

AREAS, SECONDS = 750, 40  # one store's share of 1,000 areas
GROUP = 45  # batches that arrive while a store gathers a commit
FIRST_S = 1_800_000_000
Writer = Callable[[Sequence[Batch]], object]


def compare_engines(folder: Path, traffic: Traffic) -> None:
    packers = [Packer(area) for area in range(AREAS)]
    batches = [
        packer.pack([traffic.second(area, second)], [])[0]
        for second in range(FIRST_S, FIRST_S + SECONDS)
        for area, packer in enumerate(packers)
    ]
    size = sum(len(batch.blob) for batch in batches)
    engines: dict[str, Callable[[Path], Writer]] = {
        "batches in SQLite, 4 KiB pages": lambda path: _all_in_sqlite(path, 4096),
        "batches in SQLite, 16 KiB pages": lambda path: _all_in_sqlite(path, 16384),
        "log with a SQLite index (in use)": lambda path: partial(Slots(path).add, 0),
        "log with no index (a floor)": _bare_log,
    }
    print(f"{len(batches)} batches, {size / 1e6:.0f} MB, synced {GROUP} at a time")
    for number, (name, make) in enumerate(engines.items()):
        (home := folder / f"engine-{number}").mkdir()
        write, written = make(home / "batches"), psutil.Process().io_counters().write_bytes
        started_s, cpu_s = time.monotonic(), time.process_time()
        for first in range(0, len(batches), GROUP):
            write(batches[first : first + GROUP])
        taken_s, cpu_s = time.monotonic() - started_s, time.process_time() - cpu_s
        written = psutil.Process().io_counters().write_bytes - written
        kept = sum(path.stat().st_size for path in home.iterdir() if "-wal" not in path.name)
        print(
            f"{name:34} {size / taken_s / 1e6:4.0f} MB/s, {cpu_s / SECONDS:.3f} cores at full rate,"
            f" writes {written / size:.2f} and keeps {kept / size:.2f} bytes a byte"
        )


def _bare_log(path: Path) -> Writer:
    log = BatchLog(path)
    return log.append


def _all_in_sqlite(path: Path, page_bytes: int) -> Writer:
    empty = sqlite3.connect(path)
    empty.executescript(f"PRAGMA page_size = {page_bytes}; PRAGMA journal_mode = WAL;")
    empty.close()
    db = connect(path, SCHEMA.replace("at, size", "blob"))

    def write(batches: Sequence[Batch]) -> None:
        with db:
            rows = [(*astuple(batch.name), batch.blob) for batch in batches]
            db.executemany("INSERT OR IGNORE INTO batches VALUES (NULL, ?, ?, ?, ?, ?)", rows)

    return write
