"""Which of a table's columns are sensors, judged by their labels and their values."""

import hashlib
import logging
import math
import re
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Floats, Ints
from swingwatch.phasor.readers.labels import Label
from swingwatch.phasor.readers.source import MAX_SENSORS, BadFile, Sensor, shown

NEAR_NOMINAL_HZ = 2.5

log = logging.getLogger(__name__)


def useful_columns(labels: Sequence[Label]) -> dict[int, Label]:
    """The columns that may matter, by position."""
    quantities = {label.quantity for label in labels}
    if None in quantities and "frequency" not in quantities:  # the names are stations' names
        columns_of = Counter(label.station for label in labels)
        labels = [
            Label(label.name, label.name, None)
            if label.by_name_only and label.station and columns_of[label.station] == 1
            else label
            for label in labels
        ]
    useful = {column: label for column, label in enumerate(labels) if label.quantity != "other"}
    if not any(label.quantity != "status" for label in useful.values()):
        raise BadFile(_no_frequency(labels))
    if len(useful) > 3 * MAX_SENSORS:
        raise BadFile(f"it has more than {MAX_SENSORS} sensors")
    return useful


@dataclass(frozen=True)
class Wiring:
    """Which columns make one sensor."""

    frequency: int | None
    hz_per_unit: float
    angle: int | None
    rad_per_unit: float
    status: int | None


class Survey:
    """What each column's values look like over the whole file."""

    def __init__(self, width: int) -> None:
        self.nonzero, self.near_nominal, self.near_one, self.small = np.zeros((4, width))
        self.lowest, self.highest = np.full(width, np.inf), np.full(width, -np.inf)
        self.digests = [hashlib.sha256() for _ in range(width)]
        self.rows = self.repeats = 0
        self.first_repeat_s = 0.0

    def add(self, times_s: Floats, values: Floats) -> None:
        """Makes absurd values NaN, in place."""
        lowest, highest = values.min(axis=1), values.max(axis=1)
        # A live frequency, as most columns are, needs no count of its values.
        nominal = np.where(lowest > 55, 60, 50)
        usual = (lowest > nominal - NEAR_NOMINAL_HZ) & (highest < nominal + NEAR_NOMINAL_HZ)
        self.nonzero[usual] += len(times_s)
        self.near_nominal[usual] += len(times_s)
        other = np.flatnonzero(~usual)
        lowest[other], highest[other] = self._count(other, values)
        self.lowest, self.highest = np.fmin(self.lowest, lowest), np.fmax(self.highest, highest)
        for digest, row in zip(self.digests, values, strict=True):
            digest.update(row)
        order = np.argsort(times_s, kind="stable")
        same = np.flatnonzero(np.diff(times_s[order]) == 0)
        clashes = same[(np.abs(values[:, order[same]] - values[:, order[same + 1]]) > 0).any(0)]
        if len(clashes) and not self.repeats:
            self.first_repeat_s = times_s[order[clashes[0]]]
        self.rows, self.repeats = self.rows + len(times_s), self.repeats + len(clashes)

    def _count(self, columns: Ints, all_values: Floats) -> tuple[Floats, Floats]:
        """Returns their lowest and highest values."""
        values = all_values[columns]
        values[np.abs(values) > 1e30] = np.nan
        all_values[columns], size = values, np.abs(values)
        self.nonzero[columns] += (size > 0).sum(axis=1)
        self.near_nominal[columns] += (abs(abs(values - 55) - 5) < NEAR_NOMINAL_HZ).sum(axis=1)
        self.near_one[columns] += (np.abs(values - 1) < 0.02).sum(axis=1)
        self.small[columns] += ((size > 0) & (size < NEAR_NOMINAL_HZ)).sum(axis=1)
        return np.fmin.reduce(values, axis=1), np.fmax.reduce(values, axis=1)

    def mostly(self, counts: Floats, column: int) -> bool:
        return bool(2 * counts[column] > self.nonzero[column])

    def varies(self, column: int) -> bool:
        return bool(self.highest[column] > self.lowest[column])


def wire(name: str, labels: Sequence[Label], survey: Survey) -> list[tuple[Sensor, Wiring]]:
    angles, statuses = _first_columns(labels, "angle"), _first_columns(labels, "status")
    angle_of = _by_owner(angles)
    pairs: list[tuple[int | None, int | None]] = [
        (column, angle_of.get(labels[column].station))
        for column in _frequency_columns(name, labels, survey)
    ]
    pairs = pairs or [(None, column) for column in angles.values()]
    if not pairs:
        raise BadFile(_no_frequency(labels))
    wired = []
    seen: Counter[str] = Counter()
    for frequency, angle in pairs:
        main = frequency if frequency is not None else angle or 0
        label = labels[main]
        seen[label.name] += 1
        digest = survey.digests[main].digest() if survey.varies(main) else b""
        rad_per_unit = 1.0
        if angle is not None:
            rad_per_unit = _rad_per_unit(labels[angle], survey, angle, alone=frequency is None)
        status = statuses.get(label.station)
        hz_per_unit = 1e-3 if label.unit == "mhz" else 1.0
        wiring = Wiring(frequency, hz_per_unit, angle, rad_per_unit, status)
        wired.append((Sensor(label.station, f"{label.name} {seen[label.name]}", digest), wiring))
    return wired


def _frequency_columns(name: str, labels: Sequence[Label], survey: Survey) -> list[int]:
    """An unlabelled column counts if it is near 50 or 60, or is dead among others that are."""
    chosen: list[int] = []
    dead: list[int] = []
    ignored: list[int] = []
    for column, label in enumerate(labels):
        fits = label.quantity is None and survey.mostly(survey.near_nominal, column)
        if label.quantity == "frequency" or fits:
            chosen.append(column)
        elif label.quantity is None and label.name:
            (ignored if survey.varies(column) else dead).append(column)
    labelled = {column: labels[column] for column in chosen if labels[column].quantity}
    _check_frequencies(labelled, survey)
    if len(labelled) == len(chosen):
        return chosen
    if ignored:
        names = ", ".join(shown(labels[column].name) for column in ignored[:3])
        log.warning("%s: left out %d columns not near 50 or 60 Hz: %s", name, len(ignored), names)
    is_dead = [c for c in dead if not survey.nonzero[c] or survey.highest[c] == 65.536]
    return sorted(chosen + is_dead)


def _check_frequencies(labelled: dict[int, Label], survey: Survey) -> None:
    """One column of nonsense among good ones is a broken sensor, and reads as missing."""
    nonsense = []
    for column, label in labelled.items():
        if label.unit == "mhz":
            continue
        if label.unit == "pu" or survey.mostly(survey.near_one, column):
            raise BadFile(f"{shown(label.name)} is in per unit; multiply it by 50 or 60 to give Hz")
        if survey.varies(column) and not survey.near_nominal[column] + survey.small[column]:
            span = f"{survey.lowest[column]:g} to {survey.highest[column]:g}"
            nonsense.append(f"{shown(label.name)} runs from {span}, which is not Hz")
    if nonsense and len(nonsense) == len(labelled):
        raise BadFile(nonsense[0])


def _first_columns(labels: Sequence[Label], quantity: str) -> dict[str, int]:
    """By station."""
    columns: dict[str, int] = {}
    for column, label in enumerate(labels):
        if label.quantity == quantity:
            columns.setdefault(label.station, column)
    return columns


def _by_owner(angles: dict[str, int]) -> dict[str, int]:
    """An angle may be named after one of its station's phasors, as in BUS1:V1."""
    return {re.sub("[:.][^:.]*$", "", name): angles[name] for name in reversed(angles)} | angles


def _rad_per_unit(label: Label, survey: Survey, column: int, alone: bool) -> float:
    """Beside a frequency a wrong guess does no harm, as an angle that disagrees is not used."""
    if label.unit:
        return 1.0 if label.unit.startswith("rad") else math.pi / 180
    if alone:
        raise BadFile(
            f"it has only angles, and {shown(label.name)} has no unit: add (deg) or (rad)"
        )
    beyond_a_turn = max(-survey.lowest[column], survey.highest[column]) > 2 * math.pi + 0.01
    return math.pi / 180 if beyond_a_turn else 1.0


def _no_frequency(labels: Sequence[Label]) -> str:
    names = ", ".join(shown(label.name) for label in labels[:6] if label.name) or "none"
    return (
        "it holds no phasor data: no channel is a frequency in Hz or a voltage angle"
        f" (its channels: {names}{', ...' if len(labels) > 6 else ''})"
    )
