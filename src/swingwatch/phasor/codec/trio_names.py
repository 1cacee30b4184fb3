"""Finds three currents whose names may be those of three lines, or of one line's phases."""

import re
from collections import defaultdict
from functools import lru_cache

from swingwatch.phasor.codec.components import plain
from swingwatch.phasor.codec.configuration import Phasor

_SETS = "ABC", "RST", "RYB", "123", "456", "789", ("10", "11", "12")
_MARK = re.compile(r"\b[ABCRSTY]\b|(?:\b[IVU]?L|\b[IVU]) ?(\d+)\b")
_SAYS_COMPONENT = re.compile(r"\b(?:[IVU][012+PABC]|POS|NEG|ZERO|PH(?:ASE|[ABC])?)\b")
_SAYS_PHASE = re.compile(r"\bI [ABCRSTY]$")


@lru_cache(maxsize=1024)
def trios_of(phasors: tuple[Phasor, ...]) -> list[tuple[tuple[int, ...], tuple[int, ...], bool]]:
    """The places of each three currents, those of three voltages with the same numbers, and
    whether they are numbered."""
    alike: dict[tuple[bool, str, str], dict[str, int]] = defaultdict(dict)
    for at, phasor in enumerate(phasors):
        name = plain(phasor.name.replace("_", " "))
        if phasor.component is None and not _SAYS_PHASE.search(name):
            for mark in _MARK.finditer(name):
                if not _SAYS_COMPONENT.search(f"{name[: mark.start()]} {name[mark.end() :]}"):
                    start, end = mark.span(mark.lastindex or 0)
                    alike[phasor.is_current, name[:start], name[end:]][name[start:end]] = at
    found = [
        (is_current, marks[0].isdigit(), head.endswith("L"), tuple(own[mark] for mark in marks))
        for (is_current, head, _), own in alike.items()
        for marks in _SETS
        if own.keys() >= {*marks} and "0" not in own  # with a 0, they are sequences
    ]
    # V1 to V3 go with I1 to I3, but may be three buses beside IL1 to IL3.
    buses = {
        has_l: own
        for is_current, is_numbered, has_l, own in found[::-1]
        if is_numbered and not is_current
    }
    return [
        (places, buses.get(has_l, ()) if is_numbered else (), is_numbered)
        for is_current, is_numbered, has_l, places in found
        if is_current
    ]
