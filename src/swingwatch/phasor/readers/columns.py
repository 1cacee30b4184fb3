"""Which of a table's columns make sensors and terminals, judged by their labels and values."""

import logging
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from swingwatch.phasor.readers.flags import OPC_GOOD, STAT_NAME
from swingwatch.phasor.readers.labels import (
    FLAGS,
    MAINS,
    MIXED_BAND_HZ,
    NOMINAL_BAND_HZ,
    UNITS,
    Label,
    is_near,
    parent_of,
)
from swingwatch.phasor.readers.phasors import (
    SPELLINGS,
    Parts,
    claim_current_angles,
    is_noise,
    one_of_each_bus,
    set_units,
    voltages_and_terminals,
)
from swingwatch.phasor.readers.source import (
    MAX_SENSORS,
    BadFile,
    Hints,
    NoRecording,
    Sensor,
    shown,
    some_of,
)
from swingwatch.phasor.readers.survey import Column

DEAD_HZ = 0, 65.536  # what PMUs without a signal report
SAME_GRID_HZ = 0.02  # between the medians of two frequencies
APART_HZ = 0.5  # an island seldom stays further from the rest
ROUGH_HZ = 0.1  # between surveyed rows
SYMBOLS = "PQSUVI"  # of other quantities, as in Ash_P
_MARK = re.compile(r"\w|\d+")  # that tells stations apart, as in PMU A
# C37.118's own "data valid" is 0 for a good sample, so that heading does not tell.
_SAYS_GOOD = re.compile(r"(?i)(?<!data)(?<!data[ _])(?<!not[ _])(?<!not)(?:good|valid)$")
_DATA_VALID = re.compile(r"(?i)data[ _.-]?(?:good|valid)$")
_SAYS_BAD = re.compile(r"(?i)(?:invalid|questionable)$")

log = logging.getLogger(__name__)


@dataclass
class Wiring:
    """Which columns make one sensor. Each terminal's are by quantity."""

    sensor: Sensor
    main: Column  # its frequency or, failing that, its angle
    angle: Column | None
    terminals: list[Parts]


def quality_code(columns: list[Column], of_data_valid: bool = False) -> str:
    """Of a quality: OPC's 192 if it occurs. Otherwise most values are good, be that zero or not."""
    qualities = [
        column
        for column in columns
        if column.label.quantity == "quality"
        and bool(_DATA_VALID.search(column.label.name)) == of_data_valid
    ]
    if any(OPC_GOOD <= size < 256 for c in qualities for size in (c.typical, c.largest)):
        return "opc"
    nonzero = sum(1 - column.zero_share for column in qualities if column.largest > 0)
    return "nonzero" if 2 * nonzero > len(qualities) else "zero"


def nominal_of(columns: list[Column]) -> int | None:
    """That of the columns which are labelled as frequencies, if they show one."""
    sizes = [column.typical for column in columns if column.label.quantity == "frequency"]
    found = {hz for hz in (50, 60) for size in sizes if abs(size - hz) < NOMINAL_BAND_HZ}
    return found.pop() if len(found) == 1 else None


def useful_columns(labels: dict[int, Label]) -> tuple[dict[int, Label], list[str]]:
    """With a note of the others, for a source's summary."""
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
    if not {label.quantity for label in labels.values()} & {"", *MAINS}:
        raise NoRecording(_no_frequency(list(labels.values())))
    if len(labels) > 6 * MAX_SENSORS:
        raise BadFile(f"it has more than {MAX_SENSORS} sensors")
    useful = {column: label for column, label in labels.items() if label.quantity != "other"}
    return useful, unused(labels.values())


def unused(labels: Iterable[Label]) -> list[str]:
    names = [label.name for label in labels if label.quantity == "other" and label.name]
    return [f"other quantities, not used ({len(names)}): {some_of(names, 2)}"] * bool(names)


def wire(name: str, columns: list[Column], hints: Hints) -> tuple[list[Wiring], list[str]]:
    """The sensors, and in words which columns were used, in which units."""
    claim_current_angles(columns)
    by_quantity: dict[str, list[Column]] = defaultdict(list)
    for column in columns:
        by_quantity[column.label.quantity].append(column)
    unlabelled = [column for column in by_quantity[""] if column.label.name]
    if hints.unit in ("deg", "rad"):
        by_quantity["angle"], unlabelled = by_quantity["angle"] + unlabelled, []
    frequencies, units = _frequencies(name, by_quantity, unlabelled, hints)
    mains = frequencies or one_of_each_bus([c for c in by_quantity["angle"] if not is_noise(c)])
    if not mains:
        raise NoRecording(_no_frequency([column.label for column in columns]))
    in_words, doubtful = set_units(by_quantity, frequencies, hints)
    units += in_words
    stations = {column.label.station for column in mains}
    angles, terminals = voltages_and_terminals(name, columns, stations, doubtful)
    flags: dict[str, list[Column]] = defaultdict(list)
    data_valid_code = quality_code(columns, of_data_valid=True)
    for column in columns:
        if column.label.quantity in FLAGS:
            flags[column.label.station].append(column)
        if column.label.quantity == "quality":
            heading = column.label.name
            if _DATA_VALID.search(heading):
                column.code = data_valid_code
            elif column.largest <= 1 and _SAYS_BAD.search(heading):
                column.code = "zero"
            elif column.largest == 1 and _SAYS_GOOD.search(heading):
                column.code = "nonzero"
    for column in columns:
        owners = {
            column.label.name,
            column.label.station,
            parent_of(column.label.station, stations),
        }
        column.flags = [flag for owner in owners | {""} for flag in flags.get(owner, [])]
    wirings, seen = [], Counter[str]()
    names = Counter(column.label.name for column in mains)
    for main in mains:
        label = main.label
        seen[label.name] += 1
        station = label.station
        if names[label.name] > max(0.9 * len(mains), 1):  # a name that all share is no station's
            station = f"{station or 'station'} {seen[label.name]}"
        own = terminals.pop(label.station, {})  # a station's first sensor has them all
        channel, step_hz = f"{label.name} {seen[label.name]}", main.step * main.scale
        sensor = Sensor(station, channel, main.digest, tuple(own), step_hz if frequencies else 0)
        angle = angles[label.station] if frequencies else main
        wirings.append(Wiring(sensor, main, angle, list(own.values())))
    if not hints.status:
        _check_statuses(wirings)
    units += [f"{quantity} flags" for quantity in FLAGS for _ in by_quantity[quantity]]
    units += [
        "speeds, not used beside frequencies"
        for _ in by_quantity["speed"]
        if by_quantity["frequency"]
    ]
    units += ["MW" for _ in by_quantity["mw"]]
    return wirings, [f"{words} ({count})" for words, count in Counter(units).items()]


def _check_statuses(wirings: list[Wiring]) -> None:
    """As STAT words, 0 and 1 are both good. That of a line or a breaker does not count."""
    kinds: dict[str, set[float]] = defaultdict(set)
    names: dict[str, str] = {}
    for wiring in wirings:
        used = wiring.main, wiring.angle
        for flag in (flag for column in used if column for flag in column.flags):
            heading = flag.label.name.replace(flag.label.station, "", 1).strip(" _.:/-").lower()
            kinds[heading] |= flag.statuses
            # `replay` heads a STAT word Ash:Status, after Ash:VoltageAng (deg).
            as_replayed = flag.label.name.removesuffix(":Status") + ":VoltageAng (deg)"
            is_replay = wiring.angle and wiring.angle.label.name == as_replayed
            if 1 in flag.statuses and not (is_replay or STAT_NAME.search(flag.label.name)):
                names.setdefault(heading, flag.label.name)
    for heading, name in names.items():
        if kinds[heading] == {0, 1}:
            raise BadFile(
                f"{shown(name)} has only 0 and 1: head it 'Valid' or 'Invalid' if that is what 1"
                " means, or give --status decimal to keep every sample"
            )


def _frequencies(
    name: str, by_quantity: dict[str, list[Column]], unlabelled: list[Column], hints: Hints
) -> tuple[list[Column], list[str]]:
    """An unlabelled column counts if it is near 50 or 60, or is dead among others that all are.

    Among other quantities, an angle or a voltage may be near too. There two must agree closely.
    """
    chosen = by_quantity["frequency"] or by_quantity["speed"]
    strays = _strays(chosen, unlabelled)
    unlabelled = [column for column in unlabelled if column not in strays]
    is_mixed = any(column.digest and not is_near(column.typical) for column in unlabelled)
    band_hz = MIXED_BAND_HZ if is_mixed else NOMINAL_BAND_HZ
    at_60, at_50 = (
        {c for c in chosen + unlabelled if abs(c.typical - hz) < band_hz} for hz in (60, 50)
    )
    near = at_50 if len(at_50) > len(at_60) else at_60
    fitting = near - set(chosen) if len(near) > 1 or not is_mixed or hints.unit == "hz" else set()
    if hints.unit and not chosen and not fitting:
        fitting = {column for column in unlabelled if column.digest}
    if not chosen and not hints.unit:
        _check_apart([column for column in unlabelled if column in fitting and column.digest])
    others = [column for column in unlabelled if column not in fitting]
    if fitting and not any(column.digest for column in others):
        fitting |= {column for column in others if column.largest in DEAD_HZ}
    if (left := [c.label.name for c in others if c not in fitting]) and (fitting or chosen):
        log.warning(
            "%s: left out %d columns not near 50 or 60 Hz: %s", name, len(left), some_of(left)
        )
    if names := [column.label.name for column in strays]:
        log.warning(
            "%s: left out %d columns that are near 50 or 60 but do not follow the frequencies: %s",
            *(name, len(names), some_of(names)),
        )
    chosen = sorted([*chosen, *fitting], key=lambda column: (column.series.rows[0], column.place))
    units = [_frequency_unit(column, hints) for column in chosen]
    if others := _other_hz(chosen):
        names = [column.label.name for column in others]
        log.warning(
            "%s: left out %d columns in Hz that are no station's frequency: %s",
            *(name, len(names), some_of(names)),
        )
        units = [unit for column, unit in zip(chosen, units, strict=True) if column not in others]
        chosen = [column for column in chosen if column not in others]
    if not any(units) and (live := [column for column in chosen if column.digest]):
        raise BadFile(
            f"{shown(live[0].label.name)} is about {live[0].typical:.3g}, which is not Hz near"
            " 50 or 60: give its --unit, which for a deviation is hz, mhz or pu"
        )
    return chosen, [f"frequency in {unit}" if unit else "no plausible frequency" for unit in units]


def _other_hz(columns: list[Column]) -> list[Column]:
    """Beside absolute frequencies, a small one must be the deviation of a station that has none."""
    absolute = [c for c in columns if c.digest and c.scale == 1 and is_near(c.typical)]
    stations = {column.label.station for column in absolute} - {""}

    def follows(column: Column, other: Column) -> bool:
        apart_hz = column.typical * column.scale - abs(math.remainder(other.typical, 10))
        return abs(apart_hz) < SAME_GRID_HZ + other.spread

    return [
        column
        for column in columns
        if column.offset and absolute
        if re.sub("(?i)[ _.:]*(?:freq(?:uency)?)?[ _.:]*error$", "", column.label.station)
        in stations
        or not any(follows(column, other) for other in absolute)
    ]


def _check_apart(columns: list[Column]) -> None:
    """Without labels, a column that never comes near the rest may be an island, or 49 MW."""
    if not columns:
        return
    usual = min(columns, key=lambda column: abs(math.remainder(column.typical, 10)))
    for column in columns:
        nearest_hz = max(column.smallest - usual.largest, usual.smallest - column.largest)
        is_rough = column.move > ROUGH_HZ + usual.move  # its extremes then say nothing
        if (abs(column.typical - usual.typical) if is_rough else nearest_hz) > APART_HZ:
            raise BadFile(
                f"{shown(column.label.name)} stays near {column.typical:.1f}, far from"
                f" {shown(usual.label.name)}: give --unit hz if it is an island's frequency, or add"
                " its unit to its heading, as in '(MW)'"
            )


def _strays(labelled: list[Column], unlabelled: list[Column]) -> dict[Column, None]:
    """Those that are near 50 or 60 by chance, such as 49 MW or 57.7 V.

    Islands differ in frequency, so without labels only a column that adds a symbol to another's
    name is in doubt, as Ash_P does beside Ash.
    """
    near = [column for column in unlabelled if is_near(column.typical)]
    live = [column for column in labelled if column.digest]
    stations = {column.label.station: column for column in live or near}
    names = set(stations)

    def follows(column: Column, other: Column, widest_hz: float) -> bool:
        is_level = abs(column.typical - other.typical) < SAME_GRID_HZ + other.spread
        return is_level and bool(column.digest) and column.spread <= widest_hz

    def ending(column: Column) -> tuple[str, str]:
        station = parent_of(name := column.label.station, names)
        return station, name.removeprefix(station)[bool(station) :].upper()

    def names_a_station(column: Column) -> bool:
        station, end = ending(column)
        is_mark = _MARK.fullmatch(end) and end not in SYMBOLS
        if not (is_mark and column.digest and (own := stations.get(station))):
            return False
        if abs(column.typical - own.typical) > NOMINAL_BAND_HZ:
            return False
        peers = (c for c in near if c is not column and ending(c)[0] == station)
        is_close = len(stations) == 1 and is_near(column.typical, MIXED_BAND_HZ)
        return is_close or any(follows(column, other, 1) for other in (own, *peers))

    # Beside a frequency PMU A, PMU F is no frequency of a station that has a power PMU P.
    lettered = {ending(column)[0] for column in near if live and names_a_station(column)}
    family = {c for c in near if (mark := ending(c))[0] in lettered and _MARK.fullmatch(mark[1])}

    def is_stray(column: Column) -> bool:
        if not live:
            parent = stations.get(re.sub("[ _.:/-][A-Za-z]$", "", column.label.station), column)
            return parent is not column and not follows(column, parent, 1 + parent.spread)
        station, end = ending(column)
        if column in family and (len(stations) == 1 or end not in SYMBOLS):
            return False
        if not (own := stations.get(station)):
            return not any(follows(column, other, 1 + other.spread) for other in (*live, *family))
        if follows(column, own, 2 * own.spread):
            return False
        if (len(end) == 1 and end in SYMBOLS) or not follows(column, own, 1 + own.spread):
            return True
        raise BadFile(
            f"{shown(column.label.name)} may be a frequency or another quantity:"
            " add its unit to its heading, as in '(Hz)' or '(MW)'"
        )

    return dict.fromkeys(filter(is_stray, near))


def _frequency_unit(column: Column, hints: Hints) -> str:
    """Sets its scale. A deviation is added to the nominal frequency. Empty if it is neither."""
    label, nominal_hz = column.label, hints.nominal or 60
    unit = hints.unit if hints.unit in ("hz", "mhz", "pu", "rad/s") else label.unit
    if unit != "mhz" and is_near(column.typical):
        return "Hz"
    if unit not in UNITS and is_near(column.typical / (2 * math.pi)):
        unit = "rad/s"
    elif unit not in UNITS and label.quantity == "speed":
        unit = "pu"
    elif unit not in UNITS:
        return ""
    column.scale = nominal_hz if unit == "pu" else UNITS[unit][1]
    words = (
        f"per unit of {nominal_hz} Hz (--nominal)" if unit == "pu" else SPELLINGS.get(unit, unit)
    )
    is_deviation = column.typical * column.scale < NOMINAL_BAND_HZ
    if unit == "pu" and not hints.nominal and (is_deviation or is_near(column.typical * 60)):
        raise BadFile(f"{shown(label.name)} is per unit: give --nominal 50 or --nominal 60")
    if is_deviation:
        column.offset = nominal_hz * bool(column.digest)
        return f"{words} from nominal"
    return words * is_near(column.typical * column.scale)


def _no_frequency(labels: Sequence[Label]) -> str:
    names = some_of([label.name for label in labels if label.name], 6) or "none"
    advice = "; if they are, give their --unit" * any(not label.quantity for label in labels)
    return (
        "it holds no phasor data: no channel is a frequency in Hz or a voltage angle"
        f" (its channels: {names}){advice}"
    )
