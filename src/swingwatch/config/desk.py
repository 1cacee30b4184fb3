"""A control room's own settings: its terminals' limits, its guides and its call-outs."""

from collections import Counter
from collections.abc import Collection, Sequence
from typing import Annotated, Literal

from msgspec import Meta, Struct

Unit = Literal["MW", "Mvar", "%"]  # the last is of the voltage
Name = Annotated[str, Meta(min_length=1, max_length=64)]
MOST_LIMITS = 128  # in one area
MOST_ROUTES = 32


class Table(Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True, frozen=True):
    """A misspelt key is an error."""


class Limit(Table, kw_only=True, frozen=True):
    """On the swings of one terminal in one band, zero to peak. docs/alarms.md explains each."""

    area: int
    terminal: Name
    from_hz: Annotated[float, Meta(ge=0.05)]
    to_hz: Annotated[float, Meta(le=120)]
    unit: Unit = "MW"
    alert: Annotated[float, Meta(gt=0, le=1e6)] | None = None
    emergency: Annotated[float, Meta(gt=0, le=1e6)] | None = None

    def __post_init__(self) -> None:
        if not self.from_hz < self.to_hz:
            raise ValueError("from_hz must be below to_hz")
        if self.alert and self.emergency and self.alert > self.emergency:
            raise ValueError("alert must not be above emergency")

    @property
    def band(self) -> str:
        return f"{self.from_hz:g} to {self.to_hz:g} Hz"


class Guide(Table, kw_only=True, frozen=True):
    """For a named mode, an area, or one of an area's terminals. docs/alarms.md explains each."""

    mode: str | None = None
    area: int | None = None
    terminal: Name | None = None
    text: Annotated[str, Meta(max_length=4000)] = ""
    contact: Annotated[str, Meta(max_length=300)] = ""

    def __post_init__(self) -> None:
        if (self.mode is None) == (self.area is None) or (self.terminal and self.area is None):
            raise ValueError("a guide is for a mode, or an area, or an area and a terminal")
        if not (self.text or self.contact):
            raise ValueError("a guide needs a text or a contact")


class CallOut(Table, kw_only=True, frozen=True):
    """A route: who is told of which alarms, and when. docs/call-outs.md explains each."""

    name: Annotated[str, Meta(pattern=r"^\w([\w .-]{0,38}\w)?$")]
    format: Literal["webhook", "alertmanager", "apprise"] = "webhook"
    url: str | None = None
    # Files on each gateway's machine: absolute, or relative to the cluster's folder.
    url_file: str | None = None
    token_file: str | None = None
    # Alarms of this level and of higher ones.
    level: Literal["advisory", "alert", "emergency"] = "advisory"
    about: Literal["anything", "grid", "monitor"] = "anything"
    modes: tuple[str, ...] = ()
    areas: tuple[int, ...] = ()
    terminals: tuple[Name, ...] = ()
    # The route is called only if nobody has acknowledged the alarm by then.
    after_minutes: Annotated[float, Meta(ge=0, le=24 * 60)] = 0

    def __post_init__(self) -> None:
        if (self.url is None) == (self.url_file is None):
            raise ValueError("a route needs either url or url_file")
        if self.format == "apprise" and self.token_file:
            raise ValueError("apprise takes its secrets in the URL, so put that in url_file")
        if self.format != "apprise" and not (self.url or "http://").startswith(WEB):
            raise ValueError("url must start with http:// or https://")


WEB = ("http://", "https://")


def named_areas(
    limits: Sequence[Limit], guides: Sequence[Guide], routes: Sequence[CallOut]
) -> set[int]:
    areas = {each.area for each in limits} | {g.area for g in guides if g.area is not None}
    return areas | {area for route in routes for area in route.areas}


def check_tables(
    limits: Sequence[Limit],
    guides: Sequence[Guide],
    routes: Sequence[CallOut],
    modes: Collection[str],
) -> None:
    """Raises ValueError. A misspelt name would silently call nobody."""
    for area, count in Counter(each.area for each in limits).items():
        if count > MOST_LIMITS:
            raise ValueError(f"area {area} has {count} limits, and may have {MOST_LIMITS}")
    bands = Counter((a.area, a.terminal, a.band, a.unit) for a in limits)
    for (_, terminal, band, unit), count in bands.items():
        if count > 1:
            raise ValueError(f"{terminal} has two limits in {unit} from {band}")
    if len({each.name for each in routes}) < len(routes):
        raise ValueError("two routes have the same name")
    named = [*(g.mode for g in guides if g.mode), *(m for each in routes for m in each.modes)]
    if unknown := [name for name in named if name not in modes]:
        raise ValueError(f"a guide or a route names the mode {unknown[0]!r}, which is not in modes")
