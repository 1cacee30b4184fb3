"""The settings that the rules go by. They are in the alarm log, since gateways that judged one book
by different settings would undo each other's changes."""

from typing import Any

import msgspec

from swingwatch.alarms.rules import LARGE, NOTICEABLE
from swingwatch.config import GatewaySettings
from swingwatch.events.size import QUANTITIES

NAMES = (
    "alert_below_pct",
    "emergency_below_pct",
    *(f"{limit}_{each.name}" for limit in (LARGE, NOTICEABLE) for each in QUANTITIES),
    "unseen_above_pct",
    "modes",
)


def thresholds_of(settings: GatewaySettings) -> dict[str, Any]:
    """Those that differ from the defaults, as they will be read back."""
    defaults = GatewaySettings()
    own = {n: getattr(settings, n) for n in NAMES if getattr(settings, n) != getattr(defaults, n)}
    return msgspec.json.decode(msgspec.json.encode(own), type=dict[str, Any])


def settings_of(thresholds: dict[str, Any]) -> GatewaySettings:
    return msgspec.convert(thresholds, GatewaySettings)
