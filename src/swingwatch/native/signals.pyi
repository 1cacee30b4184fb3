from swingwatch.arrays import Complexes, Floats

def bends(signals: Floats, sizes: Floats, totals: Floats, /) -> None: ...
def tapered_sums(signals: Floats, lengths: Floats, turns: Floats, sums: Complexes, /) -> None: ...
def checksum(content: bytes | memoryview, /) -> int:
    """CRC-CCITT. Over a whole intact frame it is zero."""

def intact_frames(content: bytes | memoryview, size: int, head: bytes, /) -> int:
    """How many of that size and with that head it starts with."""
