"""The areas' own warnings in one record. It can hold thousands, nearly all of a swing whose alarm
is up, so each is weighed only when a rule asks for it."""

from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property
from typing import cast

from swingwatch.alarms.rules import (
    PROMPT_WINDOWS,
    RULES,
    Finding,
    Kind,
    Level,
    is_prompt,
    least_for_an_alarm,
    level_by_size,
    settings_at,
)
from swingwatch.config import GatewaySettings
from swingwatch.events.sightings import Listed, Sighting, claims_in, of_claim, witnesses_among
from swingwatch.events.size import Size
from swingwatch.record import Claim, Notice, Record


class Claims:
    def __init__(self, record: Record | None, settings: GatewaySettings) -> None:
        self._record, self._settings = record, settings
        self._found: dict[int, list[Finding]] = {}

    @cached_property
    def listed(self) -> Listed:
        return claims_in(self._record) if self._record else []

    def of(self, area: int) -> list[Finding]:
        """Those of its claims that call for an alarm."""
        if area not in self._found:
            weighed = (self.weighed(*each) for each in self._by_area.get(area, ()))
            self._found[area] = [each for each in weighed if each]
        return self._found[area]

    def witnesses_of(self, seen: Sighting) -> Iterator[Claim]:
        """The claims on which a confirmed warning rests. Other sightings have none."""
        if seen.listed_as != "notice" or seen.kind in ("oscillating", "split"):
            return iter(())
        return witnesses_among(self.listed, seen, set(seen.areas))

    def weighed(self, claim: Claim, notice: Notice) -> Finding | None:
        """An area's own claim is one level below what it would be if confirmed, and no quicker."""
        assert self._record is not None, "the claim is of this record"
        if notice.kind != "split" and not Size.of(claim).reaches(self._least):
            return None
        own, kind = of_claim(claim, notice, self._record), cast(Kind, notice.kind)
        settings = settings_at(own.frequency_hz, self._settings)
        if not (level := level_by_size(kind, own.frequency_hz, own.size, settings)):
            return None
        windows = max(RULES[kind].windows, RULES["unconfirmed"].windows)
        windows = PROMPT_WINDOWS if is_prompt(own, settings) else windows
        return Finding(own, kind, Level(level - 1), Level(level - 1), windows)

    @cached_property
    def _least(self) -> Size:
        return least_for_an_alarm(self._settings)

    @cached_property
    def _by_area(self) -> dict[int, list[tuple[Claim, Notice]]]:
        by_area = defaultdict(list)
        for notice, claims in self.listed:
            for claim in claims:
                by_area[claim.area].append((claim, notice))
        return by_area
