"""Runs one node, or one machine's nodes, and restarts those that die."""

import argparse
import logging
from collections.abc import Mapping
from pathlib import Path

from swingwatch.cluster.in_force import InForce
from swingwatch.cluster.layout import MACHINE_FILE
from swingwatch.cluster.preflight import check_machine, claim_folder
from swingwatch.cluster.supervisor import Supervisor
from swingwatch.cluster.users import sharing_machines, sharing_warning
from swingwatch.config import ClusterConfig, Node, load_config
from swingwatch.errors import UserError
from swingwatch.net.certificates import first_expiry, renewal_notice
from swingwatch.nodes import Runner
from swingwatch.simulator.setup import load_simulation

log = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--dir", type=Path, required=True, help="a bundle that `init` wrote")
    parser.add_argument(
        "name", nargs="?", help="a node or a machine; default: the machine that the bundle is for"
    )


def run(options: argparse.Namespace) -> int:
    root, name = options.dir, options.name
    in_force = InForce(root, name) if (root / MACHINE_FILE).exists() or not name else None
    bundle = in_force and in_force.start()
    config, machine = (bundle.config, bundle.machine) if bundle else (load_config(root), None)
    name = name or machine

    def chosen(config: ClusterConfig) -> list[Node]:
        """A machine may be named like a node that runs elsewhere."""
        here = [node for node in config.nodes if machine in (None, node.bundle)]
        named = [node for node in here if node.name == name]
        return named or [node for node in here if name in (node.machine, node.bundle)]

    if not (nodes := chosen(config)):
        if name == machine:
            raise UserError(f"the machine {name} has no nodes any more: disable its service")
        for node in (node for node in config.nodes if name in (node.name, node.machine)):
            raise UserError(f"{root} has no key for {node.name}: use the bundle of {node.bundle}")
        raise UserError(f"the cluster has no node or machine named {name!r}")
    if notice := renewal_notice(first_expiry(folder := in_force.folder if in_force else root)):
        log.warning("a certificate %s", notice)
    if machine in sharing_machines(config):
        log.warning("%s", sharing_warning(config))
    if apart := {node.bundle for node in config.nodes if node.machine == machine} - {machine}:
        log.warning("this bundle does not run the areas of %s: run %s too", machine, *apart)
    claim_folder(root, f"supervisor-of-{name}")
    with check_machine(root, config, nodes):
        supervisor = Supervisor(root, config, chosen, _simulated_liars(root, config), folder)
        log.info("starting %s with version %d, and logs in %s", name, config.version, root / "logs")
        return supervisor.run(renew=in_force.renew if in_force else None)


def _simulated_liars(root: Path, config: ClusterConfig) -> Mapping[str, Runner]:
    if not config.with_role("sensors"):
        return {}
    from swingwatch.nodes import lying_area

    return lying_area.runners(load_simulation(root))
