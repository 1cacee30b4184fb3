"""The outcome of a solve."""

import math
from dataclasses import dataclass

from msgspec import structs

from swingwatch.estimator import learned
from swingwatch.record import Exclusion, Mode, Notice, Record, Series, Watched, Window, Withheld

DESCRIBED_SHARE = 0.8  # of the fitted energy: journal/describes-until.md


@dataclass(frozen=True)
class OwnEstimate:
    """The median of the areas' own estimates of a mode, whether or not it was published."""

    frequency_hz: float
    damping_pct: float
    witnesses: int


@dataclass(frozen=True, kw_only=True)
class Verdict:
    series: Series
    hostile_budget: int
    reason: str | None  # None if there are modes
    modes: list[Mode]
    withheld: list[Withheld]
    notices: list[Notice]
    own_estimates: list[OwnEstimate]
    contributing: list[int]
    excluded: list[Exclusion]
    silent: list[int]
    unwatched: dict[int, int]  # sensors, by area; absent means none
    unfitted: list[int]
    watched: Watched | None = None
    weights: dict[int, float]  # of every area that opened, from 0 to 1
    reputation: bytes
    rounds: int  # those that the coordinator worked out by itself included
    rounds_sent: int
    fitted_s: int | None = None  # the window's last seconds, to which one ringdown was fitted

    def as_record(self, window: Window) -> Record:
        return Record(
            series=self.series,
            window=window,
            status="estimate" if self.modes else "no_trustworthy_estimate",
            reason=self.reason,
            hostile_budget=self.hostile_budget,
            modes=[_dated(mode, window.end, self.fitted_s) for mode in self.modes],
            withheld=self.withheld,
            notices=self.notices,
            contributing=self.contributing,
            excluded=self.excluded,
            silent=self.silent,
            watched=self.watched,
            unwatched_sensors=sum(self.unwatched.values()),
            unwatched_areas=sorted(self.unwatched),
            unfitted_areas=self.unfitted,
            models=learned.version(),
        )


def _dated(mode: Mode, end: int, fitted_s: int | None) -> Mode:
    """A fit weighs each moment by the mode's energy, so it says little of a ringdown's tail."""
    if fitted_s is None:
        return mode
    # Its energy falls as exp(-rate t). The formula has a limit, but no value, at a rate of 0.
    rate = 4 * math.pi * mode.frequency_hz * mode.damping_pct / 100 or 1e-9
    described_s = -math.log1p(DESCRIBED_SHARE * math.expm1(-rate * fitted_s)) / rate
    return structs.replace(mode, describes_until=round(end - fitted_s + described_s, 1))
