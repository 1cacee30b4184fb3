"""What an area says of the samples that no store has: those that wait, and those that are lost."""

from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Annotated

from msgspec import Meta, Struct

SPANS_TOLD = 8
Seconds = Annotated[float, Meta(ge=0, le=1e11)]


class Backlog(Struct, frozen=True):
    waiting_s: Seconds = 0.0  # from the first to the last sample that is overdue at the stores
    is_behind: bool = False  # so much waits, or was just dropped, that a machine's loss would cost
    dropped_s: Seconds = 0.0  # in all, since its process started
    # The newest spans of frames that it received and dropped, until an hour after the last.
    dropped: Annotated[tuple[tuple[Seconds, Seconds], ...], Meta(max_length=SPANS_TOLD)] = ()


def spans_text(spans: Iterable[tuple[float, float]]) -> str:
    """The newest first, since a long text may be cut short."""
    return ", ".join(
        f"{datetime.fromtimestamp(from_s, UTC):%Y-%m-%d %H:%M:%S} UTC for {to_s - from_s:.1f} s"
        for from_s, to_s in sorted(spans, reverse=True)
    )
