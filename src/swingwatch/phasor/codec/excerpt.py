"""Some of a stream's stations as a stream of their own. Each station's bytes stay as they came."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate

from swingwatch.phasor.codec.channels import WORD_BYTES, block_words
from swingwatch.phasor.codec.configuration import NAME_BYTES, Station, keep_stations
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import CHECKSUM_BYTES, HEADER, Kind, checksum, kind_of
from swingwatch.phasor.codec.kept import kept_for_each_stream
from swingwatch.phasor.names import folded, some_of


class Allotment:
    """Which area gets which stations. None goes to two, since each area counts as a witness."""

    def __init__(self, configuration: bytes, wanted: Mapping[str, Sequence[str | int]]) -> None:
        stations = layout_of(configuration).configuration.stations
        self.configuration = configuration
        self.excerpts: dict[str, Excerpt] = {}
        self.problems: dict[str, list[str]] = {area: [] for area in wanted}
        whole = kind_of(configuration) == Kind.CFG3
        found = _places(stations, [name for names in wanted.values() for name in names], whole)
        unclear = _unclear(stations, wanted, found, whole)
        self.lacks_names = bool(unclear)
        free = set(range(len(stations)))
        for area, names in wanted.items():
            if lacking := [str(name) for name in names if not found[name]]:
                self.problems[area].append(f"it has no station {some_of(lacking)}")
            if alike := [str(name) for name in names if name in unclear]:
                self.problems[area].append(
                    f"it cuts names to {NAME_BYTES} bytes, so list by IDCODE: {some_of(alike)}"
                )
            clear = [name for name in names if name not in unclear]
            if taken := [str(name) for name in clear if found[name] - free]:
                self.problems[area].append(f"another area already has {some_of(taken)}")
            if own := free & set().union(*(found[name] for name in clear)):
                self.excerpts[area] = Excerpt(configuration, sorted(own))
                free -= own
        free -= set().union(*(found[name] for name in unclear))
        if free:
            names = some_of([stations[place].name for place in sorted(free)])
            text = f"stations that no area lists are not watched ({len(free)}): {names}"
            self.problems[next(iter(wanted))].append(text)


@kept_for_each_stream
def count_missing(stations: tuple[Station, ...], listed: tuple[str | int, ...]) -> int:
    """How many of an area's listed stations are not among these."""
    alike: dict[frozenset[int], set[str | int]] = defaultdict(set)
    for name in listed:
        places = _places(stations, [name], whole=True)[name]
        alike[frozenset(places)] |= {_key(name)} if isinstance(name, str) or not places else set()
    return sum(max(len(names) - len(places), 0) for places, names in alike.items())


def are_added_by_list(
    stations: Sequence[Station], others: Sequence[Station], listed: Iterable[str | int]
) -> bool:
    """Whether each station that the others lack answers to a listed name that they lack too."""
    known = {(each.idcode, _key(each.name, NAME_BYTES)) for each in others}
    taken = {key for each in others for key in (each.idcode, _key(each.name))}
    free = {_key(name, NAME_BYTES) for name in listed if _key(name) not in taken}
    added = {(each.idcode, _key(each.name, NAME_BYTES)) for each in stations} - known
    return not any(map(free.isdisjoint, added))


def _places(
    stations: Sequence[Station], listed: Iterable[str | int], whole: bool
) -> dict[str | int, set[int]]:
    """Where each listed station may be. `whole` says that the stream's names are not cut short."""
    named: dict[str | int, set[int]] = defaultdict(set)
    cut: dict[str | int, set[int]] = defaultdict(set)
    for place, station in enumerate(stations):
        named[station.idcode].add(place)
        named[folded(station.name)].add(place)
        cut[_key(station.name, NAME_BYTES)].add(place)
    found = {name: named[_key(name)] for name in listed}
    numbered = set().union(*(places for name, places in found.items() if isinstance(name, int)))
    # An IDCODE picks one from among namesakes.
    found = {name: places - numbered or places for name, places in found.items()}
    sure = set().union(*found.values()) if whole else numbered
    for name in [name for name, places in found.items() if not places]:
        found[name] = (named[_key(name, NAME_BYTES)] or cut[_key(name)]) - sure
    return found


def _unclear(
    stations: Sequence[Station],
    wanted: Mapping[str, Sequence[str | int]],
    found: Mapping[str | int, set[int]],
    whole: bool,
) -> set[str | int]:
    """The names that match only when cut short, and could then be another area's or nobody's."""
    alike: dict[str | int, list[tuple[str, str | int]]] = defaultdict(list)
    for area, names in wanted.items():
        for name in names:
            is_sure = whole and any(folded(stations[at].name) == _key(name) for at in found[name])
            if isinstance(name, str) and found[name] and not is_sure:
                alike[_key(name, NAME_BYTES)].append((area, name))
    unclear: set[str | int] = set()
    for key, claims in alike.items():
        keys = {_key(name) for _, name in claims}
        places = set().union(*(found[name] for _, name in claims))
        is_disputed = len({area for area, _ in claims}) > 1
        if keys != {key} and (is_disputed or (key not in keys and len(places) > len(keys))):
            unclear |= {name for _, name in claims}
    return unclear


def _key(wanted: str | int, most_bytes: int | None = None) -> str | int:
    """An IDCODE, or a name in any case. CFG-2 cuts names short."""
    if isinstance(wanted, int):
        return wanted
    return folded(wanted.encode()[:most_bytes].decode(errors="ignore"))


class Excerpt:
    def __init__(self, configuration: bytes, places: Sequence[int]) -> None:
        """`places` are the stations' places in the configuration. There must be one at least."""
        layout = layout_of(configuration)
        self.configuration, self.places = keep_stations(configuration, places), places
        sizes = (WORD_BYTES * block_words(station) for station in layout.configuration.stations)
        edges = list(accumulate(sizes, initial=HEADER.size))
        self._blocks = [slice(edges[place], edges[place + 1]) for place in places]
        self._whole_bytes = layout.frame_bytes
        self._size = layout_of(self.configuration).frame_bytes.to_bytes(2)

    def frames(self, content: bytes) -> bytes:
        """From whole data frames, back to back."""
        parts: list[bytes] = []
        for at in range(0, len(content), self._whole_bytes):
            whole = content[at : at + self._whole_bytes]
            head = whole[:2] + self._size + whole[4 : HEADER.size]
            frame = head + b"".join([whole[block] for block in self._blocks])
            parts += frame, checksum(frame).to_bytes(CHECKSUM_BYTES)
        return b"".join(parts)
