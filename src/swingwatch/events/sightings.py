"""Every swing that a record names, in one form, whether it is a mode, withheld or a notice."""

from typing import Literal

from msgspec import Struct

from swingwatch.record import SAME_MODE_HZ, Mode, Notice, Record, Source, Withheld

# From the mildest to the gravest.
Kind = Literal[
    "oscillating", "ringdown", "poorly_damped", "sustained", "forced", "growing", "split"
]
POORLY_DAMPED_BELOW_PCT = 3.0
# A frequency read from 20 s without a model is this uncertain, and real swings wander.
SAME_SWING_SHARE = 0.04
STANDS_OUT = 10.0  # times the ambient level, which noise does not reach


class Sighting(Struct, kw_only=True, omit_defaults=True):
    kind: Kind
    frequency_hz: float
    amplitude_mhz: float
    amplitude_mw: float | None = None
    confirmed_mhz: float  # the amplitude that liars cannot inflate
    stands_out: bool = False  # from the noise: it is loud, or a model fits it
    confirmed: bool = True  # more areas report it than may lie
    damping_pct: float | None = None  # only if certified
    standard_error_pct: float | None = None
    damping_range_pct: tuple[float, float] | None = None  # if not
    areas: list[int] = []  # where it is largest, largest first
    source_areas: list[int] = []
    source: Source | None = None


def same_swing(one_hz: float, other_hz: float) -> bool:
    return abs(one_hz - other_hz) <= max(SAME_MODE_HZ, SAME_SWING_SHARE * min(one_hz, other_hz))


def is_confirmed(notice: Notice, record: Record) -> bool:
    """Records of 0.2.0 have no `confirmed`, and no `over_ambient` either."""
    is_old = notice.over_ambient is None and notice.kind != "split"
    return notice.confirmed or (is_old and notice.witnesses > record.hostile_budget)


def sightings_in(record: Record) -> list[Sighting]:
    return [
        *map(_of_mode, record.modes),
        *map(_of_withheld, record.withheld),
        *(_of_notice(notice, is_confirmed(notice, record)) for notice in record.notices),
    ]


def _of_mode(mode: Mode) -> Sighting:
    natural = mode.kind == "natural"
    return Sighting(
        kind=_kind_below(mode.damping_interval_pct[1], "ringdown") if natural else "forced",
        frequency_hz=mode.frequency_hz,
        amplitude_mhz=mode.amplitude_mhz,
        confirmed_mhz=mode.amplitude_mhz,
        stands_out=True,
        damping_pct=mode.damping_pct if natural else None,
        standard_error_pct=mode.standard_error_pct if natural else None,
        source_areas=mode.source_areas,
        source=mode.source,
    )


def _of_withheld(mode: Withheld) -> Sighting:
    backed = mode.damping_range_pct
    return Sighting(
        kind=_kind_below(backed[1], "oscillating") if backed else "oscillating",
        frequency_hz=mode.frequency_hz,
        amplitude_mhz=mode.amplitude_mhz or 0.0,
        confirmed_mhz=mode.amplitude_mhz or 0.0,
        damping_range_pct=backed,
        source_areas=mode.source_areas,
        source=mode.source,
    )


def _of_notice(notice: Notice, confirmed: bool) -> Sighting:
    is_loud = (notice.over_ambient or STANDS_OUT) >= STANDS_OUT
    return Sighting(
        kind=notice.kind,
        frequency_hz=notice.frequency_hz,
        amplitude_mhz=notice.amplitude_mhz,
        amplitude_mw=notice.amplitude_mw,
        confirmed_mhz=notice.confirmed_mhz or notice.amplitude_mhz,
        stands_out=notice.kind == "split" or is_loud or notice.damping_range_pct is not None,
        damping_range_pct=notice.damping_range_pct,
        confirmed=confirmed,
        areas=notice.areas,
        source_areas=notice.source_areas,
        source=notice.source,
    )


def _kind_below(highest_pct: float, otherwise: Kind) -> Kind:
    if highest_pct < 0:
        return "growing"
    return "poorly_damped" if highest_pct < POORLY_DAMPED_BELOW_PCT else otherwise
