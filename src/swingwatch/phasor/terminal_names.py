"""Which terminal a setting means. A CFG-2 frame cuts names short, and a concentrator may relabel
its copy of a PMU, so one terminal can come under several names."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from swingwatch.phasor.codec.configuration import NAME_BYTES
from swingwatch.phasor.names import folded

MOST_COPIED = 1 << 14


def cut(name: str) -> str:
    """A station's or a phasor's name, as a CFG-2 frame has it."""
    return name.encode()[:NAME_BYTES].decode(errors="ignore").rstrip()


def _cut_forms(name: str) -> set[str]:
    """Any of its slashes may be the one that parts the station from the current. A name with no
    early slash may also be a current's alone. Cutting others whole would make LINE 1 of LINE 12."""
    slashes = (at for at, mark in enumerate(name) if mark == "/")
    forms = {folded(f"{cut(name[:n])}/{cut(name[n + 1 :])}") for n in slashes}
    return forms if "/" in cut(name) else {*forms, folded(cut(name))}


class TerminalIndex:
    """`copies` gives the names that a terminal has in other streams."""

    def __init__(self, names: Iterable[str], copies: Mapping[str, Iterable[str]] = {}) -> None:
        self._whole, self._cut = defaultdict[str, set[int]](set), defaultdict[str, set[int]](set)
        for row, own in enumerate(names):
            for name in own, *copies.get(own, ()):
                self._whole[folded(name)].add(row)
                for form in _cut_forms(name):
                    self._cut[form].add(row)

    def rows(self, name: str) -> list[int]:
        """Those with that very name. Or else those of which it is the cut or the whole name."""
        if rows := self._whole.get(key := folded(name)):
            return sorted(rows)
        shorter = (self._whole.get(form, ()) for form in _cut_forms(name))
        return sorted(self._cut.get(key, set()).union(*shorter))


class CopiedNames:
    """The names of the lines that were last seen to be one. They outlast the loss of either."""

    def __init__(self) -> None:
        self.copies: dict[str, set[str]] = {}
        self._configured: Sequence[str] = ()
        self._last: tuple[tuple[str, ...], tuple[str, ...]] = (), ()

    def configure(self, names: Iterable[str]) -> None:
        self._configured, self._last = sorted(names), ((), ())

    def note(self, one: str, other: str, are_one: bool) -> None:
        is_new = are_one != (other in self.copies.get(one, ()))
        if one != other and is_new and (len(self.copies) < MOST_COPIED or not are_one):
            self.copies, self._last = dict(self.copies), ((), ())  # readings share the old one
            for own, copy in (one, other), (other, one):
                self.copies[own] = self.copies.get(own, set()) ^ {copy}

    def as_configured(self, names: tuple[str, ...]) -> tuple[str, ...]:
        """Each as the settings spell it, unless two names that were cut alike leave a doubt."""
        if not self._configured:
            return names
        if names != self._last[0]:
            index, found = TerminalIndex(names, self.copies), list(names)
            claims = defaultdict[int, list[str]](list)
            for name in self._configured:
                rows = index.rows(name)
                first = names[rows[0]] if rows else ""
                if all(names[row] in self.copies.get(first, ()) for row in rows[1:]):
                    for row in rows:
                        claims[row].append(name)
            for row, (name, *others) in claims.items():
                found[row] = names[row] if others else name
            self._last = names, tuple(found)
        return self._last[1]
