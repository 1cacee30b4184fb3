"""Runs one node, or one machine's nodes, and restarts those that die."""

import argparse
import logging
import os
from collections.abc import Mapping
from datetime import UTC, datetime
from pathlib import Path

from swingwatch.cluster.bundles import remove_stale_secrets
from swingwatch.cluster.certificates import trusts_of
from swingwatch.cluster.layout import MACHINE_FILE, own_machine
from swingwatch.cluster.preflight import check_machine, claim_folder
from swingwatch.cluster.supervisor import Runner, Supervisor
from swingwatch.config import ClusterConfig, Node, NodeContext, load_config
from swingwatch.errors import UserError
from swingwatch.net.certificates import first_expiry, renewal_notice
from swingwatch.simulator.setup import load_simulation

log = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--dir", type=Path, required=True, help="a bundle that `init` wrote")
    parser.add_argument(
        "name", nargs="?", help="a node or a machine; default: the machine that the bundle is for"
    )


def run(options: argparse.Namespace) -> int:
    root, config = options.dir, load_config(options.dir)
    name = options.name or own_machine(root)
    # A machine may be named like a node that runs elsewhere.
    nodes = [node for node in config.nodes if node.name == options.name and _is_here(root, node)]
    nodes = nodes or [node for node in config.nodes if node.machine == name]
    nodes = nodes or [node for node in config.nodes if node.name == options.name]
    if (root / MACHINE_FILE).exists():
        remove_stale_secrets(root, config)
    if not nodes and not options.name:
        raise UserError(f"the machine {name} has no nodes any more: disable its service")
    if not nodes:
        raise UserError(f"the cluster has no node or machine named {name!r}")
    _check_certificates(root, config, nodes)
    claim_folder(root, f"supervisor-of-{name}")
    os.sync()  # a bundle that was just copied here would not survive a power cut
    with check_machine(root, config, nodes):
        supervisor = Supervisor(root, config, nodes, _simulated_liars(root, config))
        log.info("starting %s, with logs in %s", name, root / "logs")
        return supervisor.run()


def _is_here(root: Path, node: Node) -> bool:
    return not (root / MACHINE_FILE).exists() or node.machine == own_machine(root)


def _check_certificates(root: Path, config: ClusterConfig, nodes: list[Node]) -> None:
    certified = [(node, trust) for node in nodes for trust in trusts_of(node.role)]
    for node, trust in certified:
        if not NodeContext(root, config, node.name).credentials(trust).key.exists():
            raise UserError(f"{root} has no key for {node.name}: use the bundle of {node.machine}")
    if not certified:
        return
    if notice := renewal_notice(expiry := first_expiry(root)):
        if expiry < datetime.now(UTC):
            raise UserError(f"a certificate in {root} {notice}")
        log.warning("a certificate %s", notice)


def _simulated_liars(root: Path, config: ClusterConfig) -> Mapping[str, Runner]:
    if not config.with_role("sensors"):
        return {}
    from swingwatch.drill import lying_area

    return lying_area.runners(load_simulation(root))
