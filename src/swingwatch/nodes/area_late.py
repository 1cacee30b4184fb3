"""Looks again at the windows for which samples came late, and reports what they had hidden."""

from collections.abc import Callable

from swingwatch.arrays import LATE_S, STEP_S
from swingwatch.estimator.model import LocalFit, Swings
from swingwatch.estimator.report import encode_report
from swingwatch.swing import same_swing

NOTABLY_LARGER = 1.5  # a late sensor's swing, than the one that was told


class LateWatch:
    """Each window gets one second look at most, so late samples at most double detection's cost."""

    def __init__(
        self, look: Callable[[int], LocalFit | None], is_whole: Callable[[int], bool]
    ) -> None:
        """`is_whole` says whether every stream has sent all of the window with that end."""
        self._look, self._is_whole = look, is_whole
        self._told: dict[int, Swings] = {}  # by the end of each window that can still be added to
        self._lacking: set[int] = set()
        self._reports: list[tuple[int, bytes]] = []

    def closed(self, end: int, fit: LocalFit | None) -> None:
        self._told = {old: told for old, told in self._told.items() if 0 < end - old <= LATE_S}
        self._told[end] = (fit or LocalFit("quiet")).swings
        self._lacking &= self._told.keys()

    def came_late(self, time_s: float) -> None:
        self._lacking |= {end for end in self._told if end > time_s}

    def tend(self, now_s: float) -> None:
        """Call between windows."""
        for end in sorted(self._lacking):
            if now_s >= end + LATE_S or self._is_whole(end):
                self._lacking.remove(end)
                told, fit = self._told.pop(end), self._look(end)
                if fit and not all(_was_told(swing, told) for swing in fit.swings):
                    self._reports.append((end, encode_report(fit)))

    def take_reports(self) -> list[tuple[int, bytes]]:
        reports, self._reports = self._reports[-(LATE_S // STEP_S + 1) :], []
        return reports


def _was_told(swing: Swings, told: Swings) -> bool:
    return any(
        same_swing(float(swing["hz"]), float(old["hz"]))
        and swing["kind"] <= old["kind"]
        and not any(swing[size] > NOTABLY_LARGER * old[size] for size in ("mhz", "mw"))
        for old in told
    )
