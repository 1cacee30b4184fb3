"""The rates and the disk space that samples may use."""

import shutil
import time
from bisect import bisect_left
from collections.abc import Callable, Collection, Mapping
from pathlib import Path

from swingwatch.archive.batch import MAX_EXTENT_MS, SLOT_MS
from swingwatch.config import ArchiveSettings
from swingwatch.config.halves import area_of

PMU_BYTES_PER_S = 4000  # stored for 12 phasors at 60 frames a second. Measured: 2,900
ITEMS_PER_MESSAGE = 4  # claims or names that cost a store as much as a message does
AREA_NAMES = 256  # in one listing for an area, which is plenty for a window
TIMELY_MS = 3_600_000  # release 0.6.0 took no older backlog by default, and noted none
SLACK_S = (TIMELY_MS + MAX_EXTENT_MS + SLOT_MS) // 1000  # beyond the retention: `store/expiry.py`
FAR_SMALLER = 1.5  # times. Room that was lent is made good only to areas that need this much less
LEFT_FREE = 0.2  # of its own need, by an area that borrows, in case the smaller areas grow
UPGRADED_FILE = "from-0.6.0"  # in the folder of a store whose settings `up` has given a version


class Allowance:
    """A token bucket. One large spending may overdraw it, and is paid back before the next."""

    def __init__(self, per_s: float, burst: float) -> None:
        self._per_s, self._burst = per_s, burst
        self._left, self._at_s = burst, time.monotonic()

    def spend(self, amount: float, *, is_owed: bool = False) -> bool:
        now_s = time.monotonic()
        self._left = min(self._burst, self._left + (now_s - self._at_s) * self._per_s)
        self._at_s = now_s
        if self._left <= 0 and not is_owed:
            return False
        self._left -= amount
        return True


def room_bytes(folder: Path, settings: ArchiveSettings, reserves: float = 1) -> int:
    """Free space above the reserve, which is left for the ledger and the rest of the machine."""
    disk = shutil.disk_usage(folder)
    return disk.free - round(reserves * min(settings.reserve_bytes, disk.total // 20))


def needed_bytes(settings: ArchiveSettings, bytes_per_s: float) -> float:
    """The disk that one copy of samples at that rate takes."""
    return bytes_per_s * (settings.retention_s + SLACK_S)


def by_larger_half(sizes: Mapping[int, float]) -> dict[int, int]:
    """From each half's to each area's."""
    return {area_of(half): round(max(sizes[half], sizes.get(~half, 0))) for half in sizes}


def shares_bytes(
    settings: ArchiveSettings,
    pmus: Mapping[int, int],
    capacity: float,
    used: Callable[[int], int],
    load_pmus: float = 0,
) -> dict[int, float]:
    """What each area may take of a store's `capacity`. No area's own word counts, as it may lie.

    Areas whose size the description gives have room of their own, in proportion to it. The others
    share the rest, and each may take `largest_share` equal parts of that. The store must have room
    for `load_pmus` at once, or else for all.
    """
    unsized = [area for area, count in pmus.items() if not count]
    if not (total := load_pmus or sum(pmus.values())):
        return dict.fromkeys(unsized, capacity * settings.largest_share / max(1, len(unsized)))
    least = capacity * len(unsized) / len(pmus) / settings.largest_share
    rest = least and max(least, capacity - needed_bytes(settings, total * PMU_BYTES_PER_S))
    part, left = (
        rest * settings.largest_share / max(1, len(unsized)),
        rest - sum(map(used, unsized)),
    )
    return {
        area: (capacity - rest) * count / total if count else min(part, used(area) + left)
        for area, count in pmus.items()
    }


def with_standbys(
    shares: dict[int, float], paired: Collection[int], capacity: float, hostile_budget: int
) -> dict[int, float]:
    """By half. Either half may have to store all the samples, so each has the whole share.

    Only a pair with a liar uses both. All shares shrink by enough to leave room for those.
    """
    twice = sum(sorted((shares[area] for area in paired), reverse=True)[: hostile_budget or 1])
    scale = capacity / (capacity + twice) if twice > 0 else 1.0
    return {half: scale * shares[area_of(half)] for half in (*shares, *(~area for area in paired))}


def with_loans(
    shares: Mapping[int, float],
    needs: Mapping[int, float],
    used: Callable[[int], int],
    free: float,
    capacity: float,
) -> dict[int, float]:
    """An area may go beyond its share, into the `free` room that no smaller area is going to need.

    A liar can so get ahead of an area only by taking less than it. As much room as has been lent
    is kept for the smaller areas from those within their shares too, or liars could take turns.
    A half leaves its partner's whole share, which that needs as soon as this one lies.
    """
    lent = sum(max(0, used(half) - share) for half, share in shares.items())
    ranked = sorted((max(needs.get(half, 0), used(half)), half) for half in shares)
    limits, kept = {}, [0.0]  # for the areas before each place
    for need, half in ranked:
        most, left = used(half) + free, kept[-1] + LEFT_FREE * min(need, capacity)
        # Areas of much the same size keep no room from one another, or nobody could use it.
        for_smaller = kept[bisect_left(ranked, (need / FAR_SMALLER,))]
        share = min(shares[half], most - min(lent, for_smaller)) if lent else shares[half]
        for_partner = max(0, shares.get(~half, 0) - max(needs.get(~half, 0), used(~half)))
        limits[half] = max(share, most - left - for_partner)
        kept.append(kept[-1] + need - used(half))
    return limits


def backlog_ms(settings: ArchiveSettings) -> int:
    return 1000 * min(settings.backlog_s, settings.retention_s)
