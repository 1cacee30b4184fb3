"""Which other area's trace each area fits beside its own.

Every area reads one trace and gives its own to one reader. So a liar spoils two votes, its own and
its reader's, and certify/ambient.py allows for that.
"""

from collections.abc import Iterable

# Of the way round the list of areas. Neighbours in it tend to swing alike, and at a half the two
# areas would read each other and cast the same vote twice.
STRIDE_SHARE = 0.382


def partners(areas: Iterable[int]) -> dict[int, int]:
    """By reader. `areas` are all that are configured, whether or not they are there."""
    ring = sorted(areas)
    stride = round(STRIDE_SHARE * len(ring))
    return dict(zip(ring, ring[stride:] + ring[:stride], strict=True)) if stride else {}
