"""What the reports alone say of a window. The rounds have no part in it."""

from collections.abc import Mapping
from functools import cached_property

from swingwatch.estimator.certify.ambient import list_ambient_notices, survey_ambient
from swingwatch.estimator.certify.notices import list_notices
from swingwatch.estimator.certify.split import count_strays, split_notices
from swingwatch.estimator.certify.survey import survey_window
from swingwatch.estimator.certify.watched import describe_watch
from swingwatch.estimator.consensus.memory import Memory
from swingwatch.estimator.report import LocalEstimates, flows_of
from swingwatch.record import Notice, Series, Watched


class Count:
    """It is the dearest step of a solve, and a report that comes later needs a new one."""

    def __init__(
        self,
        series: Series,
        roster: list[int],
        hostile: int,
        reports: Mapping[int, bytes],
        memory: Memory,
    ) -> None:
        self.reports, self.estimates = len(reports), LocalEstimates.read(roster, reports)
        self._given = self.estimates, roster, hostile
        self._series, self._strayed = series, memory.strayed
        if series == "ambient":
            tails = [flows_of(reports.get(area, b"")) for area in roster]
            self.survey = survey_ambient(self.estimates, hostile, tails)
        else:
            self.survey = survey_window(self.estimates, hostile, memory.history)

    @cached_property
    def splits(self) -> list[Notice]:
        return split_notices(*self._given, (), self._strayed)

    @cached_property
    def for_the_record(self) -> tuple[list[Notice], Watched | None, dict[int, int]]:
        """The notices, what was watched, and the areas' strays. No round needs these."""
        lister = list_ambient_notices if self._series == "ambient" else list_notices
        notices, watched = self.splits + lister(*self._given), describe_watch(*self._given[:2])
        return notices, watched, count_strays(*self._given, self._strayed)
