"""What a window's record says is wrong with the monitor itself. Not seeing is an alarm too."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from swingwatch.alarms.rules import RULES, MonitorKind
from swingwatch.config import GatewaySettings
from swingwatch.events.sightings import is_blind
from swingwatch.record import REFUSALS, Record


class Trouble(NamedTuple):
    headline: str
    past: str  # the same, once it has ended
    detail: str  # the areas' names follow it
    areas: Sequence[int] = ()


def _overloaded(record: Record, _: GatewaySettings) -> Trouble | None:
    if record.reason != "overloaded":
        return None
    return Trouble(RULES["overloaded"].title, "The monitor was overloaded", REFUSALS["overloaded"])


def _blind(record: Record, _: GatewaySettings) -> Trouble | None:
    if not is_blind(record) or record.reason == "overloaded":
        return None
    detail = REFUSALS.get(record.reason or "", str(record.reason))
    return Trouble(RULES["blind"].title, "The monitor could not see the grid", detail)


def unseen(record: Record, settings: GatewaySettings) -> Trouble | None:
    """Liars may fall silent at will, so it takes more than their number, or a named mode's area."""
    if record.reason in ("missed_deadline", "solver_failed"):
        return None  # such a record calls every area silent, whatever the areas sent
    silent = sorted(record.silent)
    areas = len(record.contributing) + len(record.excluded) + len(silent)
    if len(silent) > min(record.hostile_budget, settings.unseen_above_pct * areas / 100):
        part = f"{len(silent) / areas:.0%} of the grid"
        return _unseen(part, f"{len(silent)} of {areas} areas are silent", silent)
    if lost := [mode for mode in settings.modes if not set(mode.areas).isdisjoint(silent)]:
        own = [area for area in silent if any(area in mode.areas for mode in lost)]
        return _unseen(f"Part of {lost[0].name}", "areas that it needs are silent", own)
    return None


def _unseen(part: str, detail: str, areas: list[int]) -> Trouble:
    return Trouble(f"{part} is unseen", f"{part} was unseen", detail, areas)


# The gravest first. A new condition is a row here, and one in `rules.RULES`.
HEALTH: dict[MonitorKind, Callable[[Record, GatewaySettings], Trouble | None]] = {
    "overloaded": _overloaded,
    "blind": _blind,
    "unseen": unseen,
}


def troubles_in(record: Record, settings: GatewaySettings) -> dict[MonitorKind, Trouble]:
    found = {kind: look(record, settings) for kind, look in HEALTH.items()}
    return {kind: each for kind, each in found.items() if each and record.series == "window"}
