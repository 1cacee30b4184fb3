"""What the offline work needs of a recording. A study gives the same of a whole archive."""

from collections.abc import Iterable
from typing import Protocol

from swingwatch.arrays import Floats, Readings, Terminals


class Samples(Protocol):
    """As in `Recording`."""

    area_ids: list[int]

    def keep_to(self, areas: Iterable[int]) -> None: ...
    def samples(self, area: int, start_s: float, end_s: float) -> Floats: ...
    def terminals(self, area: int, start_s: float, end_s: float) -> Terminals | None: ...
    def readings(self, area: int, start_s: float, end_s: float) -> list[Readings]: ...


class Areas(Protocol):
    area_ids: list[int]
    area_names: dict[int, str]

    def terminal_names(self, area: int) -> tuple[str, ...]: ...
