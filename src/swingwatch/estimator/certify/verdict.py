"""The outcome of a solve."""

from dataclasses import dataclass

from swingwatch.record import Exclusion, Mode, Notice, Record, Series, Window, Withheld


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
    weights: dict[int, float]  # of every area that opened, from 0 to 1
    reputation: bytes
    rounds: int  # those that the coordinator worked out by itself included
    rounds_sent: int

    def as_record(self, window: Window) -> Record:
        return Record(
            series=self.series,
            window=window,
            status="estimate" if self.modes else "no_trustworthy_estimate",
            reason=self.reason,
            hostile_budget=self.hostile_budget,
            modes=self.modes,
            withheld=self.withheld,
            notices=self.notices,
            contributing=self.contributing,
            excluded=self.excluded,
            silent=self.silent,
            unwatched_sensors=sum(self.unwatched.values()),
            unwatched_areas=sorted(self.unwatched),
            unfitted_areas=self.unfitted,
        )
