"""Looks again at the windows that were skipped, or whose samples came late, and reports swings."""

from collections import deque
from collections.abc import Callable

from swingwatch.arrays import LATE_S, STEP_S
from swingwatch.estimator.model import LocalFit, Swings, are_told
from swingwatch.estimator.report import encode_report
from swingwatch.protocol.messages import MAX_LATE_REPORTS
from swingwatch.protocol.timing import REVISABLE_S, latest_end

NOTABLY_LARGER = 1.5  # a late sensor's swing, than the one that was told


class LateWatch:
    """Each window gets one second look at most, so late samples at most double detection's cost."""

    def __init__(
        self, look: Callable[[int], LocalFit | None], is_whole: Callable[[int], bool]
    ) -> None:
        """`is_whole` says whether every stream has sent all of the window with that end."""
        self._look, self._is_whole = look, is_whole
        self._reported_swings: dict[
            int, Swings
        ] = {}  # by the end of each window that can still be added to
        self._lacking: set[int] = set()
        self._reports: deque[tuple[int, bytes]] = deque(maxlen=REVISABLE_S // STEP_S)
        self._skipped: list[int] = []  # the area had no processor time as they closed
        self._last_end: int | None = None
        self._may_catch_up = 0  # windows, before the next one closes

    def closed(self, end: int, fit: LocalFit | None) -> None:
        self._reported_swings = {
            old: told for old, told in self._reported_swings.items() if 0 < end - old <= LATE_S
        }
        self._reported_swings[end] = (fit or LocalFit("quiet")).swings
        self._lacking &= self._reported_swings.keys()
        first = max((self._last_end or end) + STEP_S, end - REVISABLE_S)
        self._skipped = [old for old in self._skipped if 0 < end - old <= REVISABLE_S]
        self._skipped += range(first, end, STEP_S)
        # While it still skips windows, catching up would cost it more of them.
        self._last_end, self._may_catch_up = end, 0 if first < end else MAX_LATE_REPORTS

    def rested(self, end: int, fit: LocalFit | None) -> None:
        """The other half of the pair has the vote, but may lack the samples that show a swing."""
        self.closed(end, fit)
        self._report_swings(end, fit)

    def leave_until(self, time_s: float) -> None:
        """The windows since the last one that it closed are looked at by a `Pause`."""
        self._last_end = latest_end(time_s)

    def came_late(self, time_s: float) -> None:
        self._lacking |= {end for end in self._reported_swings if end > time_s}

    def tend(self, now_s: float) -> None:
        """Call between windows."""
        for end in sorted(self._lacking):
            if now_s >= end + LATE_S or self._is_whole(end):
                self._lacking.remove(end)
                told, fit = self._reported_swings.pop(end), self._look(end)
                if fit and not are_told(fit.swings, told, NOTABLY_LARGER):
                    self._reports.append((end, encode_report(fit)))
        while self._skipped and self.has_time():
            self.caught_up(end := self._skipped.pop(0), self._look(end))

    def has_time(self) -> bool:
        return self._may_catch_up > 0 and len(self._reports) < MAX_LATE_REPORTS

    def caught_up(self, end: int, fit: LocalFit | None) -> None:
        self._may_catch_up -= 1
        self._report_swings(end, fit)

    def _report_swings(self, end: int, fit: LocalFit | None) -> None:
        if fit and len(fit.swings):
            self._reports.append((end, encode_report(fit)))

    def take_reports(self) -> list[tuple[int, bytes]]:
        return [self._reports.popleft() for _ in range(min(len(self._reports), MAX_LATE_REPORTS))]
