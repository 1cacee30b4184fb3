"""What a column's name, type and unit say about its station and its quantity."""

import re
import unicodedata
from collections.abc import Container
from dataclasses import dataclass, replace
from functools import lru_cache

from swingwatch.phasor.names import folded
from swingwatch.phasor.signal_map import UNIT_SIZES, units_of

_MARK = "(?:[abc]1|pos|neg|[0-2abcp+])?"
_V, _I = f"volt(?:age|s)?|[vu]{_MARK}", f"curr(?:ent)?|i{_MARK}"
_MAGNITUDE, _ANGLE = "mag(?:nitude)?(?:[ _]rms)?", "angl?e?|phase[ _]?angle|phi"
# Historians' signal types, devices' channels and simulators' variables. The first match counts.
# A phasor's name is its heading without the group, which says what half of it this is.
_WORDS = {
    "unused": (
        "[vi]1?[ _.:]*i|d[ _]?f(?:req)?(?:[ _/]?dt)?|rocof|digitals?|digi|analogs?|alog|oth"
        "|term[ _]?id|time(?:[ _]?(?:code|zone))?|id|streamidcode|pmuid|goodbits|index|row|sample"
        "|tz|remarks?|comments?|notes?"
        "|description|frac_?sec|latitude|longitude|(?:upper|lower|high|low)[ _]?limit"
        "|(?:nominal|rated|base|scheduled|target|mode)[ _]?freq(?:uency)?|f_?nom"
        "|freq(?:uency)?[ _]?(?:bias|set[ _]?point|schedule|error)"
        "|(?:frame|data|sampl(?:e|ing))[ _]?rate|(?:rotor|load)[ _]angle"
        "|(?:real|imag|imaginary)[ _.]*(?:voltage|current)|power[ _]?(?:factor|supply)"
        "|apparent[ _]?power"
    ),
    "angle": f"(?:{_V}|{_I})[ _.:,]*({_ANGLE}|a|h|ph?a|ph|phase)|({_ANGLE}|theta)|p(a)\\d+"
    "|(?:m:)?(phi)[ _]?[ui]1?",
    "voltage": f"(?:{_V}|{_I})[ _.:,]*({_MAGNITUDE}|m|ph?m|rms)|({_MAGNITUDE})"
    "|volt|voltage|current|(?<=:)[vui]1?",
    "mvar": "mvar|reactive[ _]?power",
    "mw": "mw|(?:active[ _]?|real[ _]?)?power",
    "frequency": "(?:electrical |[mn]:)?(?:f(?!\\d)|fq|frq|freq|frequency|fe|fehz)|frequenz"
    "|fr[eé]quence|hz|frequency[ _]deviation",
    "speed": "(?:rotor[ _]|s:x?)?speed(?:[ _]deviation)?|spd|omega",
    "flag": "stat|status(?:[ _]?(?:flags?|word|code))?|flags?|(?<=:)s|sf"
    "|(?:opc|data|time[ _]?)?qual(?:ity)?(?:[ _]?(?:code|flags?))?|validity"
    "|(?:is[ _]?|data[ _.-]?)?(?:good|(?:in)?valid)|questionable",
}
_SEPARATORS = " _.:/-"
_CAMEL = "(?-i:(?<=[a-z])(?=[A-Z][a-z])|(?<=\\d)(?=MAG|ANG))"
_LAST, _FIRST = f"(?:^|(?<=[{_SEPARATORS}])|{_CAMEL})(?:{{}})$", f"^(?:{{}})(?=[\\d{_SEPARATORS}])"
_PATTERNS = [
    (quantity, re.compile(form.format(words), re.IGNORECASE))
    for form in (_LAST, _FIRST)
    for quantity, words in _WORDS.items()
]
_ANY_MARK = r"(?:[abc]?\d+|[1abc][a-z]?pm|l[123]n?|[abcp+n]|[abc]n|pos|neg|phasor)?"
_KIND = rf"(?<![a-z])(?:volt(?:age|s)?|[vu]{_ANY_MARK}|(curr(?:ent)?|i{_ANY_MARK}))(?![a-z\d])"
_PHASOR_LAST, _SAYS_KIND = re.compile(f"{_KIND}$", re.I), re.compile(_KIND, re.I)
_POWER_FIRST = re.compile(_FIRST.format("[pq]"), re.IGNORECASE)
_FREQUENCY_FIRST = re.compile(f"^(?:frq|freq|frequency)[{_SEPARATORS}]", re.IGNORECASE)
_NO_PLACE = re.compile(r"(?<![a-z])(?:mw|mvar|voltage|angle|magnitude)(?![a-z\d])", re.IGNORECASE)
_UNIT_IN_NAME = re.compile(
    r"\s*[(\[]([^()\[\]]*)[)\]]$| in (\S+)$|[ _](m?hz|deg|rad|pu|kv)$|(?-i:(?<=[a-z])(Pu))$", re.I
)
_HALF = re.compile(rf" *[(\[]({_MAGNITUDE}|{_ANGLE})[)\]]", re.IGNORECASE)  # of a phasor
# A channel such as L1MagAng names both halves, so another word says which is meant. A micro-PMU
# calls its three voltages L1 to L3, and its currents C1 to C3.
_BOTH_HALVES = re.compile(r"(?:(?<![a-z\d])([lc])([123]))?[ _]?mag[ _]?ang(?:le)?(?![a-z])", re.I)
_ONE_HALF = re.compile(rf"[{_SEPARATORS}]({_MAGNITUDE}|{_ANGLE})(?![a-z])", re.IGNORECASE)
_NUMBERED_KIND = re.compile(rf"[{_SEPARATORS}](?:voltage|current)\d*(?![a-z])", re.IGNORECASE)
_LEVEL = re.compile(r"\d+(?:[.,]\d+)?[ _]kv$", re.IGNORECASE)
_NO_VOLTAGE = re.compile(
    r"(?<![a-z])(?:[vi]?angl?e?|theta|phi|mw|mvar|(?:(?:re)?active|real)[ _]?power|curr(?:ent)?)"
    r"(?![a-z])",
    re.IGNORECASE,
)
_FORM = re.compile(  # in Frequency (raw), no station is named
    r"\((?:raw|(?:un)?filtered|smoothed|min(?:imum)?|max(?:imum)?|avg|average|mean|median"
    r"|set[ _]?point|scheduled?|forecast|limit|quality|status|flags?)\)",
    re.IGNORECASE,
)
_LINE = re.compile(  # all of a bracket. A number alone says nothing after another word
    r"to\b.+|[a-z]?\d+|[a-z]|(?:.*\b)?(?:line|tie|feeder|fdr|circuit|ckt|bay|unit|gen(?:erator)?"
    r"|transformer|xfmr)[ _#-]*(?:[a-z]?\d[\w-]*|\b[a-z])?",
    re.IGNORECASE,
)
_LETTER_D = re.compile(r"d[ _]f(?:req)?", re.IGNORECASE)  # as in PMU D Freq
_PADDING = re.compile(r"^\[\d+\] *|^'|^\d+ - |(?<=\w)[ _.:-]+value$", re.I)  # point ids too
_GPA_HALF = re.compile(r"-P[MA](?=\d)")  # as in ASH-PM1:V and ASH-PA1:VH
_SPELLED_OUT = {"hertz": "Hz", "volt": "V", "amp": "A", "ampere": "A", "watt": "W", "var": "var"}
_UNITS = {
    **{unit.lower(): unit for unit in UNIT_SIZES},
    **{f"{unit}{gap}rms".lower(): unit for unit in ("V", "kV", "A", "kA") for gap in ("", " ")},
    **dict.fromkeys(["degree", "degrees", "°", r"\xb0"], "deg"),  # the last is Windows' sign
    **{
        f"{prefix}{word}{plural}": unit
        for prefix, letter in {"": "", "milli": "m", "kilo": "k", "mega": "M"}.items()
        for word, symbol in _SPELLED_OUT.items()
        for plural in ("", "s")
        if (unit := letter + symbol) in UNIT_SIZES
    },
    **{
        "radian": "rad",
        "radians": "rad",
        "rads": "rad",
        "mvars": "Mvar",
        "degs": "deg",
        "per unit": "pu",
    },
    **{
        unit: unit
        for unit in ("hz/s", "hz/sec", "%", "mva", "kva", "dbm", "rpm", "s", "ms", "°c", "°f")
    },
}
_MEASURED_IN = {
    unit: quantity
    for quantity in ("frequency", "angle", "voltage", "current", "mw", "mvar")
    for unit in units_of(quantity)
} | {"pu": ""}
MAINS = "frequency", "speed", "angle"  # what a station's frequency can be read from
NOMINAL_BAND_HZ, MIXED_BAND_HZ = 2.5, 0.2


@dataclass(frozen=True)
class Label:
    name: str
    station: str  # what is left of the name. Empty in a file for one terminal
    quantity: str  # one of a map's, or speed or current_angle. Empty if the name does not tell
    unit: str = ""
    by_name_only: bool = False  # weak evidence: "Richmond VA" may be a place
    phasor: str = ""  # the name that both halves have
    stem: str = ""  # the name without its unit
    type: str = ""  # from a row of types
    note: str = ""  # why it is unused, if a user might expect otherwise


def is_near(size_hz: float, band_hz: float = NOMINAL_BAND_HZ) -> bool:
    return any(abs(size_hz - hz) < band_hz for hz in (50, 60))


def is_unit(cell: str) -> bool:
    return _bare(cell) in _UNITS


def is_type(cell: str) -> bool:
    """Whether it says what is measured, and not where."""
    label = read_label(cell)
    return (bool(label.quantity) and not label.station) or " in " in cell


def parent_of(owner: str, stations: Container[str]) -> str:
    """A phasor may be named after its station, as in BUS1:V1 or BUS1-P2."""
    cuts = (owner[: match.start()] for match in reversed(list(re.finditer("[ _.:/-]|$|^", owner))))
    return next((cut for cut in cuts if cut in stations), owner)


@lru_cache(maxsize=256)
def read_label(name: str, type_cell: str = "", unit_cell: str = "") -> Label:
    stem, unit = _PADDING.sub("", unicodedata.normalize("NFKC", name)), _UNITS.get(_bare(unit_cell))
    stem = _with_one_half(stem)
    if (half := _HALF.search(stem)) and kind_named(stem[: half.start()]):
        stem = _HALF.sub(r" \1", stem, count=1)
    if match := _UNIT_IN_NAME.search(stem):
        written, rest = _bare(match[match.lastindex or 0]), stem[: match.start()]
        # A unit that is not known, such as Vpeak, stays as it is, and so is unclear.
        if written in _UNITS and not _ends_in_a_level(stem):
            stem, unit = rest, unit or _UNITS[written]
        elif match[1] and _from_name(name, rest, "").quantity:
            stem, unit = rest, unit or f"({match[1].strip()})"
    label = _with_unit(_from_name(name, stem, unit or ""))
    if not type_cell:
        return label
    typed = read_label(type_cell, unit_cell=label.unit)
    station = label.station if label.quantity == typed.quantity and label.station else stem
    quantity, phasor = typed.quantity or "unused", f"{stem} {typed.phasor}"
    return Label(name, station, quantity, typed.unit, False, phasor, stem, type_cell)


def _with_one_half(stem: str) -> str:
    if not (both := _BOTH_HALVES.search(stem)):
        return stem
    if not (half := _ONE_HALF.search(head := stem[: both.start()])):
        return stem
    head, phasor = head[: half.start()] + head[half.end() :], ""
    if both[1]:
        head = _NUMBERED_KIND.sub("", head)
        phasor = f" {'Voltage' if both[1] in 'lL' else 'Current'} {'ABC'[int(both[2]) - 1]}"
    return f"{head.rstrip(_SEPARATORS)}{phasor} {half[1]}{stem[both.end() :]}"


def as_place(label: Label) -> Label:
    """For a column that has a frequency's values: Flag Creek is a place, as is Freq Ames IA."""
    if first := _FREQUENCY_FIRST.match(label.stem):
        return Label(label.name, label.stem[first.end() :], "frequency", stem=label.stem)
    return Label(label.name, label.stem, "", stem=label.stem)


def as_named(label: Label) -> Label:
    """For a heading whose brackets hold a name, as in Frequency (Ash), and no unit."""
    own = label.unit[1:-1]
    station, phasor, stem = (
        f"{x} {own}".strip() for x in (label.station, label.phasor, label.stem)
    )
    return replace(label, station=station, unit="", phasor=phasor, stem=stem)


def bracketed(label: Label) -> tuple[str, str]:
    """A heading's text before its last brackets, and in them. The second may be empty."""
    heading = _PADDING.sub("", unicodedata.normalize("NFKC", label.name))
    match = _UNIT_IN_NAME.search(heading)
    return (heading[: match.start()], match[1].strip()) if match and match[1] else (heading, "")


def with_no_unit(label: Label) -> Label:
    """For a heading whose brackets only seem to hold a unit, as in Frequency (A)."""
    head, own = bracketed(label)
    return _with_unit(_from_name(label.name, head, f"({own})"))


def names_a_line(text: str, stations: Container[str]) -> bool:
    """`stations` are folded. Oak 2 and from Oak are lines if Oak is among them."""
    place = re.sub(r"(?i)^from | #?(?:\d+|[a-z])$", "", text)
    return bool(_LINE.fullmatch(text)) or any(folded(own) in stations for own in (text, place))


def may_be_a_name(unit: str) -> bool:
    return unit.startswith("(") and not _FORM.fullmatch(unit)


def may_be_a_level(label: Label) -> bool:
    """Whether only a kV after a number makes it a voltage, as in Ash 230 kV."""
    is_bare = label.station == label.stem and not re.search(r"(?i)voltage[ _][\d.,]+$", label.stem)
    return label.unit == "kV" and is_bare and bool(_LEVEL.search(label.name))


def _ends_in_a_level(stem: str) -> bool:
    """In Frequency Ash 230 kV, the kV is part of the bus's name."""
    rest = _LEVEL.sub("", stem).strip(_SEPARATORS)
    quantity = _from_name(rest, rest, "").quantity
    # Va, Vph and Power Plant are no such words.
    is_spelt_out = quantity in ("frequency", "speed", "flag", "unused") or _NO_VOLTAGE.search(rest)
    return bool(_LEVEL.search(stem) and is_spelt_out) and quantity not in ("", "voltage")


def kind_named(phasor: str) -> str:
    """Voltage or current, by the last word in its name that says either. Or empty."""
    kinds = ["current" if current else "voltage" for current in _SAYS_KIND.findall(phasor)]
    return kinds[-1] if kinds else ""


def _from_name(name: str, stem: str, unit: str) -> Label:
    text, by_unit = _GPA_HALF.sub("-P", stem) if ":" in stem else stem, _MEASURED_IN.get(unit, "")
    text = re.sub(r"\b([VI])-(?= )", r"\1NEG", text)  # its minus is no separator
    is_size = by_unit in ("voltage", "current")  # so that the A of VA is a phase, and no angle
    patterns = [(kind, pattern) for kind, pattern in _PATTERNS if kind != "angle" or not is_size]
    if by_unit in ("voltage", "angle", "mw", "mvar"):
        patterns.append((by_unit, _POWER_FIRST if by_unit in ("mw", "mvar") else _PHASOR_LAST))
    for quantity, pattern in patterns:
        if not (match := pattern.search(text)):
            continue
        if by_unit == "frequency" and _LETTER_D.fullmatch(match[0]):  # a rate of change is in Hz/s
            continue
        if unit in ("MW", "Mvar") and match[0].lower().endswith("supply"):  # no device's own
            continue
        station = (text[: match.start()] + text[match.end() :]).strip(_SEPARATORS)
        station = f"station {station}" if station.isdigit() and not match.start() else station
        half = match.lastindex if pattern is not _PHASOR_LAST else None
        start, end = match.span(half) if half else (0, 0)
        phasor = (text[:start].rstrip(" _.,") + text[end:]).strip(_SEPARATORS)
        # Only a relay's name beside it makes an angle a current's: Plant I Bus Angle is none.
        said = phasor.removeprefix(station) or "".join(re.findall(r"\bI\w*(?:\d|PM)$", phasor))
        if kind_named(phasor if quantity == "voltage" else said) == "current":
            quantity = {"voltage": "current", "angle": "current_angle"}.get(quantity, quantity)
        is_weak = not (unit or _NO_PLACE.search(text)) and bool(station)
        return Label(name, station, quantity, unit, is_weak, phasor, stem)
    return Label(name, stem, "", unit, False, text, stem)


def _with_unit(label: Label) -> Label:
    """A unit says more than a name does."""
    quantity, unit = label.quantity, label.unit
    by_unit = _MEASURED_IN.get(unit, "unused" if unit in _UNITS else "")
    if unit in ("Hz", "mHz", "pu") and re.search(r"(?i)(?<![a-z])df(?![a-z/])", label.stem):
        return replace(label, quantity="speed")  # a deviation, and not a rate of change
    if quantity in ("mw", "mvar") and not by_unit:
        if unit == "pu" or not re.search("(?i)mw|mvar", label.stem):  # it may be in watts
            return label
        return replace(as_named(label) if unit else label, unit=units_of(quantity)[0])
    if by_unit == "angle" and quantity in ("current", "current_angle"):
        return replace(label, quantity="current_angle")
    if (
        not by_unit
        or quantity in ("unused", "flag")
        or (quantity, by_unit) == ("speed", "frequency")
    ):
        return label
    return replace(label, quantity="speed" if unit == "rad/s" else by_unit)


def _bare(unit: str) -> str:
    return unicodedata.normalize("NFKC", unit).strip(" ()[]").replace(".", "").lower()
