"""What a ranking finds, and how it is put in words."""

from collections.abc import Mapping
from typing import Literal

from msgspec import Struct

Finding = Literal["associated", "none_found", "not_enough_history"]


class Association(Struct):
    area: int | None  # None for a column of SCADA
    signal: str
    points_per_100_mw: float
    interval: tuple[float, float]  # 95%, if no other signal moves the damping along with this one
    range_mw: tuple[float, float]  # holds 9 in 10 of its hours. The slope says nothing beyond it
    hours: int
    score: float  # the slope over its standard error, in the test that ranks the signals

    def words(self, names: Mapping[int, str]) -> str:
        place = "SCADA" if self.area is None else names.get(self.area) or f"area {self.area}"
        low, high = sorted(map(abs, self.interval))
        return (
            f"{abs(self.points_per_100_mw):.3g} points ({low:.3g} to {high:.3g})"
            f" {'lower' if self.points_per_100_mw < 0 else 'higher'} for each 100 MW more"
            f" at {self.signal}{f' ({place})' * (place != self.signal)},"
            f" seen between {self.range_mw[0]:.0f} and {self.range_mw[1]:.0f} MW"
        )


class ModeAssociations(Struct):
    name: str | None  # of the configured band
    frequency_hz: float
    from_hz: float  # the lowest and highest that it has had
    to_hz: float
    finding: Finding
    hours: int  # with a certified ambient damping
    signals: int  # that were known in enough of those hours, and so were tested
    associations: list[Association]  # the strongest evidence first
    text: str = ""


class Associations(Struct):
    start: int
    end: int
    modes: list[ModeAssociations]
    problems: list[str]


def in_words(mode: ModeAssociations, names: Mapping[int, str]) -> str:
    if mode.associations:
        return (
            f"Its damping has been {mode.associations[0].words(names)}."
            " This is an association, and may not be the cause."
        )
    if mode.finding == "none_found":
        return f"In {mode.hours} hours, its damping went with none of {mode.signals} signals."
    return (
        "There is not enough history to say what its damping goes with."
        f" Hours so far: {mode.hours}. Signals with enough hours: {mode.signals}."
    )
