"""The options of `analyze`, and what they mean for one recording or for a study of many."""

import logging
import math
import os
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from numbers import Integral, Real
from pathlib import Path
from typing import Any

import msgspec

from swingwatch.config import GatewaySettings, default_hostile_budget, load_toml
from swingwatch.errors import UserError
from swingwatch.offline.lines import recording_area
from swingwatch.offline.recorded import Areas
from swingwatch.offline.signals import UNITS
from swingwatch.phasor.names import folded
from swingwatch.phasor.readers.files import read_map
from swingwatch.phasor.readers.source import Hints
from swingwatch.phasor.signal_map import SignalMap

log = logging.getLogger(__name__)

Time = float | str | datetime
FileName = str | os.PathLike[str]


@dataclass(frozen=True, kw_only=True)
class Options(Hints):
    """The command's options. `from_` is `--from`."""

    area_map: FileName | Mapping[Any, Any] | None = None
    lines: FileName | None = None
    settings: FileName | None = None
    without: str | Iterable[str | int] = ()
    max_hostile: int | None = None
    from_: Time | None = None
    to: Time | None = None
    pooled: bool = False
    quantity: str = "frequency"
    signals: str | Iterable[str] = ""
    compare: FileName | None = None
    model_map: FileName | None = None
    model_from: float | None = None
    plot: FileName | None = None
    jobs: int = 1

    def __post_init__(self) -> None:
        for name, kinds in _KINDS.items():
            if not isinstance(value := getattr(self, name), kinds):
                raise UserError(f"{name} cannot be of the type {type(value).__name__}")
        if self.quantity not in UNITS:
            raise UserError(f"--quantity must be one of {', '.join(UNITS)}")
        if (self.signals or self.quantity != "frequency") and not (self.pooled or self.compare):
            raise UserError("--quantity and --signals need --pooled or --compare")
        super().__post_init__()


_KINDS: dict[str, Any] = {
    **dict.fromkeys(["rate", "nominal", "model_from"], Real | None),
    **dict.fromkeys(["unit", "status", "timezone", "zeros", "decimal", "time"], str | None),
    **dict.fromkeys(
        ["lines", "settings", "plot", "compare", "model_map"], str | os.PathLike | None
    ),
    "map": str | os.PathLike | SignalMap | None,
    "area_map": str | os.PathLike | Mapping | None,
    **dict.fromkeys(["without", "signals"], Iterable),
    "quantity": str,
    "max_hostile": Integral | None,
    "jobs": Integral,
}


def area_map_of(options: Options) -> dict[str, str]:
    if isinstance(options.area_map, Mapping):
        return {folded(str(station)): str(area) for station, area in options.area_map.items()}
    return read_map(Path(options.area_map)) if options.area_map else {}


def area_names_in(given: str | Iterable[str | int]) -> list[str]:
    named = given.split(",") if isinstance(given, str) else map(str, given)
    return [name for name in map(str.strip, named) if name]


class _Description(msgspec.Struct):
    """Any other table of a cluster's description is ignored."""

    gateway: GatewaySettings


def alarm_settings(path: FileName | None) -> GatewaySettings:
    settings = load_toml(Path(path), _Description).gateway if path else GatewaySettings()
    if settings.limits:
        log.warning(
            "only a running cluster judges the terminals' own `limits`, so they are left out"
        )
    return settings


def time_of(option: str, time: Time | None) -> float | datetime | None:
    if time is None:
        return None
    with suppress(ValueError, TypeError):
        if math.isfinite(seconds := float(time)):  # type: ignore[arg-type]
            return seconds
    with suppress(ValueError):
        return datetime.fromisoformat(str(time))
    raise UserError(f"{option}: {time!r} is neither seconds nor an ISO 8601 time")


def roster_of(recording: Areas, without: str | Iterable[str | int]) -> list[int]:
    absent = {name: recording_area(recording, name) for name in area_names_in(without)}
    for name, area in absent.items():
        if area is None:
            raise UserError(f"--without: there is no area {name!r}; --list-areas shows them")
    roster = sorted(set(recording.area_ids) - set(absent.values()))
    if not roster:
        raise UserError("--without leaves no area")
    return roster


def hostile_budget_of(asked: int | None, areas: int) -> int:
    """The default counts absent areas too, so that an honest-only run has the same budget."""
    if asked is None:
        return default_hostile_budget(areas)
    if not 0 <= 2 * asked < areas:
        raise UserError(f"--max-hostile must be from 0 to {(areas - 1) // 2} for {areas} areas")
    return asked
