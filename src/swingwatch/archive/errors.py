"""The ways in which the archive says that an answer is incomplete."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from swingwatch.errors import UserError

Seconds = tuple[float, float]
SPANS_NAMED = 20


class ArchiveUnavailable(UserError):
    """Too few stores answer. It is worth trying again."""


class SealedGone(ArchiveUnavailable):
    """Every store answers, and none has that sealed file."""


class UnknownArea(UserError):
    """It is not in the cluster, and no store has samples from a time when it was."""


class Unreadable(UserError):
    """Because of what one area has stored, so the other areas' samples can still be read."""


class TooCostly(Unreadable):
    """A longer time limit might do."""


@contextmanager
def own_part(area: int) -> Iterator[None]:
    """Around work on an area's frames, which can be chosen to raise almost anything."""
    try:
        yield
    except (UserError, OSError):
        raise
    except Exception as error:
        raise Unreadable(f"area {area}'s samples cannot be read: {error!r:.200}") from error


class UncertainRanges(ArchiveUnavailable):
    """`ranges` are acknowledged, but there may be more."""

    def __init__(self, message: str, ranges: list[Seconds]) -> None:
        super().__init__(message)
        self.ranges = ranges


class MissingSpans(UserError):
    """`spans` cannot be had: they were acknowledged or, given `doubt`, may have been."""

    def __init__(self, area: int, spans: Sequence[Seconds], doubt: str = "") -> None:
        named = named_spans(spans)
        what = "samples that may have been acknowledged" if doubt else "acknowledged samples"
        super().__init__(f"area {area}: {what} are missing: {named}" + (doubt and f" ({doubt})"))
        self.area, self.spans, self.doubt = area, list(spans), doubt


class HalvesDiffer(MissingSpans):
    """Nobody can tell which half's frames are the true ones in `spans`."""

    def __init__(self, area: int, spans: Sequence[Seconds]) -> None:
        super().__init__(area, spans)
        self.args = (
            f"area {area} and its standby stored different frames for {named_spans(spans)}: "
            "ask for one `half`, which is first or standby",
        )


class OutOfOrder(MissingSpans):
    """The frames of `spans` were given, but some came late or twice."""

    def __init__(self, area: int, spans: Sequence[Seconds]) -> None:
        super().__init__(area, spans)
        self.args = (
            f"area {area}: too much is stored around {named_spans(spans)} to put it in order, so "
            "frames of those times come late or twice: ask for a few seconds, or for one `half`",
        )


def named_spans(spans: Sequence[Seconds]) -> str:
    named = ", ".join(f"[{start:.3f}, {end:.3f})" for start, end in spans[:SPANS_NAMED])
    if len(spans) > SPANS_NAMED:
        named += f" and {len(spans) - SPANS_NAMED} more, up to {spans[-1][1]:.3f}"
    return named
