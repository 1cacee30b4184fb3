"""Which of a table's columns make sensors and terminals, judged by their labels and values."""

import hashlib
import logging
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.phasor.readers.labels import FLAGS, UNITS, Label
from swingwatch.phasor.readers.source import MAX_SENSORS, BadFile, Hints, Sensor, shown, some_of

BAD_FLAG = 0x8000  # what a word such as "Bad" becomes: invalid in a STAT word, and in any quality
OPC_GOOD = 192
SPELLINGS = {"v": "V", "kv": "kV", "a": "A", "amp": "A", "ka": "kA", "hz": "Hz", "mhz": "mHz"}
# Where the sizes of a frequency's values lie, by its unit.
BANDS = {
    "nonzero": (1e-30, 1e30),
    "50 Hz": (47.5, 52.5),
    "60 Hz": (57.5, 62.5),
    "pu": (0.95, 1.05),
    "rad/s": (300, 390),
    "deviation": (1e-30, 2.5),
    "large deviation": (0.02, 2.5),  # as per unit it would be over 1 Hz, which no grid keeps up
    "good": (OPC_GOOD, OPC_GOOD + 28),
}

log = logging.getLogger(__name__)


class ColumnSurvey:
    """What each column's values look like over the whole file."""

    def __init__(self, width: int) -> None:
        self.counts = {band: np.zeros(width) for band in BANDS}
        self.lowest, self.highest = np.full(width, np.inf), np.full(width, -np.inf)
        self.digests = [hashlib.sha256() for _ in range(width)]
        self.rows = 0

    def add(self, values: Floats) -> None:
        """Makes absurd values NaN, in place."""
        values[np.abs(values) > 1e30] = np.nan
        self.rows += values.shape[1]
        self.lowest = np.fmin(self.lowest, np.fmin.reduce(values, axis=1))
        self.highest = np.fmax(self.highest, np.fmax.reduce(values, axis=1))
        sizes = np.abs(values).astype(np.float32)
        for band, (low, high) in BANDS.items():
            self.counts[band] += np.count_nonzero((sizes >= low) & (sizes < high), axis=1)
        for digest, row in zip(self.digests, values, strict=True):
            digest.update(row.tobytes())


@dataclass
class Column:
    label: Label
    block: int
    place: int
    survey: ColumnSurvey
    scale: float = 1.0  # to Hz, rad, kV, A or MW
    offset: float = 0.0
    flags: list["Column"] = field(default_factory=list)

    def share(self, *bands: str) -> float:
        """Of its values that are neither zero nor missing."""
        counts = self.survey.counts
        total = max(counts["nonzero"][self.place], 1)
        return float(sum(counts[band][self.place] for band in bands) / total)

    @property
    def largest(self) -> float:
        return float(max(-self.survey.lowest[self.place], self.survey.highest[self.place]))

    @property
    def varies(self) -> bool:
        return bool(self.survey.highest[self.place] > self.survey.lowest[self.place])


@dataclass
class Wiring:
    """Which columns make one sensor. Each terminal's are by quantity."""

    sensor: Sensor
    frequency: Column | None
    angle: Column | None
    terminals: list[dict[str, Column]] = field(default_factory=list)


def useful_columns(labels: dict[int, Label]) -> dict[int, Label]:
    quantities = {label.quantity for label in labels.values()}
    if "" in quantities and not quantities & {"frequency", "speed"}:  # they are stations' names
        columns_of = Counter(label.station for label in labels.values())
        labels = {
            column: Label(label.name, label.name, "")
            if label.by_name_only and columns_of[label.station] == 1 and label.station
            and label.quantity not in FLAGS
            else label
            for column, label in labels.items()
        }  # fmt: skip
    if not {label.quantity for label in labels.values()} & {"", "frequency", "speed", "angle"}:
        raise BadFile(_no_frequency(list(labels.values())))
    if len(labels) > 6 * MAX_SENSORS:
        raise BadFile(f"it has more than {MAX_SENSORS} sensors")
    return {column: label for column, label in labels.items() if label.quantity != "other"}


def unused(labels: Iterable[Label]) -> list[str]:
    """For a source's summary."""
    names = [label.name for label in labels if label.quantity == "other" and label.name]
    return [f"other quantities, not used ({len(names)}): {some_of(names, 2)}"] * bool(names)


def wire(name: str, columns: list[Column], hints: Hints) -> tuple[list[Wiring], list[str]]:
    """The sensors, and in words which columns were used, in which units."""
    by_quantity: dict[str, list[Column]] = defaultdict(list)
    for column in columns:
        by_quantity[column.label.quantity].append(column)
    unlabelled = [column for column in by_quantity[""] if column.label.name]
    if hints.unit in ("deg", "rad"):
        by_quantity["angle"], unlabelled = by_quantity["angle"] + unlabelled, []
    frequencies, units = _frequencies(name, by_quantity, unlabelled, hints)
    mains = frequencies or by_quantity["angle"]
    if not mains:
        raise BadFile(_no_frequency([column.label for column in columns]))
    for quantity in ("angle", "voltage", "current", "current_angle"):
        units += [_scale(c, quantity, hints, alone=not frequencies) for c in by_quantity[quantity]]
    stations = {column.label.station for column in mains}
    owned: dict[str, dict[str, Column]] = defaultdict(dict)  # by phasor, and by its station too
    flags: dict[str, list[Column]] = defaultdict(list)
    for column in columns:
        label = column.label
        if label.quantity in FLAGS:
            flags[label.station].append(column)
        elif label.quantity in ("angle", "voltage"):
            owned[_parent(label.station, stations)].setdefault(label.quantity, column)
        owned[label.station].setdefault(label.quantity, column)
    for column in columns:
        owners = {column.label.name, column.label.station, _parent(column.label.station, stations)}
        column.flags = [flag for owner in owners | {""} for flag in flags.get(owner, [])]
    wirings, seen = [], Counter[str]()
    names = Counter(column.label.name for column in mains)
    for main in mains:
        label = main.label
        seen[label.name] += 1
        station = label.station
        if names[label.name] > max(0.9 * len(mains), 1):  # a name that all share is no station's
            station = f"{station or 'station'} {seen[label.name]}"
        digest = main.survey.digests[main.place].digest() if main.varies else b""
        sensor = Sensor(station, f"{label.name} {seen[label.name]}", digest)
        angle = owned[label.station].get("angle") if frequencies else main
        wirings.append(Wiring(sensor, main if frequencies else None, angle))
    first_of = {main.label.station: w for main, w in zip(mains[::-1], wirings[::-1], strict=True)}
    for owner, own in list(owned.items()):
        wiring = first_of.get(station := _parent(owner, stations))
        parts = {q: c for q, c in owned[station].items() if q in ("angle", "voltage")} | own
        has_current = {"voltage", "angle", "current", "current_angle"} <= parts.keys()
        if wiring and ("mw" in own or (has_current and parts["voltage"].label.unit != "pu")):
            wiring.terminals.append(parts)
            wiring.sensor = replace(wiring.sensor, terminals=(*wiring.sensor.terminals, owner))
    units += [f"{quantity} flags" for quantity in FLAGS for _ in by_quantity[quantity]]
    units += [
        "speeds, not used beside frequencies"
        for _ in by_quantity["speed"]
        if by_quantity["frequency"]
    ]
    units += ["MW" for _ in by_quantity["mw"]]
    return wirings, [f"{words} ({count})" for words, count in Counter(units).items()]


def _parent(owner: str, stations: set[str]) -> str:
    """A phasor may be named after its station, as in BUS1:V1 or BUS1-P2."""
    cuts = (owner[: match.start()] for match in reversed(list(re.finditer("[ _.:/-]|$|^", owner))))
    return next((cut for cut in cuts if cut in stations), owner)


def _frequencies(
    name: str, by_quantity: dict[str, list[Column]], unlabelled: list[Column], hints: Hints
) -> tuple[list[Column], list[str]]:
    """An unlabelled column counts if it is near 50 or 60, or is dead among others that all are."""
    chosen = by_quantity["frequency"] or by_quantity["speed"]
    nominal = max(("60 Hz", "50 Hz"), key=lambda hz: sum(c.share(hz) for c in chosen + unlabelled))
    fitting = [column for column in unlabelled if column.share(nominal) > 0.5]
    if hints.unit and not chosen and not fitting:
        fitting = [column for column in unlabelled if column.varies]
    taken = set(map(id, fitting))
    others = [column for column in unlabelled if id(column) not in taken]
    if fitting and not any(column.varies for column in others):
        fitting += [column for column in others if column.largest in (0, 65.536)]
        others = [column for column in others if column.largest not in (0, 65.536)]
    if others and (fitting or chosen):
        names = some_of([column.label.name for column in others])
        log.warning("%s: left out %d columns not near 50 or 60 Hz: %s", name, len(others), names)
    chosen = sorted(chosen + fitting, key=lambda column: (column.block, column.place))
    is_in_hz = any(column.share("large deviation") > 0.01 for column in chosen)
    units = [_frequency_unit(column, hints, is_in_hz) for column in chosen]
    if chosen and not any(units):  # one column of nonsense among good ones is a broken sensor
        nonsense = max(chosen, key=lambda column: column.largest)
        if nonsense.varies:
            size = f"{shown(nonsense.label.name)} reaches {nonsense.largest:g}"
            raise BadFile(f"{size}, which is not Hz; give its --unit")
    return chosen, [f"frequency in {unit}" if unit else "no plausible frequency" for unit in units]


def _frequency_unit(column: Column, hints: Hints, is_in_hz: bool) -> str:
    """Sets its scale. A deviation is added to the nominal frequency."""
    label, nominal_hz = column.label, hints.nominal or 60
    unit = hints.unit if hints.unit in ("hz", "mhz", "pu", "rad/s") else label.unit
    if unit != "mhz" and column.share("50 Hz", "60 Hz") > 0.5:
        return "Hz"
    if unit not in UNITS and column.share("rad/s") > 0.5:
        unit = "rad/s"
    elif unit not in UNITS and (column.share("pu") > 0.5 or label.quantity == "speed"):
        unit = "pu"
    elif unit not in UNITS and column.varies and column.share("deviation") > 0.5:
        if not is_in_hz:
            raise BadFile(
                f"{shown(label.name)} holds small deviations, which may be in Hz or per unit:"
                " give --unit hz or --unit pu"
            )
        unit = "hz"
    if unit not in UNITS or (unit == "hz" and column.share("deviation") <= 0.5):
        return ""
    column.scale = nominal_hz if unit == "pu" else UNITS[unit][1]
    words = (
        f"per unit of {nominal_hz} Hz (--nominal)" if unit == "pu" else SPELLINGS.get(unit, unit)
    )
    is_absolute = column.share(unit) > 0.5 if unit in BANDS else column.largest > 40_000
    column.offset = 0 if is_absolute else nominal_hz
    return words if is_absolute else f"{words} from nominal"


def _scale(column: Column, quantity: str, hints: Hints, alone: bool) -> str:
    """Beside a frequency a wrong guess does no harm, as an angle that disagrees is not used."""
    unit = column.label.unit
    if "angle" in quantity and unit not in UNITS:
        is_wide = column.largest > 2 * math.pi + 0.01
        unit = hints.unit if hints.unit in ("deg", "rad") else "deg" if is_wide else "rad"
        if alone and unit != hints.unit:
            raise BadFile(
                f"it has only angles, and {shown(column.label.name)} has no unit:"
                " give --unit deg or --unit rad"
            )
    elif unit not in UNITS:
        volts = "v" if column.largest > 2000 else "kv" if column.largest > 2 else "pu"
        unit = volts if quantity == "voltage" else "a"
    column.scale, column.label = UNITS[unit][1], replace(column.label, unit=unit)
    return f"{quantity.replace('_', ' ')} in {SPELLINGS.get(unit, unit)}"


def _no_frequency(labels: Sequence[Label]) -> str:
    names = some_of([label.name for label in labels if label.name], 6) or "none"
    advice = "; if they are, give their --unit" * any(not label.quantity for label in labels)
    return (
        "it holds no phasor data: no channel is a frequency in Hz or a voltage angle"
        f" (its channels: {names}){advice}"
    )
