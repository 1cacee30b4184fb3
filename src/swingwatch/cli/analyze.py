"""`analyze`: the cluster's estimator over a recording."""

import argparse
import logging
import os
import shlex
import sys
from collections.abc import Iterable
from dataclasses import fields, replace
from functools import partial
from pathlib import Path
from typing import TextIO

import msgspec
from tqdm import tqdm

from swingwatch.cli.arguments import between
from swingwatch.cli.hints import add_hints
from swingwatch.errors import UserError
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.events.lines import describe
from swingwatch.events.words import describe_event
from swingwatch.offline.analyzer import Analyzer, record_as_json
from swingwatch.offline.options import Options
from swingwatch.offline.signals import UNITS
from swingwatch.offline.story import describe_alarm
from swingwatch.phasor.readers.source import MAX_SENSORS
from swingwatch.record import Record
from swingwatch.study.making import make
from swingwatch.study.recipe import Recipe
from swingwatch.study.saved import SavedStudy
from swingwatch.study.store import is_study


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("files", nargs="+", type=Path, metavar="FILE",
        help="CSV, .xlsx, .mat, Parquet, NPZ, COMTRADE, pcap, .c37 or a zip file;"
        " or a folder of them, with --out; or a study")  # fmt: skip
    add("--json", action="store_true", help="print one record, event or alarm change a line")
    add("--plot", nargs="?", const=Path("analysis.png"), type=Path, metavar="PICTURE",
        help="draw waveforms, the fit and the damping trend (.png, .svg or .pdf)")  # fmt: skip
    add("--from", dest="from_", metavar="T", help="the file's own seconds, or ISO 8601")
    add("--to", metavar="T", help="the end of the time to use")
    add("--area-map", type=Path, metavar="CSV", help="rows of station,area")
    add("--lines", type=Path, metavar="CSV",
        help="rows of terminal,current,to_area: which way each current is counted")  # fmt: skip
    add("--settings", type=Path, metavar="TOML",
        help="alarm thresholds to try: the [gateway] table of a cluster's description")  # fmt: skip
    add("--without", default="", metavar="AREA,...", help="ids or names of areas to leave out")
    add("--max-hostile", type=between(0, MAX_SENSORS), metavar="F",
        help="faulty areas to tolerate (default: a tenth)")  # fmt: skip
    add("--jobs", type=between(1, 256), default=len(os.sched_getaffinity(0)), metavar="N",
        help="processes to use (default: one a core)")  # fmt: skip

    add = (
        parser.add_argument_group("in place of the summary")
        .add_mutually_exclusive_group()
        .add_argument
    )
    add("--events", action="store_true", help="print each swing, from its start to its end")
    add("--alarms", action="store_true", help="print the alarms that a gateway would have raised")
    add("--windows", action="store_true", help="print a line for each window")
    # It gives a figure for ringdowns that single areas cannot measure: 5 of 13 true modes on
    # outside cases. It is off since it trusts every sensor, and 5 of its 20 modes were wrong. Use
    # it to study a recording that you trust: journal/pooled-fit.md.
    add("--pooled", action="store_true", help="fit all signals together over any span, uncertified")
    add("--list-areas", action="store_true", help="print each area's id, name and terminals")

    add = parser.add_argument_group("for a folder of recordings").add_argument
    add("--out", type=Path, metavar="STUDY", help="the folder to keep the study in, or to resume")
    # It spreads a study over many machines, and its gain there was not measured. It is off since
    # it needs a cluster. Give one if your own cores would take too long: journal/study.md.
    add("--dask", metavar="ADDRESS", help="work on this Dask scheduler's cluster")

    add = parser.add_argument_group("for the pooled fit").add_argument
    add("--quantity", type=str.lower, choices=UNITS, default="frequency", help="to fit")
    add("--signals", default="", metavar="NAME,...", help="stations or terminals; * is any text")
    add(
        "--compare",
        type=Path,
        metavar="MODEL",
        help="a simulated ringdown, or a table of eigenvalues",
    )
    add("--model-map", type=Path, metavar="CSV", help="what that file's channels are")
    add(
        "--model-from",
        type=between(-1e11, 1e11),
        metavar="S",
        help="where its fit starts, in its own seconds",
    )

    add_hints(parser)


def run(arguments: argparse.Namespace) -> None:
    for handler in logging.getLogger().handlers:  # the readers' warnings are for a person
        handler.setFormatter(logging.Formatter("%(message)s"))
    if arguments.compare and (arguments.events or arguments.alarms or arguments.windows):
        raise UserError("--compare goes only with --pooled")
    options = Options(**{field.name: getattr(arguments, field.name) for field in fields(Options)})
    if arguments.compare and not arguments.out and all(map(is_study, arguments.files)):
        _compare_saved(arguments, options)
        return
    if arguments.out or arguments.dask or any(map(is_study, arguments.files)):
        _tell_saved(_saved(arguments, options), arguments)
        return
    analyzer = Analyzer(arguments.files, options)
    _say(analyzer.recording.describe(), sys.stderr)
    if arguments.list_areas:
        for area in analyzer.recording.area_ids:
            names = analyzer.recording.area_names[area], *analyzer.recording.terminal_names(area)
            _say(["\t".join([str(area), *names])])
    elif arguments.pooled or arguments.compare:
        found = analyzer.pooled()
        _say([found.as_json()] if arguments.json else ["", *found.lines()])
    else:
        _tell(analyzer, arguments)
    if arguments.plot and not arguments.list_areas:
        _say([f"wrote {arguments.plot}"], sys.stderr)


def _tell(analyzer: Analyzer, arguments: argparse.Namespace) -> None:
    jobs = analyzer.plan()
    _say([f"hostile budget: {analyzer.hostile_budget}"], sys.stderr)
    tells_each = not (arguments.events or arguments.alarms) and (
        arguments.json or arguments.windows
    )
    is_hidden = not sys.stderr.isatty() or (tells_each and sys.stdout.isatty())
    records = analyzer.records(jobs)
    for record, verdict in tqdm(records, "", len(jobs), False, unit="window", disable=is_hidden):
        if tells_each:
            _say([record_as_json(record, verdict)] if arguments.json else _window(record, verdict))
    if arguments.events and arguments.json:
        _say(map(msgspec.json.encode, analyzer.story.events()))
    elif arguments.events:
        _say(
            describe_event(event, analyzer.recording.area_names)
            for event in analyzer.story.events()
        )
    elif arguments.alarms:
        _say(map(msgspec.json.encode if arguments.json else describe_alarm, analyzer.story.alarms))
    elif not tells_each:
        _say(["", *analyzer.story.lines()])


def _saved(arguments: argparse.Namespace, options: Options) -> SavedStudy:
    folder, *others = arguments.files
    if others:
        raise UserError("give one folder, or one study; a folder may hold links to others")
    if arguments.out:
        return make(
            folder, arguments.out, options, arguments.dask, partial(_say, stream=sys.stderr)
        )
    if arguments.dask:
        raise UserError("--dask needs --out")
    if given := Recipe.of(options).differences(Recipe.of(Options())):
        raise UserError(f"{given[0]} would change the records, so make a new study with it")
    study = SavedStudy(
        folder, options.settings, jobs=options.jobs, shows_progress=sys.stderr.isatty()
    )
    _say(study.contents.lines(), sys.stderr)
    return study


def _compare_saved(arguments: argparse.Namespace, options: Options) -> None:
    span = Recipe.of(replace(options, compare=None))
    study = _saved(arguments, replace(options, compare=None, from_=None, to=None, timezone=None))
    check = study.checked(arguments.compare, span.from_, span.to)
    _say([check.as_json()] if arguments.json else ["", *check.lines()])


def _tell_saved(study: SavedStudy, arguments: argparse.Namespace) -> None:
    names, findings, encode = study.contents.names, study.findings, msgspec.json.encode
    if arguments.list_areas:
        _say(f"{area}\t{name}" for area, name in sorted(names.items()))
    elif arguments.events:
        _say(encode(e) if arguments.json else describe_event(e, names) for e in findings.events)
    elif arguments.alarms:
        _say(map(encode if arguments.json else describe_alarm, findings.alarms))
    elif arguments.json or arguments.windows:
        _say(map(encode if arguments.json else describe, study.records()))
    else:
        command = ["swingwatch", "console", str(study.store.folder)]
        if arguments.settings and not arguments.out:
            command += "--settings", str(arguments.settings)
        _say(["", *study.summary(), *_associations(study)])
        _say(["", f"Browse it with: {shlex.join(command)}"])


def _associations(study: SavedStudy) -> list[str]:
    found = study.associated()
    lines = [
        f"  {mode.frequency_hz:.3f} Hz: {mode.text}" for mode in found.modes if mode.associations
    ]
    if not lines and not found.problems:
        return []
    return ["", "What the damping goes with:", *lines, *(f"  {each}" for each in found.problems)]


def _window(record: Record, verdict: Verdict) -> list[str]:
    own = " | ".join(
        f"{estimate.frequency_hz:.3f} Hz {estimate.damping_pct:.1f}% by {estimate.witnesses}"
        for estimate in verdict.own_estimates
    )
    return [describe(record), *[f"{'':9}areas' own medians, uncertified: {own}"] * bool(own)]


def _say(lines: Iterable[str | bytes], stream: TextIO | None = None) -> None:
    """In UTF-8 whatever the locale. A file's names must not steer the terminal."""
    stream = stream or sys.stdout
    for line in lines:
        if isinstance(line, str):
            line = "".join(
                c if c.isprintable() or c == "\t" else ascii(c)[1:-1] for c in line
            ).encode()
        stream.buffer.write(line + b"\n")
    stream.buffer.flush()
