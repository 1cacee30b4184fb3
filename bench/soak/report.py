"""What a soak's notes show."""

import re
from collections import Counter, defaultdict
from pathlib import Path

import msgspec
import numpy as np

from bench.soak.run import NOTES, Note, Outcome, Reading, Restart
from drill.history import window_ends
from swingwatch.archive.spans import merged, without
from swingwatch.arrays import DEADLINE_S
from swingwatch.config import load_config
from swingwatch.errors import UserError

PARTS = 6


def report(root: Path) -> int:
    """Gives 1 if a window was missed, or a sample never acknowledged."""
    notes: list[Note] = msgspec.json.Decoder(Note).decode_lines((root / NOTES).read_bytes())
    if not notes or not isinstance(outcome := notes[-1], Outcome):
        raise UserError(f"the soak in {root} has not ended")
    readings = [n for n in notes if isinstance(n, Reading) and n.at_s >= outcome.from_s]
    print(f"the most in each of {PARTS} equal parts of the run")
    _print_processes(readings)
    _print_disk(readings)
    print(f"{sum(isinstance(note, Restart) for note in notes)} restarts of machines")
    return int(_print_windows(outcome) + _print_samples(root, readings, outcome) > 0)


def _print_row(label: str, values: list[float]) -> None:
    parts = np.array_split(values, min(PARTS, len(values)))
    print(f"  {label:42}", *(f"{part.max():7.1f}" for part in parts))


def _print_processes(readings: list[Reading]) -> None:
    """The mean of a role's processes that were never restarted."""
    lasting = set.intersection(*({use.pid for use in each.processes} for each in readings))
    for role in sorted({use.role for use in readings[0].processes if use.pid in lasting}):
        own = [[u for u in r.processes if u.role == role and u.pid in lasting] for r in readings]
        for field, unit in (("memory_bytes", 2**20), ("open_files", 1), ("threads", 1)):
            means = [float(np.mean([getattr(u, field) for u in uses])) / unit for uses in own]
            _print_row(f"{role}: {field.replace('_', ' ').replace('bytes', 'in MiB')}", means)


def _print_disk(readings: list[Reading]) -> None:
    """The sum of a role's nodes."""
    sums = defaultdict[str, np.ndarray](lambda: np.zeros((len(readings), 2)))
    for number, reading in enumerate(readings):
        for folder, use in reading.disk.items():
            if folder.startswith(("data/", "logs")):
                sums[re.sub(r"-\d+", "", folder)][number] += use
    for folder, table in sorted(sums.items()):
        _print_row(f"{folder}: files", table[:, 0].tolist())
        _print_row(f"{folder}: MB", (table[:, 1] / 1e6).tolist())


def _print_windows(outcome: Outcome) -> int:
    ends = window_ends(outcome.from_s, outcome.until_s)
    delays_s = np.array([outcome.delays_s.get(end, np.inf) for end in ends])
    p50, p99, worst = np.quantile(delays_s, [0.5, 0.99, 1], method="higher")
    missed = int((delays_s > DEADLINE_S).sum())
    print(f"{missed} of {len(ends)} windows were missed or late")
    print(f"delay: p50 {p50:.2f} s, p99 {p99:.2f} s, worst {worst:.2f} s")
    silent = Counter(area for end in ends for area in outcome.silent.get(end, []))
    print(f"windows in which each area was silent: {dict(sorted(silent.items()))}")
    return missed


def _print_samples(root: Path, readings: list[Reading], outcome: Outcome) -> int:
    whole, lacking_ms = [(int(1000 * outcome.from_s), int(1000 * outcome.until_s))], 0
    for area in load_config(root).area_ids():
        told = (span for reading in readings for span in reading.acknowledged.get(area, []))
        spans = merged((round(1000 * start), round(1000 * end)) for start, end in told)
        lacking_ms += sum(end - start for start, end in without(whole, spans))
    print(f"{lacking_ms / 1000:.1f} s of all areas' samples were never acknowledged")
    return lacking_ms
