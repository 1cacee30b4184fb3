"""Which windows are late, and the words for saying so. Gateways and their clients share this."""

import asyncio
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from swingwatch.arrays import DEADLINE_S, STEP_S, WINDOW_S
from swingwatch.events.words import moment
from swingwatch.gateway.clock import ClusterClock
from swingwatch.protocol.timing import latest_end
from swingwatch.record import Record, Series, Window

OVERDUE_AFTER_S = 3.5
STALE_S: dict[Series, float] = {"window": STEP_S + OVERDUE_AFTER_S, "ambient": 30.0}
TICK_S = 0.1
MOST_LAG_S = 0.1  # of a gateway's clock, which it learns over a link, and of sending an event
MOST_ANNOUNCED_AT_ONCE = 30  # after a long pause or a clock step; older windows are history
AHEAD_S = DEADLINE_S  # a window that ends further in the future was recorded by a wrong clock

OverdueReason = Literal[
    "not_recorded", "ledger_unreachable", "no_word_from_gateways", "late", "time_in_doubt"
]


class Overdue(Struct, kw_only=True):
    """Stands where a current record should be. Unless `recorded`, the ledger fills in later."""

    series: Series = "window"
    window: Window
    status: Literal["no_trustworthy_estimate"] = "no_trustworthy_estimate"
    reason: OverdueReason = "not_recorded"
    problem: str | None = None  # of `time_in_doubt`: a sentence, with both times
    recorded: bool = False


def overdue(end: int, reason: OverdueReason = "not_recorded") -> Overdue:
    return Overdue(window=Window(end - WINDOW_S, end), reason=reason, recorded=reason == "late")


def overdue_by(clock: ClusterClock, end: int) -> Overdue:
    """By the latest possible time. If that is far from the earliest, it may not be due yet."""
    if problem := lag_problem(clock):
        return replace(overdue(end, "time_in_doubt"), problem=problem)
    return overdue(end)


def lag_problem(clock: ClusterClock) -> str | None:
    if clock.doubt_s is None:
        return None
    latest = moment(clock.now_s())
    return f"The links lag, so the time may be {latest} or up to {clock.doubt_s:.1f} s earlier."


def has_deadline(record: Record) -> bool:
    return record.series == "window" and record.version == 1


def is_window_estimate(record: Record) -> bool:
    """A refusal says the same as `overdue` did, whenever it comes."""
    return record.series == "window" and record.status == "estimate"


def can_be_late(record: Record) -> bool:
    """On a stream, where a revision is marked as history by its version."""
    return has_deadline(record) and is_window_estimate(record)


def has_samples(window: Record) -> bool:
    """Ambient records go on for a while after the samples stop, and must not look fresh then."""
    return window.reason != "too_few_areas"


class Deadlines:
    """Names each overdue window once, and so knows which records are current."""

    def __init__(self) -> None:
        self._recorded_end = 0
        self._announced_end = 0
        self._newest: Record | None = None  # of the window series, once one has been seen
        self._ahead_end = 0
        self._looked_at_s = 0.0

    @property
    def ahead_end(self) -> int | None:
        """The last recorded window, if it has been seen in the future. It is never current, and
        no window up to it will get a true record."""
        return self._ahead_end if self._ahead_end >= self._recorded_end > 0 else None

    def _is_ahead(self, end: int, now_s: float) -> bool:
        return end > now_s + AHEAD_S or end <= self._ahead_end

    @property
    def _answered_end(self) -> int:
        return 0 if self.ahead_end else self._recorded_end

    def recorded(self, end: int) -> None:
        self._recorded_end = max(self._recorded_end, end)

    def see(self, record: Record) -> None:
        if record.series == "window" and record.window.end >= self._recorded_end:
            self._recorded_end, self._newest = record.window.end, record

    def is_current(self, record: Record, now_s: float) -> bool:
        """Whether it may stand for the grid's present state. Every output asks this."""
        end = record.window.end
        if now_s - end >= STALE_S[record.series] or self._is_ahead(end, now_s):
            return False
        if record.series == "ambient":
            return self._newest is None or has_samples(self._newest)
        return not (is_window_estimate(record) and self.was_overdue(end))

    def lapse(self, now_s: float) -> Overdue | None:
        """Why the newest window has no current record, if it has none."""
        if (end := self.overdue_end(now_s)) is not None:
            return overdue(end)
        if self._newest is None:
            is_late = self.was_overdue(self._recorded_end)
        else:
            is_late = not self.is_current(self._newest, now_s)
        return overdue(self._recorded_end, "late") if is_late else None

    def overdue_end(self, now_s: float) -> int | None:
        """The newest window that is past its deadline, if it has no record."""
        end = latest_end(now_s - OVERDUE_AFTER_S)
        return end if end > self._answered_end else None

    def found_recorded(self, end: int, now_s: float) -> None:
        """Its record was there at the start. If the deadline has passed, it may have come late."""
        self._announced_end = max(self._announced_end, min(end, latest_end(now_s - DEADLINE_S)))
        self.recorded(end)

    def called_overdue(self, end: int) -> None:
        """Although it may have its record, as when the time is in doubt."""
        self._announced_end = max(self._announced_end, min(end, self._answered_end))

    def was_overdue(self, end: int) -> bool:
        return end <= self._announced_end

    def is_late(self, end: int, now_s: float) -> bool:
        return self.was_overdue(end) or now_s - end > DEADLINE_S or self._is_ahead(end, now_s)

    def newly_overdue(self, now_s: float, since_end: int = 0) -> range:
        """Overdue windows, from `since_end` on, that no earlier call returned."""
        end = latest_end(now_s - OVERDUE_AFTER_S)
        if self._announced_end > end + STEP_S:  # the clock was corrected backwards
            self._announced_end = end
        if self._recorded_end > now_s + AHEAD_S:
            self._ahead_end = self._recorded_end
        elif now_s - self._looked_at_s > AHEAD_S:  # it was the clock that was behind
            self._ahead_end = 0
        self._looked_at_s = now_s
        first = max(
            self._answered_end + STEP_S,
            self._announced_end + STEP_S,
            since_end,
            end - STEP_S * (MOST_ANNOUNCED_AT_ONCE - 1),
        )
        if first <= end:
            self._announced_end = end
        return range(first, end + 1, STEP_S)


async def tick(clock: ClusterClock) -> None:
    """Waits until the next deadline, or a little."""
    await asyncio.sleep(min(TICK_S, (OVERDUE_AFTER_S - clock.now_s()) % STEP_S))


async def past_a_near_deadline(clock: ClusterClock) -> None:
    """An estimate that is about to turn late could arrive late, and yet be labelled as current."""
    if (left_s := (DEADLINE_S - clock.now_s()) % STEP_S) < MOST_LAG_S:
        await asyncio.sleep(left_s + 0.002)  # the event loop rounds to a millisecond
