"""What a store has of an area's last process: its ranges, and the frames that it never told of."""

from swingwatch.archive.batch import SLOT_MS, BatchName
from swingwatch.archive.messages import MAX_NAMES, Found
from swingwatch.archive.spans import AREA_LANE, Claim, Span, by_lane, is_lane_of, merged, without
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.config.halves import area_of, is_standby

RANGES_MS = 2_400_000  # of the newest ranges. No two streams are further apart, or one is refused
MOST_CLAIMS = 16_384
MOST_BATCHES = 192  # half a minute of the largest area's, by when it has told of every stream


def left_by(disk: StoreDisk, half: int, before_ms: int) -> Found:
    area = area_of(half)
    told = disk.promises.within(area, (0, before_ms))
    told = [claim for claim in told if is_lane_of(claim[0], is_standby(half))]
    last_ms = min(before_ms, max((claim[2] for claim in told), default=before_ms))
    told = [(lane, max(start, last_ms - RANGES_MS), end) for lane, start, end in told]
    told = sorted((c for c in told if c[1] < c[2]), key=lambda claim: claim[2])[-MOST_CLAIMS:]
    lanes, found, count = by_lane(told), Found([], promised=told), 0
    for name in _newest(disk, half, last_ms, before_ms, lanes[AREA_LANE]):
        untold: list[Claim] = []
        batch = disk.samples.get(name)
        for lane, spans in by_lane(batch.claims if batch else []).items():
            if lane != AREA_LANE and without(spans, merged(lanes[AREA_LANE] + lanes[lane])):
                untold += [(lane, *span) for span in spans]
        if untold and (count := count + len(untold)) <= MOST_CLAIMS:
            found.untold.append((name, untold))
    return found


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
    own = (n for n in names if n.half == half and without([(n.start_ms, n.end_ms)], whole))
    return sorted(own, key=lambda name: -name.end_ms)[:MOST_BATCHES]
