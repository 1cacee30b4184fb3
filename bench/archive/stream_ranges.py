"""What the streams' ranges cost an area and a store, in processor time for each window."""

import random
import time
from collections import deque
from collections.abc import Iterator
from itertools import permutations
from pathlib import Path
from statistics import median

from msgspec.structs import replace

from bench.archive.traffic import Traffic
from swingwatch.archive.packer import Packer
from swingwatch.archive.ranges import Ranges
from swingwatch.archive.spans import Claim, joined
from swingwatch.archive.store.promises import Promises
from swingwatch.archive.teller import STREAMS_REPEATED
from swingwatch.arrays import RATE_HZ, STEP_S

WINDOWS, STORES = 24, 4
JITTER_FRAMES = 6


def measure_ranges(folder: Path, traffic: Traffic, areas: int, seed: int) -> None:
    for streams, dead in (1, 0), (30, 0), (30, 1):
        (own := folder / f"{streams}-{dead}").mkdir()
        told = list(_promises(traffic, streams, dead, random.Random(seed)))
        print(
            f"{areas} areas of {streams} streams, {dead} dead in each: "
            f"{median(map(len, told)):.0f} claims from an area, and "
            f"{1000 * _store_s(own, told, areas):.0f} ms of a store, in each window"
        )


def _promises(
    traffic: Traffic, streams: int, dead: int, chance: random.Random
) -> Iterator[list[Claim]]:
    """What one area tells the stores in each window, with the repeats."""
    names, first = [str(number) for number in range(streams)], 1_800_000_000 * RATE_HZ
    packer, ranges = Packer(0, names), Ranges([], [], 1_800_000)
    reached, recent = (
        dict.fromkeys(names[dead:], first),
        deque[list[Claim]]([], 1 + STREAMS_REPEATED),
    )
    for now in range(first, first + WINDOWS * STEP_S * RATE_HZ, STEP_S * RATE_HZ):
        runs = []
        for name, start in reached.items():
            reached[name] = now + STEP_S * RATE_HZ - chance.randrange(JITTER_FRAMES)
            run = traffic.run(0, start, reached[name], now / RATE_HZ + STEP_S)
            runs.append(replace(run, stream=name))
        for batch in (batches := packer.pack(runs, [])):
            ranges.expect(batch.name)
        recent.append([claim for batch in batches for claim in ranges.stored(batch, [])])
        yield joined(claim for claims in recent for claim in claims) + ranges.next_round()


def _store_s(folder: Path, told: list[list[Claim]], areas: int) -> float:
    """Each area tells three stores, and each store copies the others' changes."""
    stores = [Promises(folder / f"{number}.sqlite", 86_400) for number in range(STORES)]
    cursors, taken_s = dict.fromkeys(permutations(stores, 2), 0), []
    for claims in told:
        started_s = time.thread_time()
        for number, store in enumerate(stores):
            store.add((a, *claim) for a in range(areas) if a % STORES != number for claim in claims)
        for (store, peer), after in cursors.items():
            rows, cursors[store, peer] = peer.changed_after(after, 1 << 30)
            store.add(rows)
        taken_s.append((time.thread_time() - started_s) / STORES)
    for store in stores:
        store.close()
    return median(taken_s[WINDOWS // 2 :])
