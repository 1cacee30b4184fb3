"""`analyze`: the cluster's estimator over a recording."""

import argparse
import os
import sys
from dataclasses import fields
from pathlib import Path

import msgspec
from tqdm import tqdm

from swingwatch.arrays import WINDOW_S
from swingwatch.cli.arguments import between
from swingwatch.cluster.layout import default_hostile_budget
from swingwatch.errors import UserError
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.gateway.lines import describe
from swingwatch.offline.analysis import analyze, plan_jobs
from swingwatch.offline.trend import Trend
from swingwatch.phasor.readers.source import MAX_SENSORS, MAX_SPAN_S, UNITS, Hints
from swingwatch.phasor.readers.timeline import moment
from swingwatch.phasor.recording import Recording, open_recording
from swingwatch.record import Record


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("files", nargs="+", type=Path, metavar="FILE", help="CSV, NPZ, COMTRADE, pcap or .c37")
    add("--json", action="store_true", help="print one record a line")
    add(
        "--max-hostile",
        type=between(0, MAX_SENSORS),
        metavar="F",
        help="areas that may lie (default: a tenth)",
    )
    add("--without", default="", metavar="AREA,...", help="ids or names of areas to leave out")
    add("--area-map", type=Path, metavar="CSV", help="rows of station,area")
    add("--plot", nargs="?", const=Path("analysis.png"), type=Path, metavar="PICTURE",
        help="draw waveforms, the fit and the damping trend (.png, .svg or .pdf)")  # fmt: skip
    add("--list-areas", action="store_true", help="print each area's id and name, and stop")
    add("--jobs", type=between(1, 256), metavar="N", help="processes to use (default: one a core)")
    add("--rate", type=float, metavar="N")
    add("--unit", type=str.lower, choices=UNITS)
    add("--nominal", type=int, choices=(50, 60))
    add("--timezone", metavar="ZONE")
    add("--day-first", action="store_true", default=None)


def run(options: argparse.Namespace) -> None:
    if options.plot:
        _check_picture(options.plot)
    processes = options.jobs or len(os.sched_getaffinity(0))
    hints = Hints(**{field.name: getattr(options, field.name) for field in fields(Hints)})
    recording = open_recording(options.files, options.area_map, hints, MAX_SPAN_S)
    print(*recording.describe(), sep="\n", file=sys.stderr)
    if options.list_areas:
        for area in recording.area_ids:
            name = recording.area_names[area]
            line = f"{area}\t{name if name.isprintable() else ascii(name)}\n"
            sys.stdout.buffer.write(line.encode())
    else:
        _analyze(recording, options, processes)


def _analyze(recording: Recording, options: argparse.Namespace, processes: int) -> None:
    roster = _roster(recording, options.without)
    hostile_budget = _hostile_budget(options.max_hostile, len(recording.area_ids))
    jobs = plan_jobs(recording)
    span = f"{moment(recording.start_s)} to {moment(recording.end_s)}"
    if not jobs:
        raise UserError(
            f"the recording covers {recording.end_s - recording.start_s:.1f} s ({span}), but a"
            f" window needs {WINDOW_S} s that end on an even second"
        )
    print(
        f"areas: {len(roster)}, sensors: {recording.sensor_count}, hostile budget:"
        f" {hostile_budget}, {span}",
        file=sys.stderr,
    )
    results = analyze(recording, jobs, roster, hostile_budget, processes)
    shows_progress = sys.stderr.isatty() and not sys.stdout.isatty()
    trend = Trend()
    for job, verdict in tqdm(results, total=len(jobs), unit="window", disable=not shows_progress):
        record = verdict.as_record(job.window)
        print((_as_json if options.json else _as_text)(record, verdict), flush=True)
        if options.plot:
            trend.add(record)
    if options.plot:
        from swingwatch.offline.plot import draw  # matplotlib takes half a second to import

        draw(recording, roster, trend, options.plot)
        print(f"wrote {options.plot}", file=sys.stderr)


def _check_picture(path: Path) -> None:
    if path.suffix.lower() not in (".png", ".svg", ".pdf"):
        raise UserError(f"--plot writes a .png, .svg or .pdf file, not {path}")
    if not path.parent.is_dir():
        raise UserError(f"--plot: there is no folder {path.parent}")


def _roster(recording: Recording, without: str) -> list[int]:
    ids = {name: area for area, name in recording.area_names.items()}
    ids |= {str(area): area for area in recording.area_ids}
    absent = [name.strip() for name in without.split(",") if name.strip()]
    for name in absent:
        if name not in ids:
            raise UserError(f"--without: there is no area {name!r}; --list-areas shows them")
    roster = sorted(set(recording.area_ids) - {ids[name] for name in absent})
    if not roster:
        raise UserError("--without leaves no area")
    return roster


def _hostile_budget(asked: int | None, areas: int) -> int:
    """The default counts absent areas too, so that an honest-only run has the same budget."""
    if asked is None:
        return default_hostile_budget(areas)
    if 2 * asked >= areas:
        raise UserError(f"--max-hostile must be from 0 to {(areas - 1) // 2} for {areas} areas")
    return asked


def _as_json(record: Record, verdict: Verdict) -> str:
    fields = msgspec.structs.asdict(record) | {"own_estimates": verdict.own_estimates}
    return msgspec.json.encode(fields).decode()


def _as_text(record: Record, verdict: Verdict) -> str:
    own = " | ".join(
        f"{estimate.frequency_hz:.3f} Hz {estimate.damping_pct:.1f}% by {estimate.witnesses}"
        for estimate in verdict.own_estimates
    )
    return describe(record) + (f"\n{'':9}areas' own medians, uncertified: {own}" if own else "")
