"""Which of a station's phasors are read, and the voltage of each current, for streams and tables.

CFG-3 gives each phasor's component. Elsewhere the names must, and one name proves little: I2 may
be the second line. So a short mark counts only among names that differ in that mark alone.
"""

import re
from collections import defaultdict
from functools import lru_cache
from typing import NamedTuple

from swingwatch.phasor.codec.configuration import Component, Phasor
from swingwatch.phasor.names import folded, numbered, shown
from swingwatch.phasor.signal_map import Signal

_MARKS = {
    Component.ZERO: "0 N ZERO ZER ZS ZSEQ",  # a neutral carries the zero sequence
    Component.POSITIVE: "1 + P POS POSITIVE PS PSEQ PLUS",
    Component.NEGATIVE: "2 - NEG NEGATIVE NS NSEQ MINUS",
    Component.PHASE_A: "A R L1 PHA",
    Component.PHASE_B: "B S Y L2 PHB",
    Component.PHASE_C: "C T L3 PHC",
}
_COMPONENTS = {mark: component for component, own in _MARKS.items() for mark in own.split()}
_ANY = "|".join(map(re.escape, sorted(_COMPONENTS, key=len, reverse=True)))
_MARK = re.compile(rf"(?<=[VUI])(?=({_ANY})(?!(?<=\d)\d))|(?<![A-Z\d])(?=({_ANY})(?![A-Z\d]))")
_SPELLED = re.compile(r"(POS|NEG|ZERO)(?:ITIVE|ATIVE)?[ _.-]*SEQ(?:UENCE)?|(PH)ASE[ _.-]*([ABC])\b")
_SURE = re.compile(
    r"(?<![A-Z\d])(?:3?I(0)|[VI]([BC])1?|(NEG|ZERO|PH[BC]))(?![A-Z\d])"
)  # even alone
_BETWEEN_PHASES = re.compile(
    r"(?<![A-Z\d])(?:(?:[VU]|VOLTAGE|PHASE)[ _]?(?:AB|BC|CA|RS|RY|YB|L-?L|L[123][-_]?L?[123])"
    r"|U(?:12|23|31)|(?:LINE|PHASE)[ -]TO[ -](?:LINE|PHASE))(?![A-Z\d])"
)
_SAYS_PHASE = re.compile(r"(?<![A-Z\d])(?:[VUI](?:[ABCRST]|L[123])P?[MA]?|PH[ABC])(?![A-Z])")
_TWO_LINES = re.compile(r"L?1 L?2|[2A-Z] [A-Z]")  # also how a station tells its circuits apart
_CIRCUIT = re.compile(r"(?:^|(?:LINE|CKT|CIRCUIT|FDR|FEEDER|BAY|UNIT)[ _.-]*)$")
_EQUIPMENT = re.compile(r"(?:CKT|CIRCUIT|FDR|FEEDER|BAY|UNIT)[ _.-]*$")  # LINE A may be a phase
_PLAIN = re.compile(r"[12A-Z]|L\d")
_COMPONENT_FOLLOWS = re.compile(r"(?<![A-Z\d])[VUI][012+ABC](?![A-Z\d])")
_QUANTITY_LAST = re.compile(r"(?<![A-Z\d])[VUI][ _.-]*$")
_NO_PLACE = re.compile(r"[VI][1+PABC]?|[UPQ]|POS|PH[ABC]")
_LEVEL = re.compile(r"(\d+(?:\.\d+)?) ?KV")
_PHASE_SETS = {*"ABC"}, {*"RST"}, {*"RYB"}, {"L1", "L2", "L3"}
_WHOLE_SETS = {"0", "1", "2"}, *_PHASE_SETS
_IN_PHASE = Component.POSITIVE, None, Component.PHASE_A  # on a balanced line; the best first
_PREFERRED = *_IN_PHASE, Component.PHASE_B, Component.PHASE_C, Component.BETWEEN_PHASES


class Line(NamedTuple):
    """The places of a current and its voltage among the station's phasors."""

    current: int
    voltages: tuple[int, ...]  # several if nothing says which. It is read only while they agree
    second: int | None = None  # stands in for a dead one, by the map's word


class Wiring(NamedTuple):
    main: int | None  # the voltage that goes with the station's frequency
    voltages: tuple[int, ...]  # all that are of use
    buses: tuple[int, ...]  # those in step with the main one
    lines: tuple[Line, ...]
    unread: dict[int, str]  # the currents that no voltage goes with, and why


class _Kind(NamedTuple):
    component: Component | None
    family: tuple[str, str] | None = None  # its name before and after the mark


def leaves_a_choice(phasors: tuple[Phasor, ...]) -> bool:
    """Whether there are several voltages, or several currents."""
    return len(phasors) > len({phasor.is_current for phasor in phasors})


def says_phase(name: str) -> bool:
    return bool(_SAYS_PHASE.search(name := plain(name)) or _BETWEEN_PHASES.search(name))


def place_of(name: str) -> list[str]:
    """The words that say where it is measured."""
    return [w for w in re.findall(r"[^\W_]+\+?", plain(name)) if not _NO_PLACE.fullmatch(w)]


def wire(phasors: tuple[Phasor, ...], said: tuple[Signal, ...] = ()) -> Wiring:
    """`said` is what a map says of each phasor."""
    said = said or (Signal(),) * len(phasors)
    kinds, buses = _kinds(phasors), _kinds(phasors, of_lines=True)
    used = [at for at, row in enumerate(said) if row.quantity != "unused"]
    every = [at for at in used if not phasors[at].is_current]
    voltages = [at for at in every if buses[at].component in _PREFERRED or said[at].quantity]
    ranked = sorted(voltages, key=lambda at: _rank(kinds[at].component))
    lines, unread = [], {}

    def named(name: str) -> list[int]:
        names = numbered([phasor.name for phasor in phasors])
        return [at for at in every if folded(name) in map(folded, (said[at].channel, names[at]))]

    currents = [at for at in used if phasors[at].is_current]
    for at in _one_for_each_line(currents, kinds, kinds[ranked[0]] if ranked else None, said):
        told = [name for name in (said[at].voltage, said[at].second_voltage) if name]
        own = named(told[0]) if said[at].voltage else _voltages(at, ranked, phasors, kinds, buses)
        if lacking := [name for name in told if len(named(name)) != 1]:
            unread[at] = f"the map's {shown(lacking[0])} is not one of their station's voltages"
        elif own:
            lines.append(
                Line(at, tuple(own), named(told[-1])[0] if said[at].second_voltage else None)
            )
        else:
            unread[at] = "no phase-to-neutral voltage has their phase and level"
    level = [at for at in ranked if _in_step(buses[at].component, buses[ranked[0]].component)]
    return Wiring(ranked[0] if ranked else None, (*voltages,), (*level,), (*lines,), unread)


def _rank(component: Component | None) -> int:
    return (*_PREFERRED, component).index(component)


def _in_step(one: Component | None, other: Component | None) -> bool:
    return one == other or (one in _IN_PHASE and other in _IN_PHASE)


def _one_for_each_line(
    currents: list[int], kinds: tuple[_Kind, ...], main: _Kind | None, said: tuple[Signal, ...]
) -> list[int]:
    """The component that most lines have. A line that lacks it gives its best other one."""
    components = [kinds[at].component for at in currents]
    fitting = [c for c in _PREFERRED if c and main and _in_step(c, main.component)]
    best = max(fitting, key=components.count, default=None)
    best = best if best in components else min(components, key=_rank, default=None)
    families: dict[object, int] = {}
    for at in sorted(currents, key=lambda at: (kinds[at].component != best, _rank(kinds[at][0]))):
        component, family = kinds[at]
        if component in _PREFERRED and (family or component in (best, None)):
            families.setdefault(family or at, at)
    return [at for at in currents if at in families.values() or said[at].quantity]


def _voltages(
    current: int,
    ranked: list[int],
    phasors: tuple[Phasor, ...],
    kinds: tuple[_Kind, ...],
    buses: tuple[_Kind, ...],
) -> list[int]:
    """Those that the names and components leave, with one for each bus."""
    names = {at: plain(phasors[at].name) for at in (current, *ranked)}
    name, component = names[current], kinds[current].component
    twins = [at for at in ranked if _are_twins(names[at], name)]
    fitting = [at for at in ranked if _in_step(buses[at].component, component)]
    twins = [at for at in twins if buses[at].component != Component.BETWEEN_PHASES]
    is_stated = {at: phasors[current].component and phasors[at].component for at in twins}
    if own := [at for at in twins if at in fitting or not is_stated[at]]:
        return own
    if level := _LEVEL.findall(name):
        levels = {at: _LEVEL.findall(names[at]) for at in fitting}
        fitting = [at for at in fitting if levels[at] == level] or [
            at for at in fitting if not levels[at]
        ]
    words, places = place_of(name), {at: place_of(names[at]) for at in fitting}
    begin = [at for at in fitting if places[at] and places[at] == words[: len(places[at])]]
    fitting = [
        at for at in begin if len(places[at]) == max(len(places[b]) for b in begin)
    ] or fitting
    return sorted({buses[at].family or at: at for at in reversed(fitting)}.values())


def _are_twins(voltage: str, current: str) -> bool:
    """Whether the names differ only in saying V or I, as NORTH V1 and NORTH I1 do."""
    places = (at for at, letter in enumerate(voltage) if letter in "VU")
    return any(f"{voltage[:at]}I{voltage[at + 1 :]}" == current for at in places)


def plain(name: str) -> str:
    name = re.sub("CURR(?:ENT)?|AMPS", "I", re.sub("VOLT(?:AGE|S)?", "V", name.upper()))
    return " ".join(_SPELLED.sub(r" \1\2\3 ", name).split())


@lru_cache(maxsize=1024)
def _kinds(phasors: tuple[Phasor, ...], of_lines: bool = False) -> tuple[_Kind, ...]:
    """With `of_lines`, voltages are two lines' wherever currents of such names would be."""
    families: dict[tuple[bool, str, str], dict[str, int]] = defaultdict(dict)
    kinds, between = [], set()
    for at, phasor in enumerate(phasors):
        sure = _SURE.search(name := plain(phasor.name))
        kinds.append(
            _Kind(_COMPONENTS["".join(sure.groups(""))], (name, "")) if sure else _Kind(None)
        )
        if not phasor.is_current and _BETWEEN_PHASES.search(name):
            between.add(at)
        for match in _MARK.finditer(name) if at not in between else ():
            start, end = match.span(match.lastindex or 0)
            families[phasor.is_current, name[:start], name[end:]][name[start:end]] = at
    of_voltages = [marks.keys() for key, marks in families.items() if not key[0]]
    has_phases = any(phases <= marks for marks in of_voltages for phases in _PHASE_SETS)
    for (is_current, head, tail), marks in sorted(families.items(), key=lambda item: len(item[1])):
        are_lines = (is_current or of_lines) and _are_lines(head, set(marks))
        are_lines |= is_current and not has_phases and _are_lettered(head, set(marks))
        if len(marks) > 1 and not (are_lines or _are_places(head, tail, set(marks))):
            for mark, at in marks.items():
                kinds[at] = _Kind(_COMPONENTS[mark], (head, tail))
    for at, phasor in enumerate(phasors):
        stated = Component.BETWEEN_PHASES if at in between else phasor.component
        kinds[at] = kinds[at] if stated in (None, kinds[at].component) else _Kind(stated)
    return tuple(kinds)


def _are_places(head: str, tail: str, marks: set[str]) -> bool:
    """In L2 I1 or S BUS V1, the component is what follows. In IA_U1, a unit follows."""
    if _QUANTITY_LAST.search(head):
        tail = tail.replace("U", "G")
    is_named = _COMPONENT_FOLLOWS.search(tail) and not re.search(r"PH[ _.-]*$", head)
    return marks == {"N", "S"} or bool(is_named and all(map(_PLAIN.fullmatch, marks)))


def _are_lettered(head: str, marks: set[str]) -> bool:
    return bool(_EQUIPMENT.search(head)) and marks <= {*"ABC"}


def _are_lines(head: str, marks: set[str]) -> bool:
    """`head` comes before each mark. After LINE, or alone, only a whole set is one line's."""
    is_plain = all(map(_PLAIN.fullmatch, marks))
    if is_plain and _CIRCUIT.search(head) and not any(whole <= marks for whole in _WHOLE_SETS):
        return True
    return bool(_TWO_LINES.fullmatch(" ".join(sorted(marks))))
