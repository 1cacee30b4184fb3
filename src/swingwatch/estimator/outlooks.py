"""What an ambient report says of each vote beyond the columns that windows have too.

It follows the report's fixed part, in place of the flows, which release 0.6.0 then reads as none.
"""

import numpy as np
from numpy.typing import NDArray

MARK = b"\xc0"  # flows never begin with it
PHASES = 64
OUTLOOK = np.dtype(
    [
        ("low_pct", "<f2"),  # the ends of its own 95% interval
        ("high_pct", "<f2"),
        ("fall_margin", "<f2"),  # over 0 if the odds of a poor damping call for a warning
        ("was_pct", "<f2"),  # its damping while it was surely well damped, or 0 if it never was
        ("side_errors", "<f2"),  # the area's own swing in it, in standard errors
        ("piece", "<u4"),  # the number of the trace's newest
        # The phase of that swing at the ends of the latest pieces, from 1 to 255, or 0 if unknown.
        ("last_piece", "u1"),  # its number, modulo 256
        ("phases", "u1", (PHASES,)),
    ]
)
Outlooks = NDArray[np.void]


def encode_outlooks(outlooks: Outlooks) -> bytes:
    return MARK + outlooks.tobytes() if len(outlooks) else b""


def decode_outlooks(tails: list[bytes], slots: int) -> Outlooks:
    """[area, slot], and all 0 where an area gives none."""
    size = slots * OUTLOOK.itemsize
    given = (tail[1 : size + 1] * tail.startswith(MARK) for tail in tails)
    whole = b"".join(own.ljust(size, b"\0") for own in given)
    return np.frombuffer(whole, OUTLOOK).reshape(-1, slots)
