from swingwatch.arrays import Ints

def scan(content: bytes, at: int, crc: int, out: Ints, /) -> int:
    """Fills a row for each frame from `at` on, up to one that cannot be parsed, and counts them.

    A row has the frame's kind; the CRC that it states; the CRC that the frame before it states,
    or `crc`, extended by its data; where its data starts and stops; where the frame ends; and the
    numbers in fields 1 to 3 of its data.
    """
