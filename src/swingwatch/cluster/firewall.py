"""Rules for nftables that let only the ledger's own clients reach its ports.

Root loads them, so they are in no bundle: a service's user can write to that.
"""

from collections.abc import Sequence
from pathlib import Path

from swingwatch.config import ClusterConfig, Node
from swingwatch.system.files import write_durably

FOLDER = "firewalls"


def rules_of(member: Node, config: ClusterConfig, operator_hosts: Sequence[str]) -> str:
    ports = f"tcp dport {{ {member.port}, {member.peer_port}, {member.keeper_port} }}"
    hosts = sorted({*config.ledger_hosts(), *operator_hosts})
    accepted = [f"{ports} {'ip6' if ':' in host else 'ip'} saddr {host} accept" for host in hosts]
    lines = [
        f"# For {member.machine}. Load it with `nft -f`, which replaces the earlier rules at once.",
        "table inet swingwatch",
        "delete table inet swingwatch",
        "table inet swingwatch {",
        "  chain ledger {",
        "    type filter hook input priority filter; policy accept;",
        *(f"    {rule}" for rule in accepted),
        f"    {ports} tcp flags & (syn | ack) == syn drop",
        "  }",
        "}",
    ]
    return "".join(f"{line}\n" for line in lines)


def write_firewalls(root: Path, config: ClusterConfig, operator_hosts: Sequence[str]) -> list[str]:
    """Returns the machines whose rules are new or have changed."""
    (folder := root / FOLDER).mkdir(exist_ok=True)
    members = {folder / f"{node.machine}.nft": node for node in config.with_role("ledger")}
    for path in set(folder.glob("*.nft")) - members.keys():
        path.unlink()
    changed = []
    for path, member in members.items():
        rules = rules_of(member, config, operator_hosts).encode()
        if not path.exists() or path.read_bytes() != rules:
            write_durably(path, rules)
            changed.append(member.machine)
    return changed
