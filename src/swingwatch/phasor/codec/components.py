"""Which of a station's phasors are read: its voltages, and one current for each line.

CFG-3 gives each phasor's component. CFG-2 does not, and one name proves nothing: I2 may be the
second line. So a name counts only among others that differ from it in the component alone.
"""

import re
from collections import defaultdict
from functools import lru_cache

from swingwatch.phasor.codec.configuration import Component, Phasor
from swingwatch.phasor.codec.voltages import Choice

_MARKS = {
    Component.ZERO: "0 ZERO ZER ZS ZSEQ",
    Component.POSITIVE: "1 + POS POSITIVE PS PSEQ PLUS",
    Component.NEGATIVE: "2 - NEG NEGATIVE NS NSEQ MINUS",
    Component.PHASE_A: "A R L1",
    Component.PHASE_B: "B S Y L2",
    Component.PHASE_C: "C T L3",
}
_COMPONENTS = {mark: component for component, own in _MARKS.items() for mark in own.split()}
_COMPONENTS["N"] = Component.ZERO  # a neutral carries the zero sequence
_ANY = "|".join(map(re.escape, sorted(_COMPONENTS, key=len, reverse=True)))
_MARK = re.compile(rf"(?<=[VUI])(?=({_ANY})(?!(?<=\d)\d))|(?<![A-Z\d])(?=({_ANY})(?![A-Z\d]))")
# These are also how a station tells its circuits apart.
_TWO_LINES = re.compile(r"L?1 L?2|[2A-Z] [A-Z]")
_CIRCUIT = re.compile(r"(?:^|(?:LINE|CKT|CIRCUIT|FDR|FEEDER|BAY|UNIT)[ _.-]*)$")
_NUMBERED_VOLTAGE = re.compile(r"[VU][ _.:-]*(\d)")
_SEQUENCE = re.compile(r"(POS|NEG|ZERO)(?:ITIVE|ATIVE)?SEQ(?:UENCE)?")
_PLAIN = re.compile(r"[12A-Z]|L\d")
_COMPONENT_FOLLOWS = re.compile(r"(?<![A-Z\d])[VUI][012+ABC](?![A-Z\d])")
LEVEL = re.compile(r"([\d.]+) ?KV", re.IGNORECASE)
_LOW_SIDE = re.compile(r"(?<![A-Z])(?:[LM]V|LOW|AUX|GEN)(?![A-Z])|(?<![\d.])[0-8](?:\.\d+)? ?KV")
_QUANTITY_LAST = re.compile(r"(?<![A-Z\d])[VUI][ _.-]*$")
_WHOLE_SETS = {"0", "1", "2"}, {*"ABC"}, {*"RST"}, {*"RYB"}, {"L1", "L2", "L3"}
_IN_PHASE = Component.POSITIVE, None, Component.PHASE_A  # on a balanced line; the best first
_PREFERRED = *_IN_PHASE, Component.PHASE_B, Component.PHASE_C


@lru_cache(maxsize=1024)
def components(phasors: tuple[Phasor, ...], of_lines: bool = False) -> tuple[Component | None, ...]:
    """None where neither the configuration nor the names tell.

    With `of_lines`, voltages may be two lines' wherever currents of such names would be.
    """
    families: dict[tuple[bool, str, str], dict[str, int]] = defaultdict(dict)
    for index, phasor in enumerate(phasors):
        name = _SEQUENCE.sub(r" \1 ", phasor.name.upper())
        for match in _MARK.finditer(name):
            start, end = match.span(match.lastindex or 0)
            families[phasor.is_current, name[:start], name[end:]][name[start:end]] = index
    named = {
        index: _COMPONENTS[mark]
        for (is_current, head, tail), marks in sorted(
            families.items(), key=lambda item: len(item[1])
        )
        if len(marks) > 1 and not _are_places(head, tail, set(marks))
        if not ((is_current or of_lines) and _are_lines(head, set(marks)))
        for mark, index in marks.items()
    }
    return tuple(
        named.get(index) if phasor.component is None else phasor.component
        for index, phasor in enumerate(phasors)
    )


def _are_places(head: str, tail: str, marks: set[str]) -> bool:
    """In L2 I1 or S BUS V1, the component is what follows. In IA_U1, a unit follows."""
    if _QUANTITY_LAST.search(head):
        tail = tail.replace("U", "G")
    is_named = _COMPONENT_FOLLOWS.search(tail) and not re.search(r"PH(?:ASE)?[ _.-]*$", head)
    return marks == {"N", "S"} or bool(is_named and all(map(_PLAIN.fullmatch, marks)))


def _are_lines(head: str, marks: set[str]) -> bool:
    """`head` comes before each mark. After LINE, or alone, only a whole set is one line's."""
    is_plain = all(map(_PLAIN.fullmatch, marks))
    if is_plain and _CIRCUIT.search(head) and not any(whole <= marks for whole in _WHOLE_SETS):
        return True
    return bool(_TWO_LINES.fullmatch(" ".join(sorted(marks))))


@lru_cache(maxsize=1024)
def has_unread_currents(phasors: tuple[Phasor, ...]) -> bool:
    """Whether it has a voltage and currents, and yet no terminal."""
    has_both = main_voltage(phasors) is not None and any(each.is_current for each in phasors)
    return has_both and not metered_currents(phasors)


def leaves_a_choice(phasors: tuple[Phasor, ...]) -> bool:
    """Whether there are several voltages, or several currents."""
    return len(phasors) > len({phasor.is_current for phasor in phasors})


def main_voltage(phasors: tuple[Phasor, ...]) -> int | None:
    """A negative or zero sequence is only noise, and is never the one."""
    voltages = [
        (_PREFERRED.index(component), index)
        for index, component in enumerate(components(phasors))
        if component in _PREFERRED and not phasors[index].is_current
    ]
    return min(voltages)[1] if voltages else None


def voltage_choice(phasors: tuple[Phasor, ...], current: int) -> Choice:
    """For one of the station's metered currents: the places of the voltages to try."""
    if (main := main_voltage(phasors)) is None:
        return Choice([], may_be_low=False)
    known, of_lines = components(phasors), components(phasors, of_lines=True)
    fitting = _IN_PHASE if known[main] in _IN_PHASE else (known[main], None)
    others = [
        index
        for index, phasor in enumerate(phasors)
        if index != main and not phasor.is_current and of_lines[index] in fitting
    ]
    own = [
        index
        for index in (main, *others)
        if _are_one_lines(phasors[index].name, phasors[current].name)
    ]
    # V2 may be the negative sequence, unless there is a V3. Then it only ever stands in.
    numbers = {at: _NUMBERED_VOLTAGE.findall(phasors[at].name.upper()) for at in (main, *others)}
    has_third = any("3" in found for found in numbers.values())
    doubtful = {at for at in others if known[at] == Component.NEGATIVE and "2" in numbers[at]}
    sure = [at for at in (main, *others) if has_third or at not in doubtful]
    first = [at for at in own if at in sure]
    level = LEVEL.findall(phasors[current].name)
    alike = [at for at in sure if level and LEVEL.findall(phasors[at].name) == level]
    # Unless its name or its place says otherwise, a few kV are what is left of a dead voltage.
    is_low = any(at == main or _LOW_SIDE.search(phasors[at].name.upper()) for at in first[:1])
    return Choice(list(dict.fromkeys([*first, *alike, main, *own, *others])), may_be_low=is_low)


def _are_one_lines(voltage: str, current: str) -> bool:
    """Whether the names differ only in saying V or I, as NORTH V1 and NORTH I1 do."""
    voltage = re.sub("VOLT(?:AGE|S)?", "V", voltage.upper())
    current = re.sub("CURR(?:ENT)?|AMPS", "I", current.upper())
    places = (at for at, letter in enumerate(voltage) if letter in "VU")
    return any(f"{voltage[:at]}I{voltage[at + 1 :]}" == current for at in places)


def metered_currents(phasors: tuple[Phasor, ...]) -> list[int]:
    """Of the components that go with the main voltage, the one that most lines have."""
    if (voltage := main_voltage(phasors)) is None:
        return []
    known = components(phasors)
    currents = {index: known[index] for index, phasor in enumerate(phasors) if phasor.is_current}
    fitting = filter(None, _IN_PHASE if known[voltage] in _IN_PHASE else [known[voltage]])
    chosen = max(fitting, key=list(currents.values()).count)
    return [index for index, component in currents.items() if component in (chosen, None)]
