"""Which nodes must restart for which settings. All others follow a change while they run."""

from collections.abc import Iterable, Iterator
from fnmatch import fnmatch
from pathlib import Path
from typing import get_args

from msgspec.structs import asdict

from swingwatch.archive.placement import centres
from swingwatch.config import ClusterConfig, Role, Settings
from swingwatch.gateway.security_log import note_command

EVERY_ROLE = " ".join(get_args(Role))
# The first row that names a setting applies. `nodes.ROLE` is which nodes have that role, and
# `nodes.ROLE.KEY` is a key of any of them. A node also restarts when its own address changes.
RESTARTS = {
    "format version added_in moved_in former_streams streams_noted_from *checksum* revoked*": "",
    "trusted_sources nodes.area.own_bundle": "",
    "gateway.tls_* gateway.webhook_* gateway.routes nodes.gateway*": "gateway",
    "gateway.*": "",
    # A leader has one roster and one f for its whole term, so no record mixes two of them.
    "nodes.area hostile_budget": "coordinator",
    "nodes.area.label nodes.area.*_deg nodes.area.streams nodes.area.lines nodes.area.pmus": "",
    "nodes.area.machine nodes.area.host nodes.area.port nodes.area.site": "",
    "nodes.splitter* nodes.sensors*": "",
    "ledger_rekeys": "ledger",  # etcd keeps the connections of a key that has been revoked
    "ledger.* nodes.ledger*": "ledger coordinator gateway",
    "nodes.coordinator*": "area coordinator gateway",
    "estimator.*": "area coordinator",
    "archive.retiring nodes.store*": "area store ledger coordinator gateway",
    "archive.*": "area store gateway",
    "*": EVERY_ROLE,
}
NO_SETTINGS = {"version", "former_streams", "streams_noted_from"}
ADDRESS = {"machine", "host", "port", "peer_port", "keeper_port"}


def must_restart(before: ClusterConfig, after: ClusterConfig) -> set[str]:
    """Of the nodes that both have."""
    old, new = ({node.name: node for node in config.nodes} for config in (before, after))
    both, names = old | new, set()
    changed = set(_differences(before, after)) - {"nodes"}
    changed |= {f"nodes.{both[name].acts_as}" for name in old.keys() ^ new.keys()}
    for name in (staying := old.keys() & new.keys()):
        keys = set(_differences(old[name], new[name]))
        changed |= {f"nodes.{new[name].acts_as}.{key}" for key in keys}
        # With none of its sensors left, an area must forget what it has learnt from them.
        is_another = "streams" in keys and old[name].sources().isdisjoint(new[name].sources())
        if keys & ADDRESS or is_another:
            names.add(name)
    roles = restarted_roles(changed | ({"centres"} if centres(before) != centres(after) else set()))
    if "ledger" in roles and centres(after):  # then the stores use the ledger too
        roles.add("store")
    return names | {name for name in staying if new[name].acts_as in roles}


def note_settings(root: Path, before: ClusterConfig | None, after: ClusterConfig) -> None:
    """Tells the security log who has changed which."""
    if changed := set(_differences(before, after)) - NO_SETTINGS if before else {"all"}:
        note_command(root, after, "settings", version=after.version, changed=sorted(changed))


def restarted_roles(settings: Iterable[str]) -> set[str]:
    def row_of(setting: str) -> str:
        return next(row for row in RESTARTS if any(fnmatch(setting, key) for key in row.split()))

    return {role for setting in settings for role in RESTARTS[row_of(setting)].split()}


def _differences(before: Settings, after: Settings) -> Iterator[str]:
    for key, old in asdict(before).items():
        if isinstance(new := getattr(after, key), Settings) and isinstance(old, Settings):
            yield from (f"{key}.{inner}" for inner in _differences(old, new))
        elif old != new:
            yield key
