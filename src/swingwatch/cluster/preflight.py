"""Finds what would stop nodes from starting, while one line can still say so."""

import errno
import logging
import os
import resource
import socket
import stat
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from swingwatch.cluster.certificates import OPERATOR
from swingwatch.cluster.cores import shortage
from swingwatch.cluster.layout import BUNDLES, MACHINE_FILE
from swingwatch.cluster.presence import claim, holder
from swingwatch.config import ClusterConfig, Node, NodeContext, load_config
from swingwatch.errors import UserError
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.process import check_address_space

log = logging.getLogger(__name__)

SPARE_DESCRIPTORS = 200
MOST_DESCRIPTORS = 65536
PRIVATE_FOLDERS = ("data", "logs", "run", "certificates", "simulation")
DYING_S = 2.0  # nodes of a supervisor that was just killed take a moment to go


def claim_folder(root: Path, supervisor: str = "supervisor") -> None:
    """Also closes the folder to other users. Of one with other files in it, only our parts."""
    if not root.exists() or not any(root.iterdir()):
        root.mkdir(parents=True, exist_ok=True)
        root.chmod(stat.S_IRWXU)
    for path in (root / name for name in PRIVATE_FOLDERS):
        # A volume may be read-only, and its keeper must still tell the others what it holds.
        if path.is_dir() and stat.S_IMODE(path.stat().st_mode) != stat.S_IRWXU:
            path.chmod(stat.S_IRWXU)
    if not claim(root, supervisor):
        raise UserError(f"{root} is already in use by process {holder(root, supervisor)}")


def check_machine(root: Path, config: ClusterConfig, nodes: Sequence[Node]) -> ExitStack:
    """Until the result is closed, no port of a node that is down can be lent to a connection."""
    allow_descriptors(config)
    if warning := shortage(config, nodes):
        log.warning("%s", warning)
    give_up_s = time.monotonic() + DYING_S
    for node in nodes:
        while pid := holder(root, node.name):
            if time.monotonic() > give_up_s:
                raise UserError(f"{root} is already in use: {node.name} is process {pid}")
            time.sleep(0.05)
    reserved = ExitStack()
    for node in nodes:
        for port in filter(None, (node.port, node.peer_port, node.keeper_port)):
            with ExitStack() as briefly:  # each fork would inherit an area's two descriptors
                _reserve(node, port, briefly if node.is_area_or_standby else reserved)
    if any(node.role == "ledger" for node in nodes):
        find_etcd()
        check_address_space(config.ledger)
    return reserved


def allow_descriptors(config: ClusterConfig) -> None:
    needed = len(config.nodes) + SPARE_DESCRIPTORS
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard < needed:
        raise UserError(
            f"this cluster needs {needed} file descriptors, but the limit is {hard}: "
            "raise `ulimit -Hn`, or use fewer areas"
        )
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(hard, MOST_DESCRIPTORS)), hard))


def reserve_c37_port(config: ClusterConfig, held: ExitStack) -> None:
    """One server's gateways share it, and must not share it with another cluster's."""
    if (output := config.gateway.c37) and output.open_addresses():
        try:
            _hold_name("*", output.port, held)
        except OSError:
            raise UserError(f"another cluster serves C37.118 on port {output.port}") from None
        for host in output.open_addresses():
            family = socket.AF_INET6 if ":" in host else socket.AF_INET
            try:
                socket.create_server((host, output.port), family=family).close()
            except OSError as error:
                cause = os.strerror(error.errno or 0)
                raise UserError(
                    f"C37.118 cannot be served on port {output.port}: {cause}"
                ) from None


def operator_of(root: Path) -> NodeContext:
    """For a command that asks the nodes of the cluster in `root`."""
    config = load_config(root)
    is_running = any(holder(root, path.stem) for path in (root / "run").glob("supervisor*.lock"))
    if not is_running and is_copy_running(root, config):
        raise UserError(
            f"no node runs in {root}, and those of a copy of it would answer in their place"
        )
    return NodeContext(root, config, OPERATOR)


def is_copy_running(root: Path, config: ClusterConfig) -> bool:
    """For a folder of `up` that is stopped. A copy has the same addresses and keys."""
    if (root / BUNDLES).exists() or (root / MACHINE_FILE).exists():
        return False
    with ExitStack() as briefly:
        try:
            for node in config.with_role("coordinator"):
                _hold_name(node.host, node.port, briefly)
        except OSError as error:
            return error.errno == errno.EADDRINUSE
    return False


def _hold_name(host: str, port: int, held: ExitStack) -> None:
    held.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0swingwatch {host}:{port}")


def _reserve(node: Node, port: int, held: ExitStack) -> None:
    """Bound but not listening: the node can still bind it, and outgoing connections cannot."""
    try:
        family, kind, *_, address = socket.getaddrinfo(node.host, port, type=socket.SOCK_STREAM)[0]
        reserved = held.enter_context(socket.socket(family, kind))
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(address)
        # Another supervisor could do the same, so the port also gets a name that only one can hold.
        _hold_name(str(address[0]), port, held)
    except OSError as error:
        cause = {
            errno.EADDRINUSE: "the port is already in use",
            errno.EADDRNOTAVAIL: "this machine does not have that address",
        }.get(error.errno or 0, error.strerror)
        raise UserError(f"{node.name} cannot listen on {node.host}:{port}: {cause}") from None
