"""Keeps a machine's areas apart from its services: in another bundle, run by another user."""

from swingwatch.config import ClusterConfig, Node
from swingwatch.errors import UserError

SUFFIX = "+areas"  # no machine's name can have a plus


def _areas(config: ClusterConfig) -> list[Node]:
    """A splitter reads the same untrusted frames as the areas that it serves."""
    return config.with_role("area", "standby", "splitter")


def _machines_with_services(config: ClusterConfig) -> set[str]:
    return {node.machine for node in config.with_role("coordinator", "ledger", "store", "gateway")}


def sharing_machines(config: ClusterConfig) -> list[str]:
    """Those whose areas can read a service's keys."""
    in_main_bundle = {node.machine for node in _areas(config) if not node.own_bundle}
    return sorted(in_main_bundle & _machines_with_services(config))


def separate_areas(config: ClusterConfig, before: ClusterConfig | None, may_move: bool) -> None:
    """Running areas leave a bundle only if they `may_move`, as they stop until the other is run."""
    earlier = _areas(before) if before else []
    apart = {node.machine for node in earlier if node.own_bundle}
    settled = set() if may_move else {node.machine for node in earlier} - apart
    apart |= _machines_with_services(config) - settled
    for node in _areas(config):
        node.own_bundle = node.machine + SUFFIX if node.machine in apart else ""
    known = sharing_machines(before) if before else []
    if new := [machine for machine in sharing_machines(config) if machine not in known]:
        raise UserError(
            f"the areas on {new[0]} could read the keys of its new service: add --separate-areas, "
            "and move them as docs/security.md says"
        )


def sharing_warning(config: ClusterConfig) -> str | None:
    if machines := sharing_machines(config):
        return (
            f"the areas on {', '.join(machines)} can read the keys of the services there: "
            "move them with `init --separate-areas`, as docs/security.md says"
        )
    return None
