"""The ids of the stream's events, by which clients resume.

An id is a record's sequence. A ledger that has lost records uses their sequences again, so for
those the id also has the start of the record's hash.
"""

import re
from typing import NamedTuple, Self

from swingwatch.arrays import HEARD_FOR_S, STEP_S
from swingwatch.ledger.chain import MAX_VERSIONS, Entry

HASH_DIGITS = 8
_FORM = re.compile(rf"([0-9]{{1,18}})(?:-([0-9a-f]{{{HASH_DIGITS}}}))?")


class Position(NamedTuple):
    sequence: int
    hash: str = ""

    @classmethod
    def read(cls, text: str) -> Self:
        """Raises ValueError."""
        if not (found := _FORM.fullmatch(text)):
            raise ValueError(
                "an id is a record's sequence, perhaps with a dash and 8 digits of its hash"
            )
        return cls(int(found[1]), found[2] or "")

    @classmethod
    def of(cls, entry: Entry, reused: range) -> Self:
        return cls(entry.sequence, entry.hash[:HASH_DIGITS] if entry.sequence in reused else "")

    def __str__(self) -> str:
        return f"{self.sequence}-{self.hash}" if self.hash else str(self.sequence)


def reused_sequences(lost_after: int, first: Entry) -> range:
    """All that the lost records can have had. `first` is the first record after the loss."""
    windows = (first.slot.end - lost_after + 2 * HEARD_FOR_S) // STEP_S
    return range(first.sequence, first.sequence + windows * (MAX_VERSIONS + 1))
