"""Some of a stream's stations as a stream of their own. Each station's bytes stay as they came."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import accumulate

from swingwatch.phasor.codec.channels import WORD_BYTES, block_words
from swingwatch.phasor.codec.configuration import NAME_BYTES, keep_stations
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import CHECKSUM_BYTES, HEADER, checksum
from swingwatch.phasor.readers.source import folded, some_of


class Allotment:
    """Which area gets which stations. None goes to two, since each area counts as a witness."""

    def __init__(self, configuration: bytes, wanted: Mapping[str, Sequence[str | int]]) -> None:
        stations = layout_of(configuration).configuration.stations
        self.configuration = configuration
        self.excerpts: dict[str, Excerpt] = {}
        self.problems: dict[str, list[str]] = {area: [] for area in wanted}
        places_of: dict[str | int, set[int]] = defaultdict(set)
        for place, station in enumerate(stations):
            places_of[station.idcode].add(place)
            places_of[folded(station.name)].add(place)
        free = set(range(len(stations)))
        for area, names in wanted.items():
            found = {
                name: places_of[_key(name)] or places_of[_key(name, NAME_BYTES)] for name in names
            }
            if lacking := [str(name) for name, places in found.items() if not places]:
                self.problems[area].append(f"it has no station {some_of(lacking)}")
            if taken := [str(name) for name, places in found.items() if places - free]:
                self.problems[area].append(f"another area already has {some_of(taken)}")
            if own := free & set().union(*found.values()):
                self.excerpts[area] = Excerpt(configuration, sorted(own))
                free -= own
        if free:
            names = some_of([stations[place].name for place in sorted(free)])
            text = f"stations that no area lists are not watched ({len(free)}): {names}"
            self.problems[next(iter(wanted))].append(text)


def _key(wanted: str | int, most_bytes: int | None = None) -> str | int:
    """An IDCODE, or a name in any case. CFG-2 cuts names short."""
    if isinstance(wanted, int):
        return wanted
    return folded(wanted.encode()[:most_bytes].decode(errors="ignore"))


class Excerpt:
    def __init__(self, configuration: bytes, places: Sequence[int]) -> None:
        """`places` are the stations' places in the configuration. There must be one at least."""
        layout = layout_of(configuration)
        self.configuration = keep_stations(configuration, places)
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
