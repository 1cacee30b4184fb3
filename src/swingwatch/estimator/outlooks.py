"""What an ambient report says of each vote beyond the columns that windows have too.

It follows the report's fixed part, in place of the flows, which release 0.6.0 then reads as none.
The votes' `wary_pcts` come last, where release 0.7.0 reads them into a slot that has no vote.
"""

import numpy as np
from numpy.typing import NDArray

MARK = b"\xc0"  # flows never begin with it
PHASES = 64
_FIRST = np.dtype(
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
_LAST = np.dtype([("wary_pcts", "<f2", (3,))])  # the wary chain's low end, median and top, or 0
OUTLOOK = np.dtype(_FIRST.descr + _LAST.descr)
Outlooks = NDArray[np.void]


def encode_outlooks(outlooks: Outlooks) -> bytes:
    rows = np.frombuffer(outlooks.tobytes(), np.uint8).reshape(-1, OUTLOOK.itemsize)
    first, last = np.hsplit(rows, [_FIRST.itemsize])
    return MARK + first.tobytes() + last.tobytes() if len(outlooks) else b""


def decode_outlooks(tails: list[bytes], slots: int) -> Outlooks:
    """[area, slot], and all 0 where an area gives none."""
    firsts, lasts = [], []
    for given in (tail[1:] * tail.startswith(MARK) for tail in tails):
        split = len(given) - len(given) % _FIRST.itemsize
        firsts.append(given[:split])
        lasts.append(given[split:])
    rows = np.hstack([_rows(firsts, slots, _FIRST.itemsize), _rows(lasts, slots, _LAST.itemsize)])
    return rows.view(OUTLOOK).reshape(-1, slots)


def _rows(parts: list[bytes], slots: int, size: int) -> NDArray[np.uint8]:
    whole = b"".join(part[: slots * size].ljust(slots * size, b"\0") for part in parts)
    return np.frombuffer(whole, np.uint8).reshape(-1, size)
