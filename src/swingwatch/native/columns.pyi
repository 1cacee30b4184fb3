def pack(table: bytes, widths: bytes, out: memoryview, /) -> int:
    """Each column is 2 or 4 bytes wide. Gives the bytes that it has written."""

def unpack(packed: bytes | memoryview, table: bytearray, rows: int, /) -> None:
    """Raises ValueError unless `packed` fills that table exactly."""
