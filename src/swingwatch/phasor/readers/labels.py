"""What a column's name, type and unit say about its station and its quantity."""

import re
import unicodedata
from collections import Counter
from collections.abc import Container, Mapping
from dataclasses import dataclass, replace
from functools import lru_cache

_V = r"(?:va1|v[1a+]?|u1?|volts?|voltage)[ _.:,]*"
_I = r"(?:ia1|i[1a+]?|curr|current)[ _.:,]*"
_MAGNITUDE = "(?:m|ph?m|mag|magnitude|rms)"
_ANGLE = "(?:a|h|ph?a|ang|angle|phase[ _]?angle|phase|ph)"
# Historians' signal types, devices' channels and simulators' variables. The first match counts.
_WORDS = {
    "other": (
        f"[vi](?:[02bc]|[bc]1)[ _.:]*(?:{_MAGNITUDE}|{_ANGLE})"
        "|[vi]1?[ _.:]*[ri]|d[ _]?f(?:req)?(?:[ _/]?dt)?"
        "|rocof|digitals?|digi|analogs?|alog|oth|term[ _]?id|time[ _]?code|id|index|row|sample"
        "|time[ _]?zone|tz|remarks?|comments?|notes?|description|frac_?sec"
        "|latitude|longitude|(?:upper|lower|high|low)[ _]?limit"
        "|(?:nominal|rated|base|scheduled|target)[ _]?freq(?:uency)?|f_?nom"
        "|freq(?:uency)?[ _]?(?:bias|set[ _]?point|schedule)|(?:frame|data|sampl(?:e|ing))[ _]?rate"
        "|(?:rotor|load)[ _]angle|(?:real|imag|imaginary)[ _.]*(?:voltage|current)"
    ),
    "current_angle": f"{_I}{_ANGLE}|m:phii1?",
    "current": f"{_I}{_MAGNITUDE}|current|(?<=:)i",
    "angle": f"{_V}{_ANGLE}|ang|angl|angle|theta|pa\\d+|m:phiu1?",
    "voltage": f"{_V}{_MAGNITUDE}|mag|magnitude|volt|voltage|(?<=:)[vu]1?",
    "mvar": "mvar|reactive[ _]?power",
    "mw": "mw|(?:active[ _]?|real[ _]?)?power",
    "frequency": "(?:electrical |[mn]:)?(?:f|fq|frq|freq|frequency|fe|fehz)|frequenz|fr[eé]quence"
    "|hz|frequency[ _]deviation",
    "speed": "(?:rotor[ _]|s:x?)?speed(?:[ _]deviation)?|spd|omega",
    "status": "stat|status(?:[ _]?(?:flags?|word))?|flags?|(?<=:)s|sf",
    "quality": "(?:opc|data)?qual(?:ity)?(?:[ _]?(?:code|flags?))?|validity"
    "|(?:is[ _]?|data[ _.-]?)?(?:good|(?:in)?valid)|questionable",
}
_SEPARATORS = " _.:/-"
_CAMEL = "(?-i:(?<=[a-z])(?=[A-Z][a-z]))"
_PATTERNS = [
    (quantity, re.compile(form.format(words), re.IGNORECASE))
    for form in (
        f"(?:^|[{_SEPARATORS}]|{_CAMEL})(?:{{}})$",
        f"^(?:{{}})(?:[{_SEPARATORS}]|(?=\\d))",
    )
    for quantity, words in _WORDS.items()
]
_FREQUENCY_FIRST = re.compile(f"^(?:frq|freq|frequency)[{_SEPARATORS}]", re.I)  # F1 is a feeder
_FEEDER = re.compile(rf"(f\d+)[{_SEPARATORS}]", re.I)  # as in F1_P, if there is an F1_Freq
_LETTER_F = re.compile(f"[{_SEPARATORS}]f$", re.I)
_POWER_UNIT = re.compile(r"(?<![a-z])(?:mw|mvar)(?![a-z\d])", re.IGNORECASE)  # it names no place
COMPONENT_WORDS = re.compile(
    r"(?<![a-z])(?:(pos|neg|zero)(?:itive|ative)?[ _.-]*seq(?:uence)?"
    r"|phase[ _.-]?([abc])(?![a-z]))",
    re.IGNORECASE,
)
_COMPONENT_MARK = re.compile(
    rf"(?<![a-z\d])[vi]([012abc+])\d?(?:[wxystuz]?pm)?[ _.:]*(?:{_MAGNITUDE}|{_ANGLE})?$",
    re.IGNORECASE,
)
_CURRENT_NAME = re.compile(r"(?:^|[ _.:/-])I(?:\d+|[1ABC][WXYSTUZ]?PM)[ _.:]*(?i:mag|magnitude)$")
_NUMBERED = re.compile(
    r"(.*)(?<![a-z\d])([iuv][0-3])[ _.:]*(?:(mag|magnitude)|(ang|angle))?", re.IGNORECASE
)
LINE_SHARE = 0.1  # of I1, which a negative sequence seldom reaches
_SPELLED_OUT = re.compile(r"(?<![a-z])(?:voltage|angle|magnitude)(?![a-z])", re.IGNORECASE)
_UNIT_IN_NAME = re.compile(r"\s*[(\[]([^()\[\]]*)[)\]]$| in (\S+)$|[ _](m?hz|deg|rad|pu|kv)$", re.I)
_PADDING = re.compile(
    r"^\[\d+\] *|^'|^\d+ - |(?<=\w)[ _.:-]+value$", re.IGNORECASE
)  # point ids too
_PHASOR_PART = re.compile(r"-P[MA](?=\d+$)")  # GPA's names for the two halves of one phasor
# A unit: the quantity that it implies, and its size in Hz, rad, kV, A or MW.
UNITS = {
    **dict.fromkeys(["hz", "hertz"], ("frequency", 1.0)),
    **dict.fromkeys(["deg", "degree", "degrees", "°"], ("angle", 0.017453292519943295)),
    **dict.fromkeys(["rad", "radian", "radians"], ("angle", 1.0)),
    **dict.fromkeys(["v", "volts"], ("voltage", 1e-3)),
    **dict.fromkeys(["a", "amp", "amps"], ("current", 1.0)),
    **dict.fromkeys(["hz/s", "hz/sec", "%", "mva", "rpm", "w"], ("other", 1.0)),
    **{"mhz": ("frequency", 1e-3), "rad/s": ("speed", 0.15915494309189535), "pu": ("", 1.0)},
    **{"kv": ("voltage", 1.0), "ka": ("current", 1e3), "mw": ("mw", 1.0), "mvar": ("mvar", 1.0)},
}
_IMPLIED = {"speed": "frequency", "current_angle": "angle"}  # what their units imply
FLAGS = ("status", "quality")
MAINS = ("frequency", "speed", "angle")  # what a sensor can be read from
NOMINAL_BAND_HZ, MIXED_BAND_HZ = 2.5, 0.2


@dataclass(frozen=True)
class Label:
    name: str
    station: str  # empty if the name is only a quantity, as in a file for one terminal
    quantity: str  # a key of _WORDS, or empty if the name does not tell
    unit: str = ""
    by_name_only: bool = False  # weak evidence: "Richmond VA" may be a place
    component: str = ""  # of a phasor: 1, 2 or 0 for a sequence, or a phase's a, b or c


def is_near(size_hz: float, band_hz: float = NOMINAL_BAND_HZ) -> bool:
    return any(abs(size_hz - hz) < band_hz for hz in (50, 60))


def is_unit(cell: str) -> bool:
    return _bare(cell) in UNITS


def is_type(cell: str) -> bool:
    """Whether it says what is measured, and not where."""
    label = read_label(cell)
    return (bool(label.quantity) and not label.station) or " in " in cell


@lru_cache(maxsize=256)
def read_label(name: str, type_cell: str = "", unit_cell: str = "") -> Label:
    stem, unit = _stem(name), _bare(unit_cell)
    if (match := _UNIT_IN_NAME.search(stem)) and is_unit(written := match[match.lastindex or 0]):
        stem, unit = stem[: match.start()], unit or _bare(written)
    label = replace(_from_name(name, stem, unit), component=_component(stem))
    if type_cell:
        typed = read_label(type_cell, unit_cell=unit)
        station = label.station if label.quantity == typed.quantity and label.station else stem
        return Label(
            name,
            station,
            typed.quantity or "other",
            typed.unit,
            False,
            typed.component or label.component,
        )
    by_unit = UNITS.get(unit, ("",))[0]
    if unit in ("hz", "mhz", "pu") and re.search(r"(?i)(?<![a-z])df(?![a-z/])", stem):
        return replace(label, quantity="speed")  # a deviation, and not a rate of change
    if label.quantity in ("mw", "mvar") and not by_unit and not re.search("(?i)mw|mvar", stem):
        return replace(label, quantity="other")  # it may be in watts, or per unit
    if label.quantity == "voltage" and not by_unit and _CURRENT_NAME.search(stem):
        return replace(label, quantity="current")
    if not by_unit or label.quantity in ("other", *FLAGS):
        return label
    if (label.quantity, by_unit) == ("current", "angle"):
        return replace(label, quantity="current_angle")
    agrees = _IMPLIED.get(by_unit, by_unit) == _IMPLIED.get(label.quantity, label.quantity)
    return label if agrees else replace(label, quantity=by_unit)


def parent_of(owner: str, stations: Container[str]) -> str:
    """A phasor may be named after its station, as in BUS1:V1 or BUS1-P2."""
    cuts = (owner[: match.start()] for match in reversed(list(re.finditer("[ _.:/-]|$|^", owner))))
    return next((cut for cut in cuts if cut in stations), owner)


def as_values_show(labels: dict[int, Label], levels: Mapping[int, float]) -> dict[int, Label]:
    """A word in a place's name, as in Flag Creek, is no quantity if the values are a frequency's.

    A station's other quantities may be near 50 or 60 too, so it must have no other column.
    """
    labels = _with_second_lines(_with_phase_r(labels), levels)
    owners = Counter(label.station for label in labels.values())
    stations = {label.station for label in labels.values() if label.quantity == "frequency"}

    spelled = {  # in Hz, so that the values of a column beside it can tell
        label.station
        for column, label in labels.items()
        if label.quantity == "frequency"
        and is_near(levels[column])
        and not _LETTER_F.search(_stem(label.name))
    }

    def is_another_quantity(label: Label) -> bool:
        """Its only sign is an F, as in F1_P or Ash Temp F, and its station has a frequency."""
        if label.quantity != "frequency" or label.unit:
            return False
        if feeder := _FEEDER.match(_stem(label.name)):
            return feeder[1] in stations and not label.station.startswith(feeder[1])
        parent = parent_of(label.station, spelled)
        return label.station not in spelled and parent in spelled and bool(parent)

    def shown_by(label: Label, level: float) -> Label:
        if is_another_quantity(label):
            return Label(label.name, _stem(label.name), "")
        if not (label.by_name_only and label.station) or label.quantity in ("frequency", "speed"):
            return label
        if _SPELLED_OUT.search(stem := _stem(label.name)):
            return label
        if is_near(level) and _FREQUENCY_FIRST.match(stem) and not is_type(label.station):
            own = _from_name(label.name, stem, "", [("frequency", _FREQUENCY_FIRST)])
            is_part = parent_of(own.station, stations) in stations
            return label if is_part or parent_of(label.station, stations) in stations else own
        is_alone = owners[label.station] == 1 and parent_of(label.station, stations) not in stations
        is_setting = label.quantity == "other" and not level % 1  # such as a nominal frequency
        is_place = is_near(level, MIXED_BAND_HZ) and is_alone and not is_setting
        return Label(label.name, stem, "") if is_place else label

    return {column: shown_by(label, levels[column]) for column, label in labels.items()}


def _with_second_lines(labels: dict[int, Label], levels: Mapping[int, float]) -> dict[int, Label]:
    """I2 is a line, unless it stands beside I0, or is small and stands beside V2."""
    parts: dict[int, tuple[str, str, str]] = {}  # a station, a phasor and a quantity
    for column, label in labels.items():
        if match := _NUMBERED.fullmatch(_UNIT_IN_NAME.sub("", _stem(label.name))):
            by_unit = UNITS.get(label.unit, ("",))[0]
            is_size = match[3] or by_unit in ("current", "voltage")
            half = "current_angle" if match[4] or by_unit == "angle" else "current" * bool(is_size)
            parts[column] = match[1], match[2].upper().replace("U", "V"), half
    sizes = {own[:2]: abs(levels[column]) for column, own in parts.items() if own[2] == "current"}

    def is_line(head: str, phasor: str) -> bool:
        if (head, "I2") not in sizes or (head, "I1") not in sizes or (head, "I0") in sizes:
            return False
        if (head, "V2") in sizes and sizes[head, "I2"] <= LINE_SHARE * sizes[head, "I1"]:
            return False
        if phasor == "V2":
            return (head, "V1") in sizes
        return phasor == "I2" or (phasor in ("I1", "I3") and (head, "I3") in sizes)  # or phases

    voltages = {  # the second line's, which may also stand in for a dead V1
        column: replace(labels[column], quantity="voltage" if half == "current" else "angle")
        for column, (head, phasor, half) in parts.items()
        if half and phasor == "V2" and is_line(head, "I2")
    }
    return (
        labels
        | voltages
        | {
            column: replace(
                voltages.get(column) or replace(labels[column], quantity=half),
                station=head + phasor.replace("V", "I"),
                component="",
            )
            for column, (head, phasor, half) in parts.items()
            if half and is_line(head, phasor)
        }
    )


def _with_phase_r(labels: dict[int, Label]) -> dict[int, Label]:
    """IR is a real part, unless it has an angle too. Then it is a phase, as IS and IT are."""
    others = {
        column: (stem, UNITS[label.unit][0])
        for column, label in labels.items()
        if label.quantity == "other"
        and label.unit in UNITS
        and (stem := _UNIT_IN_NAME.sub("", _stem(label.name))).endswith("R")
    }
    polar = {stem for stem, quantity in others.values() if quantity == "angle"}
    return labels | {
        column: replace(labels[column], station=stem, quantity=quantity)
        for column, (stem, quantity) in others.items()
        if stem in polar
    }


def _component(stem: str) -> str:
    if match := COMPONENT_WORDS.search(stem):
        return {"p": "1", "n": "2", "z": "0"}[match[1][0].lower()] if match[1] else match[2].lower()
    match = _COMPONENT_MARK.search(stem)
    return match[1].lower().replace("+", "1") if match else ""


def _stem(name: str) -> str:
    return _PADDING.sub("", unicodedata.normalize("NFKC", name))


def _from_name(
    name: str, stem: str, unit: str, patterns: list[tuple[str, re.Pattern[str]]] = _PATTERNS
) -> Label:
    for quantity, pattern in patterns:
        if match := pattern.search(stem):
            station = _PHASOR_PART.sub("-P", pattern.sub("", stem, 1).strip(_SEPARATORS))
            station = f"station {station}" if station.isdigit() and not match.start() else station
            return Label(name, station, quantity, unit, not (unit or _POWER_UNIT.search(match[0])))
    return Label(name, stem, "", unit)


def _bare(unit: str) -> str:
    return unicodedata.normalize("NFKC", unit).strip(" ()[]").replace(".", "").lower()
