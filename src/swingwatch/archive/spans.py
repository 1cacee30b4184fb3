"""Half-open spans of time, in whole milliseconds so that they join exactly."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable
from operator import itemgetter
from typing import Final

Span = tuple[int, int]
# (lane, from, to): a batch holds the frames of this span. Lane 0 is the area as a whole, which is
# what users see. Frames that miss their turn go in a lane of their stream's own, so that losing
# them is noticed too.
Claim = tuple[int, int, int]
AREA_LANE: Final = 0
STANDBY_LANES: Final = 1 << 32  # the lanes of a standby's streams start here
ALL_TIME: Final[Span] = (0, 1 << 53)
_END = itemgetter(1)


def merged(spans: Iterable[Span]) -> list[Span]:
    """Ascending and apart, which is how the functions below return and expect them."""
    result: list[Span] = []
    for start, end in sorted(spans):
        if result and start <= result[-1][1]:
            result[-1] = (result[-1][0], max(end, result[-1][1]))
        elif start < end:
            result.append((start, end))
    return result


def without(spans: list[Span], holes: list[Span]) -> list[Span]:
    result, first = [], 0
    for start, end in spans:
        first = bisect_right(holes, start, first, key=_END)
        for index in range(first, len(holes)):
            if holes[index][0] >= end:
                break
            if holes[index][0] > start:
                result.append((start, holes[index][0]))
            start = holes[index][1]
        if start < end:
            result.append((start, end))
    return result


def clipped(spans: Iterable[Span], bounds: Span) -> list[Span]:
    return merged((max(start, bounds[0]), min(end, bounds[1])) for start, end in spans)


def length_of(spans: Iterable[Span], bounds: Span) -> int:
    return sum(end - start for start, end in clipped(spans, bounds))


def common(spans: list[Span], others: list[Span]) -> list[Span]:
    return without(spans, without(spans, others))


def ranges_of(numbers: Iterable[int]) -> list[Span]:
    return merged((number, number + 1) for number in numbers)


def includes(spans: list[Span], number: int) -> bool:
    at = bisect_right(spans, (number, ALL_TIME[1]))
    return at > 0 and number < spans[at - 1][1]


def is_lane_of(lane: int, of_standby: bool) -> bool:
    """The two halves of a pair share only the area's lane."""
    return lane == AREA_LANE or (lane >= STANDBY_LANES) == of_standby


def by_lane(claims: Iterable[Claim]) -> defaultdict[int, list[Span]]:
    lanes = defaultdict(list)
    for lane, start, end in claims:
        lanes[lane].append((start, end))
    return defaultdict(list, {lane: merged(spans) for lane, spans in lanes.items()})


def joined(claims: Iterable[Claim]) -> list[Claim]:
    return [(lane, *span) for lane, spans in by_lane(claims).items() for span in spans]


def claims_within(claims: Iterable[Claim], spans: list[Span]) -> list[Claim]:
    return [(lane, *span) for lane, own in by_lane(claims).items() for span in common(own, spans)]


def unmet(promised: Iterable[Claim], found: Iterable[Claim], bounds: Span) -> list[Span]:
    """The times within `bounds` at which some lane was promised but not found."""
    found_by_lane = by_lane(found)
    gaps = (without(spans, found_by_lane[lane]) for lane, spans in by_lane(promised).items())
    return clipped((span for lane in gaps for span in lane), bounds)


def in_seconds(spans: Iterable[Span]) -> list[tuple[float, float]]:
    return [(start / 1000, end / 1000) for start, end in spans]
