"""How much a swing's size counts."""

from typing import NamedTuple

from swingwatch.config import GatewaySettings
from swingwatch.events.sightings import STANDS_OUT
from swingwatch.gateway.alarms.alarm import Level
from swingwatch.record import Notice


class Size(NamedTuple):
    mhz: float
    mw: float = 0.0
    over_ambient: float = 0.0

    def times(self, factor: float) -> "Size":
        return Size(*(factor * each for each in self))

    def is_large(self, settings: GatewaySettings) -> bool:
        return self.mhz >= settings.large_swing_mhz or self.mw >= settings.large_swing_mw

    def is_noticeable(self, settings: GatewaySettings) -> bool:
        return (
            self.mhz >= settings.least_uncertified_mhz or self.mw >= settings.least_uncertified_mw
        )

    def is_faint(self, settings: GatewaySettings) -> bool:
        return self.over_ambient < STANDS_OUT and not self.is_noticeable(settings)


def size_claimed(notice: Notice) -> Size:
    return Size(notice.amplitude_mhz, notice.amplitude_mw or 0.0, notice.over_ambient or 0.0)


def size_backed(notice: Notice) -> Size:
    """If the notice is confirmed, liars cannot inflate this."""
    if notice.confirmed_mhz is None:
        return size_claimed(notice)
    return Size(notice.confirmed_mhz, notice.confirmed_mw or 0.0, notice.over_ambient or 0.0)


def grade(notice: Notice, size: Size, settings: GatewaySettings) -> Level:
    """Of a confirmed notice of that kind and size."""
    if notice.kind == "oscillating":  # as every healthy ringdown is
        return Level.NONE
    if notice.kind == "split" or size.is_large(settings):
        return Level.EMERGENCY
    if notice.kind == "growing":
        return Level.EMERGENCY if size.is_noticeable(settings) else Level.ALERT
    return Level.NONE if size.is_faint(settings) else Level.ALERT


def is_danger(notice: Notice, settings: GatewaySettings) -> bool:
    """Whether it is worth an operator's first glance."""
    return grade(notice, size_claimed(notice), settings) > Level.NONE
