"""Lists of spans of time."""

import math
from bisect import bisect_right
from collections.abc import Iterable, Iterator

from swingwatch.arrays import STEP_S
from swingwatch.phasor.readers.source import Span


def joined(spans: Iterable[Span], within_s: float) -> list[Span]:
    found: list[Span] = []
    for start_s, end_s in sorted(spans):
        extend(found, start_s, end_s, within_s)
    return found


def extend(spans: list[Span], start_s: float, end_s: float, within_s: float) -> None:
    """Adds a span, as part of the last one if it starts within that or so soon after."""
    if spans and spans[-1][0] <= start_s <= spans[-1][1] + within_s:
        spans[-1] = spans[-1][0], max(spans[-1][1], end_s)
    else:
        spans.append((start_s, end_s))


def without(spans: list[Span], others: list[Span]) -> list[Span]:
    """In whole seconds. Both are in order, and a rest that is shorter than a step is none."""
    edges = [-math.inf, *(edge for span in others for edge in span), math.inf]
    rests: list[Span] = []
    for from_s, to_s in zip(edges[::2], edges[1::2], strict=True):
        rests += [(round(start), round(end)) for start, end in clipped(spans, from_s, to_s)]
    return [(start, end) for start, end in rests if end - start >= STEP_S]


def clipped(spans: list[Span], from_s: float, to_s: float) -> Iterator[Span]:
    for at in range(bisect_right(spans, from_s, key=lambda span: span[1]), len(spans)):
        if spans[at][0] >= to_s:
            return
        yield max(spans[at][0], from_s), min(spans[at][1], to_s)
