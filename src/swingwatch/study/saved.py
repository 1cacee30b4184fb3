"""A finished study: what it holds, and what it says under its own settings or under others."""

import math
import warnings
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from pandas import DataFrame

from swingwatch.config import GatewaySettings
from swingwatch.errors import UserError
from swingwatch.gateway.associations.found import Associations
from swingwatch.gateway.associations.ranking import associations
from swingwatch.gateway.history.digest import READING
from swingwatch.offline.eigenvalues import SPAN_S, ModelCheck, check_records
from swingwatch.offline.options import FileName, alarm_settings
from swingwatch.record import Record
from swingwatch.study import tables
from swingwatch.study.changes import Change, changes_between, lives_of
from swingwatch.study.contents import Contents
from swingwatch.study.findings import Findings
from swingwatch.study.judging import judge
from swingwatch.study.pool import cores, local_pool
from swingwatch.study.store import FINDINGS, Store
from swingwatch.study.summary import summary

LIMITS = "alert_", "emergency_", "large_swing_", "least_", "unseen_", "modes"


def limits_of(settings: GatewaySettings) -> GatewaySettings:
    """Without a cluster's addresses and keys, since a study may be passed on."""
    names = (name for name in settings.__struct_fields__ if name.startswith(LIMITS))
    return GatewaySettings(**{name: getattr(settings, name) for name in names})


def judged(
    store: Store,
    contents: Contents,
    findings: Findings,
    settings: GatewaySettings,
    processes: int,
    shows_progress: bool,
) -> Findings:
    starts = [part.start for part in store.parts()]
    with local_pool(min(processes, len(starts)), shows_progress) as pool:
        events, alarms = judge(store.periods, starts, settings, contents.names, pool)
    return replace(findings, settings=settings, events=events, alarms=alarms)


class SavedStudy:
    """Its tables are pandas DataFrames, with times in UTC. Printing it gives the summary."""

    def __init__(
        self,
        folder: FileName,
        settings: FileName | None = None,
        *,
        before: Findings | None = None,
        jobs: int | None = None,
        shows_progress: bool = False,
    ) -> None:
        """With `settings`, its records are judged again. That changes nothing in the folder."""
        self.store = Store(Path(folder))
        findings = self.store.about(FINDINGS, Findings)
        contents = self.store.about("contents", Contents)
        if findings is None or contents is None:
            raise UserError(f"{folder} is not finished: run its `analyze` again to resume")
        if settings is not None:
            limits = limits_of(alarm_settings(settings))
            before, processes = findings, jobs or cores()
            findings = judged(self.store, contents, before, limits, processes, shows_progress)
        self.contents, self.findings = contents, findings
        self.lives = lives_of(findings.alarms)
        self.changes: list[Change] | None = None  # What other settings have changed in the alarms.
        if before is not None:
            self.changes = changes_between(lives_of(before.alarms), self.lives)

    def records(self, from_end: float = -math.inf, to_end: float = math.inf) -> Iterator[Record]:
        """Those whose windows end in that span of Unix seconds, in order."""
        for _, records in self.store.periods(from_end, to_end):
            yield from records

    def events(self) -> DataFrame:
        """One row for each event."""
        return tables.events(self.findings.events, self.contents.names)

    def alarms(self) -> DataFrame:
        """One row for each alarm, as it stood at its highest level."""
        return tables.alarms(self.lives, self.contents.names)

    def changed_alarms(self) -> DataFrame:
        """One row for each alarm that the other settings add, remove or change."""
        return tables.changed_alarms(self.changes or [], self.contents.names)

    def modes(self) -> DataFrame:
        """One row for each mode of each record, certified or withheld."""
        return tables.modes(self.records())

    def baselines(self) -> DataFrame:
        """One row for each certified mode, series and ten minutes."""
        return tables.baselines(self.findings.readings)

    def associated(self, until: int | None = None) -> Associations:
        """What each mode's damping goes with, in the 30 days before that Unix second."""
        readings, store = np.array(self.findings.readings, READING), self.store
        named, end = self.findings.settings.modes, min(until or math.inf, self.contents.end)
        names = self.contents.names
        return associations(readings, store.terminals, store.folder, named, names, int(end))

    def associations(self, until: int | None = None) -> DataFrame:
        """The same, with one row for each mode and signal, or for a mode that has none. It warns
        of each file that it could not use."""
        found = self.associated(until)
        for problem in found.problems:
            warnings.warn(problem, stacklevel=2)
        return tables.associations(found, self.contents.names)

    def checked(self, model: FileName, from_s: float | None, to_s: float | None) -> ModelCheck:
        if to_s is None:
            to_s = self.contents.end if from_s is None else from_s + SPAN_S
        records = self.records(to_s - SPAN_S if from_s is None else from_s, to_s)
        return check_records(records, self.contents.names, Path(model))

    def compare(
        self, model: FileName, from_s: float | None = None, to_s: float | None = None
    ) -> DataFrame:
        """The modes of that span, by default ten minutes, beside a table of eigenvalues."""
        return tables.matches(self.checked(model, from_s, to_s))

    def gaps(self) -> DataFrame:
        """One row for each span in which the grid, or some of its areas, were not watched."""
        return tables.gaps(self.findings.gaps, self.contents)

    def summary(self) -> list[str]:
        return summary(self.contents, self.findings, self.lives, self.changes)

    def __str__(self) -> str:
        return "\n".join([*self.contents.lines(), "", *self.summary()])


def open_study(folder: FileName, settings: FileName | None = None) -> SavedStudy:
    """A study that `analyze --out` has made. With `settings`, its records are judged again."""
    return SavedStudy(folder, settings)
