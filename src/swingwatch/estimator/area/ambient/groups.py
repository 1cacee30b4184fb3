"""Which other areas' traces each area fits beside its own.

Every area reads two traces and gives its own to two readers. So a liar spoils three votes, its own
and its readers', and certify/ambient.py allows for that.
"""

from collections.abc import Iterable

# Of the way round the list of areas. Neighbours in it tend to swing alike, and at thirds the three
# areas would read each other and cast the same vote three times. Release 0.8.0 had only the first.
STRIDE_SHARES = (0.382, 0.65)
PARTNERS = len(STRIDE_SHARES)
VOTES_A_LIAR = 1 + PARTNERS


def groups(areas: Iterable[int]) -> dict[int, list[int]]:
    """Each area, and then the partners that it reads. In a small fleet, it has fewer.

    `areas` are all that are configured, whether or not they are there.
    """
    ring = sorted(areas)
    strides = dict.fromkeys(
        round(share * len(ring)) % len(ring) for share in (0, *STRIDE_SHARES) if ring
    )
    return {
        area: [ring[(place + stride) % len(ring)] for stride in strides]
        for place, area in enumerate(ring)
    }
