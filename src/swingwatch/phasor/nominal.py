"""Stations or areas of 50 and 60 Hz belong to two grids, which share no mode."""

from collections import Counter
from collections.abc import Mapping
from typing import TypeVar

Key = TypeVar("Key")


def odd_ones(nominals_hz: Mapping[Key, int]) -> list[Key]:
    """Those whose nominal frequency is not the commonest. 0 stands for an unknown one."""
    counts = Counter(sorted(filter(None, nominals_hz.values())))
    usual_hz = max(counts, key=counts.__getitem__, default=0)
    return [key for key, hz in nominals_hz.items() if hz not in (0, usual_hz)]


def other_grid(nominal_hz: int) -> str:
    return f"at {nominal_hz} Hz, unlike most, so of another grid, which needs a monitor of its own"
