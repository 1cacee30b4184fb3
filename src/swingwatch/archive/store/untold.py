"""What a store has of an area's last process: its ranges, and the frames that it never told of."""

import asyncio
from bisect import bisect_right
from collections.abc import Callable
from contextlib import AbstractContextManager

from swingwatch.archive.batch import SLOT_MS, BatchName
from swingwatch.archive.messages import MAX_NAMES, Found
from swingwatch.archive.spans import ALL_TIME, AREA_LANE, Claim, Span, by_lane, merged
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.config.halves import area_of, is_standby

RANGES_MS = 2_400_000  # of the newest ranges. No two streams are further apart, or one is refused
MOST_CLAIMS = 16_384
MOST_BATCHES = 192  # half a minute of the largest area's, by when it has told of every stream


async def left_by(
    disk: StoreDisk, half: int, before_ms: int, step: Callable[[], AbstractContextManager[None]]
) -> Found:
    """It works in brief steps, each inside a `step`, and other areas are served between them."""
    with step():
        told = disk.promises.newest(area_of(half), is_standby(half), before_ms, MOST_CLAIMS)
    await asyncio.sleep(0)
    with step():
        last_ms = min(before_ms, max((claim[2] for claim in told), default=before_ms))
        told = [(lane, max(start, last_ms - RANGES_MS), end) for lane, start, end in told]
        told = [claim for claim in told if claim[1] < claim[2]]
        whole = (lanes := by_lane(told)).pop(AREA_LANE, [])
        widened = {lane: _widened(spans, whole) for lane, spans in lanes.items()}
        names = _newest(disk, half, last_ms, before_ms, whole)
    found, count = Found([], promised=told), 0
    for name in names:
        await asyncio.sleep(0)
        untold: list[Claim] = []
        with step():
            batch = disk.samples.get(name)
            for lane, spans in by_lane(batch.claims if batch else []).items():
                own = widened.get(lane, [])
                is_told = all(_holds(whole, span) or _holds(own, span) for span in spans)
                if lane != AREA_LANE and not is_told:
                    untold += [(lane, *span) for span in spans]
        if untold and (count := count + len(untold)) <= MOST_CLAIMS:
            found.untold.append((name, untold))
    return found


def _around(spans: list[Span], at_ms: int) -> Span:
    """The one that reaches that time, or else the empty span there."""
    place = bisect_right(spans, (at_ms, ALL_TIME[1]))
    return spans[place - 1] if place and at_ms <= spans[place - 1][1] else (at_ms, at_ms)


def _holds(spans: list[Span], span: Span) -> bool:
    return span[1] <= _around(spans, span[0])[1]


def _widened(spans: list[Span], whole: list[Span]) -> list[Span]:
    """A lane's spans, joined with only those of the area's that they touch."""
    return merged((_around(whole, start)[0], _around(whole, end)[1]) for start, end in spans)


def _newest(
    disk: StoreDisk, half: int, last_ms: int, before_ms: int, whole: list[Span]
) -> list[BatchName]:
    """The half's batches from around `last_ms` that reach beyond the area's range."""
    names: list[BatchName] = []
    until_ms = min(before_ms, last_ms + SLOT_MS)
    for slot in range((last_ms - RANGES_MS) // SLOT_MS, until_ms // SLOT_MS + 1):
        if slot in disk.samples.slots:
            with disk.samples.using(slot) as file:
                names += file.last_names(area_of(half), until_ms, MAX_NAMES // 4)
    own = (n for n in names if n.half == half and not _holds(whole, (n.start_ms, n.end_ms)))
    return sorted(own, key=lambda name: -name.end_ms)[:MOST_BATCHES]
