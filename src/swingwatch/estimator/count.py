"""What the reports alone say of a window. The rounds have no part in it."""

import logging
from collections.abc import Iterable, Mapping, Sequence
from copy import copy
from functools import cached_property
from itertools import compress, count, repeat

import numpy as np

from swingwatch.estimator.certify.ambient import list_ambient_notices, survey_ambient
from swingwatch.estimator.certify.notices import list_notices
from swingwatch.estimator.certify.sources import Lines, SourceSearch, SwingSizes, driven_swings
from swingwatch.estimator.certify.split import count_strays, split_notices
from swingwatch.estimator.certify.survey import survey_window
from swingwatch.estimator.certify.watched import describe_watch
from swingwatch.estimator.consensus.memory import Memory
from swingwatch.estimator.report import REPORT, LocalEstimates, flows_of
from swingwatch.record import Mode, Notice, Series, Watched, Withheld

log = logging.getLogger(__name__)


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
        self._series, self._strayed, self._sent = series, memory.strayed, reports
        self._search: SourceSearch | None = None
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

    def add_sources(
        self,
        modes: list[Mode],
        withheld: list[Withheld],
        notices: list[Notice],
        lines: Lines | None,
    ) -> None:
        if not driven_swings(modes, withheld, notices):
            return
        if self._search is None or self._search.lines != (lines or {}):
            estimates, roster, _ = self._given
            sent = list(map(self._sent.get, roster, repeat(b"")))
            silent = compress(roster, (~estimates.valid).tolist())
            self._search = search_in(estimates, roster, sent, silent, lines or {})
        add_sources(self._search, modes, withheld, notices)

    def seek_sources(self, lines: Lines | None) -> None:
        """It only saves time, and changes no notice: a mode may yet set the frequency to seek."""
        self.add_sources([], [], list(map(copy, self.for_the_record[0])), lines)


def search_in(
    estimates: LocalEstimates,
    areas: Sequence[int],
    reports: Sequence[bytes],
    silent: Iterable[int],
    lines: Lines,
) -> SourceSearch:
    """`areas` and `reports` go with the rows of `estimates`. An area's last valid one counts."""
    rows = dict(compress(zip(areas, count()), estimates.valid.tolist()))
    flows = {
        area: flows_of(own)
        for area, row in rows.items()
        if len(own := reports[row]) > REPORT.itemsize
    }

    def sizes_at(hz: float) -> SwingSizes:
        own = np.fromiter(rows.values(), np.int64, len(rows))
        sizes = (estimates.sizes_at(hz, size)[own].tolist() for size in SwingSizes._fields)
        return SwingSizes(*(dict(zip(rows, each, strict=True)) for each in sizes))

    return SourceSearch(flows, lines, set(silent), sizes_at)


def add_sources(
    search: SourceSearch, modes: list[Mode], withheld: list[Withheld], notices: list[Notice]
) -> None:
    """A source only adds to a swing, so a failure to find one must cost nothing else."""
    try:
        search.name(modes, withheld, notices)
    except Exception:
        log.exception("the search for a source failed")
