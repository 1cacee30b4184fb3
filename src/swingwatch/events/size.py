"""A swing's size in each quantity that is measured. Any one of them can make it a danger."""

from collections.abc import Callable, Iterable, Sequence
from functools import cache
from typing import Any, NamedTuple, Self

from msgspec import Struct


class Quantity(NamedTuple):
    name: str  # ends the name of each field and setting that gives it, such as `amplitude_mw`
    words: str


QUANTITIES = (
    Quantity("mhz", "{:.1f} mHz"),
    Quantity("mw", "{:.0f} MW"),
    Quantity("mvar", "{:.0f} Mvar"),
    Quantity("voltage_pct", "{:.2f}% of voltage"),
)
MHZ_PER_VOLTAGE_PCT = 20.0  # the ratio of the default noticeable sizes
MW_PER_MHZ = 20.0  # several times what a swing has whose frequency is measured


@cache
def _names(prefix: str) -> tuple[str, ...]:
    return tuple(f"{prefix}_{each.name}" for each in QUANTITIES)


class Size(Struct, frozen=True, array_like=True):
    """Zero to peak. None is not measured."""

    mhz: float
    mw: float | None = None
    mvar: float | None = None
    voltage_pct: float | None = None
    over_ambient: float | None = None

    @classmethod
    def of(cls, holder: object, prefix: str = "amplitude") -> Self:
        """Reads the fields that begin so, of a notice, a claim, an event or the settings."""
        mhz, *others = [getattr(holder, name, None) for name in _names(prefix)]
        return cls(mhz or 0.0, *others, getattr(holder, "over_ambient", None))  # type: ignore[call-arg]

    def fields(self, prefix: str = "amplitude") -> dict[str, Any]:
        return dict(zip(_names(prefix), self.parts, strict=True))

    @property
    def parts(self) -> tuple[float | None, ...]:
        return self.mhz, self.mw, self.mvar, self.voltage_pct

    @property
    def scale(self) -> float:
        """Orders the readings of one swing. It is their mHz, unless it hardly shows in those."""
        power = max(self.mw or 0, self.mvar or 0)
        return max(self.mhz, MHZ_PER_VOLTAGE_PCT * (self.voltage_pct or 0), power / MW_PER_MHZ)

    @property
    def is_in_voltage(self) -> bool:
        voltage_pct, mw = self.voltage_pct or 0, self.mw or 0
        return MHZ_PER_VOLTAGE_PCT * voltage_pct > max(self.mhz, mw / MW_PER_MHZ)

    def reaches(self, limits: "Size", factor: float = 1) -> bool:
        """Whether so many times its size reaches any one of the limits."""
        pairs = zip(self.parts, limits.parts, strict=True)
        return any(limit is not None and factor * (own or 0) >= limit for own, limit in pairs)

    def at_most(self, other: "Size") -> "Size":
        """What the other does not measure counts as nothing."""
        pairs = zip(
            (*self.parts, self.over_ambient), (*other.parts, other.over_ambient), strict=True
        )
        mhz, *others = (None if own is None else min(own, most or 0) for own, most in pairs)
        return Size(mhz or 0.0, *others)


def each_of(choose: Callable[[Sequence[float]], float], sizes: Iterable[Size]) -> Size:
    """Chooses one value for each quantity, among the sizes that measure it."""
    columns = zip(*((*each.parts, each.over_ambient) for each in sizes), strict=True)
    known = ([value for value in column if value is not None] for column in columns)
    mhz, *others = [choose(values) if values else None for values in known] or [None]
    return Size(mhz or 0.0, *others)


def largest(sizes: Iterable[Size]) -> Size:
    return each_of(max, sizes)
