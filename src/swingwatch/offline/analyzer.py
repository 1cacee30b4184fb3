"""What `analyze` does, for the command and for Python: options in, records and events out."""

import json
import math
import os
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import msgspec

from swingwatch.arrays import UNIX_TIMES_S, WINDOW_S
from swingwatch.errors import UserError
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.offline import analysis
from swingwatch.offline.compare import Comparison, model_fit
from swingwatch.offline.eigenvalues import ModelCheck, check_fit, is_eigenvalue_table
from swingwatch.offline.lines import read_lines
from swingwatch.offline.options import (
    Options,
    alarm_settings,
    area_map_of,
    hostile_budget_of,
    roster_of,
    time_of,
)
from swingwatch.offline.package import Package, is_package
from swingwatch.offline.pooled import Pooled, pool
from swingwatch.offline.signals import Signals
from swingwatch.offline.story import Story
from swingwatch.phasor.readers.files import read_files, read_samples
from swingwatch.phasor.readers.source import MAX_SPAN_S, zone_named
from swingwatch.phasor.readers.timeline import moment
from swingwatch.phasor.recording import Recording
from swingwatch.record import Record


class Analyzer:
    """A recording that has been read, and the areas and span that were chosen from it."""

    def __init__(self, given: Iterable[Any], options: Options) -> None:
        self._options = options
        self._picture = _checked_picture(Path(options.plot)) if options.plot else None
        from_, to = time_of("--from", options.from_), time_of("--to", options.to)
        self.recording, package = _read(given, options)
        self._from_s = _seconds("--from", from_, self.recording, options.timezone)
        self._to_s = _seconds("--to", to, self.recording, options.timezone)
        self._in_span = self.recording.between(
            -math.inf if self._from_s is None else self._from_s,
            math.inf if self._to_s is None else self._to_s,
        )
        self.roster = roster_of(self.recording, options.without)
        self.hostile_budget = hostile_budget_of(options.max_hostile, len(self.recording.area_ids))
        self._lines = read_lines(Path(options.lines), self.recording) if options.lines else {}
        if package and not options.area_map:  # it is read as its cluster read it
            self._lines = self._lines or package.lines
            if options.max_hostile is None:
                self.hostile_budget = package.contents.hostile_budget
        self._settings = alarm_settings(options.settings)
        self.story = Story(self.recording.area_names, self._settings)

    def plan(self) -> list[analysis.Job]:
        recording = self.recording
        if not (jobs := analysis.plan_jobs(self._in_span)):
            longest_s = max((end - start for start, end in self._in_span.spans), default=0)
            raise UserError(
                f"the recording covers {longest_s:.1f} s"
                f"{' between --from and --to' * (self._in_span.spans != recording.spans)}"
                f" ({moment(recording.start_s)} to {moment(recording.end_s)}), but a window needs"
                f" {WINDOW_S} s that end on an even second; --pooled fits shorter spans"
            )
        return jobs

    def records(self, jobs: list[analysis.Job]) -> Iterator[tuple[Record, Verdict]]:
        """Fills in the story as it goes, and draws the picture at the end."""
        recording, processes = self.recording, self._options.jobs
        solved = analysis.analyze(
            self._in_span, jobs, self.roster, self.hostile_budget, processes, self._lines
        )
        for job, verdict in solved:
            self.story.add(record := verdict.as_record(job.window))
            yield record, verdict
        if self._picture:
            from swingwatch.offline.plot import draw  # matplotlib takes half a second to import

            draw(recording, self.roster, self.story.trend, self._settings, self._picture)

    def pooled(self) -> Pooled | Comparison | ModelCheck:
        options = self._options
        named = options.signals.split(",") if isinstance(options.signals, str) else options.signals
        chosen = Signals(self.recording, self.roster, options.quantity, list(named))
        found: Pooled | Comparison = (measured := pool(chosen, self._from_s, self._to_s))
        table = options.compare and is_eigenvalue_table(Path(options.compare)) and options.compare
        if options.compare and not table:
            hints = Options(map=options.model_map, nominal=options.nominal)
            model, _ = _read([options.compare], hints)
            found = Comparison(measured, model_fit(model, options.model_from, chosen, measured))
        if self._picture:
            from swingwatch.offline.plot import draw_pooled

            draw_pooled(found, self._picture)
        return check_fit(measured, Path(table)) if table else found


class Fields(dict[str, Any]):
    """A JSON object whose keys are attributes too."""

    def __getattr__(self, name: str) -> Any:
        if name not in self:
            raise AttributeError(name)
        return self[name]


@dataclass(frozen=True)
class Analysis:
    """`records`, `events` and `alarms` are what `--json` prints. Printing it gives the text."""

    records: list[Fields] = field(repr=False)
    events: list[Fields]
    alarms: list[Fields]
    areas: dict[int, str] = field(repr=False)  # names, by id
    text: str = field(repr=False)

    def __str__(self) -> str:
        return self.text


def analyze(*recordings: Any, **options: Any) -> Analysis:
    """Runs the estimator over files or samples, and raises UserError if they cannot be used.

    A recording is a path, a list of paths, an array of [sensor, sample] (with `rate`), a pandas
    DataFrame, or a dict of columns. The keywords are the command's options: see `Options`.
    """
    chosen = Options(**options)
    analyzer = Analyzer(recordings, chosen)
    if chosen.pooled or chosen.compare:
        found = analyzer.pooled()
        encoded, lines = [found.as_json()], found.lines()
    else:
        encoded = [record_as_json(*pair) for pair in analyzer.records(analyzer.plan())]
        lines = analyzer.story.lines()
    return Analysis(
        [json.loads(record, object_hook=Fields) for record in encoded],
        json.loads(msgspec.json.encode(analyzer.story.events()), object_hook=Fields),
        json.loads(msgspec.json.encode(analyzer.story.alarms), object_hook=Fields),
        analyzer.recording.area_names,
        "\n".join([*analyzer.recording.describe(), "", *lines]),
    )


def record_as_json(record: Record, verdict: Verdict) -> bytes:
    own = {"own_estimates": verdict.own_estimates}
    return msgspec.json.encode(msgspec.structs.asdict(record) | own)


def _read(given: Iterable[Any], options: Options) -> tuple[Recording, Package | None]:
    each = [one for part in given for one in (part if isinstance(part, list | tuple) else [part])]
    if not each:
        raise UserError("there is no recording to analyze")
    area_map = area_map_of(options)
    paths = [Path(one) for one in each if isinstance(one, str | os.PathLike)]
    if paths and len(paths) < len(each):
        raise UserError("give either files or samples")
    if len(paths) == 1 and is_package(paths[0]):
        return (package := Package(paths[0])).recording(options, area_map), package
    if folder := next((path for path in paths if path.is_dir()), None):
        raise UserError(f"{folder} is a folder: give it alone, with --out STUDY")
    sources = (
        read_files(paths, options) if paths else (s for x in each for s in read_samples(x, options))
    )
    return Recording(sources, area_map, longest_s=MAX_SPAN_S), None


def _seconds(
    option: str, time: float | datetime | None, recording: Recording, told_zone: str | None
) -> float | None:
    """A time without a zone is in that of the files."""

    def is_inside(time_s: float) -> bool:
        return recording.start_s <= time_s <= recording.end_s

    runs = f"the recording runs from {moment(recording.start_s)} to {moment(recording.end_s)}"
    is_dated = recording.start_s >= UNIX_TIMES_S.start
    if not isinstance(time, datetime):
        if time and is_dated and time < UNIX_TIMES_S.start:
            raise UserError(f"{option}: {runs}, so give Unix seconds or an ISO 8601 time")
        return time
    if not is_dated:
        raise UserError(f"{option}: {runs}, and has no dates, so give seconds")
    if time.tzinfo:
        return time.timestamp()
    zones = [zone_named(told_zone)] if told_zone else recording.zones or [UTC]
    readings_s = {time.replace(tzinfo=zone).timestamp() for zone in zones}
    is_meant_as_utc = is_inside(time.replace(tzinfo=UTC).timestamp()) and not told_zone
    if len(readings_s) > 1 or (is_meant_as_utc and not is_inside(min(readings_s))):
        raise UserError(f"{option}: {runs}, in local time; add the zone, such as Z or -05:00")
    return readings_s.pop()


def _checked_picture(path: Path) -> Path:
    if path.suffix.lower() not in (".png", ".svg", ".pdf"):
        raise UserError(f"--plot writes a .png, .svg or .pdf file, not {path}")
    if not path.parent.is_dir():
        raise UserError(f"--plot: there is no folder {path.parent}")
    return path
