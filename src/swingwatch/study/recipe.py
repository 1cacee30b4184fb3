"""All that decides a study's records, apart from the files themselves."""

from dataclasses import fields
from datetime import UTC, datetime
from importlib.metadata import version
from pathlib import Path
from typing import Any

from msgspec import Struct

from swingwatch.errors import UserError
from swingwatch.estimator import learned
from swingwatch.offline.lines import lines_text
from swingwatch.offline.options import Options, area_map_of, area_names_in, time_of
from swingwatch.phasor.readers.source import Hints, zone_named
from swingwatch.phasor.signal_map import Signal, SignalMap

HINTS = [field.name for field in fields(Hints) if field.name != "map"]
FOR_ONE_RECORDING = "pooled", "compare", "plot"


class Recipe(Struct, kw_only=True):
    """The fields are named as the command's options are."""

    release: str
    hints: dict[str, Any]
    map: list[dict[str, str]]
    area_map: dict[str, str]
    lines: list[list[str]] | None
    without: list[str]
    max_hostile: int | None
    from_: float | None
    to: float | None

    @classmethod
    def of(cls, options: Options) -> "Recipe":
        if given := [name for name in FOR_ONE_RECORDING if getattr(options, name)]:
            raise UserError(f"--{given[0]} is for one recording, and not for a study")
        rows = (row._asdict().items() for row in options.signal_map.rows)
        return cls(
            release=release(),
            hints={name: getattr(options, name) for name in HINTS},
            map=[{name: cell for name, cell in row if cell} for row in rows],
            area_map=area_map_of(options),
            lines=lines_text(Path(options.lines)) if options.lines else None,
            without=area_names_in(options.without),
            max_hostile=None if options.max_hostile is None else int(options.max_hostile),
            from_=_seconds(time_of("--from", options.from_), options.timezone),
            to=_seconds(time_of("--to", options.to), options.timezone),
        )

    def reading_hints(self) -> Hints:
        return Hints(**self.hints, map=SignalMap(Signal(**row) for row in self.map))

    def differences(self, other: "Recipe") -> list[str]:
        """The options that differ, as a user writes them."""
        own, others = ({**each.hints, **_fields(each)} for each in (self, other))
        names = (name for name in own if name != "hints" and own[name] != others.get(name))
        return [n if n == "release" else f"--{n.strip('_').replace('_', '-')}" for n in names]


def release() -> str:
    return f"{version('swingwatch')}, models {learned.version()}"


def _fields(recipe: Recipe) -> dict[str, Any]:
    return {name: getattr(recipe, name) for name in recipe.__struct_fields__}


def _seconds(time: float | datetime | None, told_zone: str | None) -> float | None:
    if not isinstance(time, datetime):
        return time
    return time.replace(tzinfo=time.tzinfo or (zone_named(told_zone or "") or UTC)).timestamp()
