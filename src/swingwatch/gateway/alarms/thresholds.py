"""The settings that the rules go by. They are in the alarm log, since gateways that judged one book
by different settings would undo each other's changes."""

from typing import Any

import msgspec

from swingwatch.alarms.rules import LARGE, NOTICEABLE
from swingwatch.config import GatewaySettings, NodeContext
from swingwatch.events.size import QUANTITIES
from swingwatch.gateway.alarms.log import AlarmLog, Notes
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.presence import read_heartbeats

NAMES = (
    "alert_below_pct",
    "emergency_below_pct",
    *(f"{limit}_{each.name}" for limit in (LARGE, NOTICEABLE) for each in QUANTITIES),
    "unseen_above_pct",
    "modes",
)


class OwnThresholds:
    """Puts this gateway's thresholds in the log, unless another gateway has newer settings.

    The versions come from the gateways' last heartbeats, which outlast them. A version in the log
    would also outlast a restore, and then outrank every setting of the new cluster."""

    def __init__(self, context: NodeContext, etcd: Etcd, alarm_log: AlarmLog) -> None:
        self.values = thresholds_of(context.config.gateway)
        self._context, self._etcd, self._log = context, etcd, alarm_log
        self._were_in_force = False

    async def offer(self, judged_sequence: int) -> None:
        """They apply from that record on. Raises Unavailable."""

        def wanted() -> Notes | None:
            is_new = self._log.is_empty or self.values != (self._log.notes.thresholds or {})
            return Notes(thresholds=self.values) if is_new else None

        if wanted() and await self._are_newest():
            await self._log.note(wanted, judged_sequence)
        self._were_in_force |= not wanted()

    async def _are_newest(self) -> bool:
        """Gateways of one version each have one turn, so that they cannot fight."""
        config, beats = self._context.config, await read_heartbeats(self._etcd)
        others = {node.name for node in config.with_role("gateway")} - {self._context.name}
        versions = {name: beats[name].settings_version for name in others & beats.keys()}
        is_outdated = any(version > config.version for version in versions.values())
        in_force = versions.get(self._log.thresholds_from or "", config.version)
        return not is_outdated and (not self._were_in_force or in_force < config.version)


def thresholds_of(settings: GatewaySettings) -> dict[str, Any]:
    """Those that differ from the defaults, as they will be read back."""
    defaults = GatewaySettings()
    own = {n: getattr(settings, n) for n in NAMES if getattr(settings, n) != getattr(defaults, n)}
    return msgspec.json.decode(msgspec.json.encode(own), type=dict[str, Any])


def settings_of(thresholds: dict[str, Any]) -> GatewaySettings:
    return msgspec.convert(thresholds, GatewaySettings)
