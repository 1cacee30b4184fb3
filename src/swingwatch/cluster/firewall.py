"""Rules for nftables that let only the ledger's own clients reach its ports.

Root loads them, so they are in no bundle: a service's user can write to that. They hold addresses
and no names, because they are loaded at boot, before there is a network to ask DNS over.
"""

from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from swingwatch.config import ClusterConfig, Node
from swingwatch.net.addresses import is_loopback, look_up_all
from swingwatch.system.files import write_durably

FOLDER = "firewalls"
Addresses = Mapping[str, list[str]]  # by host


def admitted(config: ClusterConfig, operator_hosts: Sequence[str]) -> dict[str, list[str]]:
    """Each host's addresses, or none if this machine does not know them."""
    hosts = sorted({*config.ledger_hosts(), *operator_hosts})
    known = look_up_all(set(hosts))
    found = {host: known.get(host, []) for host in hosts}
    if all(is_loopback(each) for host in config.ledger_hosts() for each in found[host]):
        return found
    # A machine's own name often stands for its loopback address there, and only there.
    return {
        host: [each for each in own if is_loopback(host) or not is_loopback(each)]
        for host, own in found.items()
    }


def rules_of(member: Node, config: ClusterConfig, addresses: Addresses) -> str:
    """With a host left out, the rules would stop the cluster, so it then writes none."""
    chains = []
    if all(addresses.values()):
        chains = [
            *_chain("ledger", "filter hook input priority filter", _inward(member, addresses)),
            *_chain(
                "members",
                "nat hook postrouting priority srcnat",
                _outward(member, config, addresses),
            ),
        ]
    lines = [
        f"# For {member.machine}. Load it with `nft -f`, which replaces the earlier rules at once.",
        "table inet swingwatch",
        "delete table inet swingwatch",
        "table inet swingwatch {",
        *chains,
        "}",
    ]
    return "".join(f"{line}\n" for line in lines)


def _inward(member: Node, addresses: Addresses) -> Iterator[str]:
    """The refusal is prompt, so a client goes on to a name's other address. It ends open
    connections too, so a missing address shows now, and not at some later restart."""
    yield f"{_ports(member)} iif lo accept"
    for host, own in addresses.items():
        for address in own:
            yield f"{_ports(member)} {_family(address)} saddr {address} accept  # {host}"
    yield f"{_ports(member)} reject with tcp reset"


def _outward(member: Node, config: ClusterConfig, addresses: Addresses) -> Iterator[str]:
    """etcd cannot be told which of its machine's addresses to dial the other members from."""
    for other in config.with_role("ledger"):
        for address in addresses[other.host] if other.name != member.name else ():
            family = _family(address)
            if own := [each for each in addresses[member.host] if _family(each) == family]:
                yield (
                    f"{family} daddr {address} {_ports(other)} tcp flags & (syn | ack) == syn "
                    f"{family} saddr != {{ {', '.join(own)} }} snat {family} to {own[0]}"
                )


def _chain(name: str, kind: str, rules: Iterator[str]) -> list[str]:
    head = [f"  chain {name} {{", f"    type {kind}; policy accept;"]
    return [*head, *(f"    {rule}" for rule in rules), "  }"]


def _ports(member: Node) -> str:
    return f"tcp dport {{ {member.port}, {member.peer_port}, {member.keeper_port} }}"


def _family(address: str) -> str:
    return "ip6" if ":" in address else "ip"


def write_firewalls(root: Path, config: ClusterConfig, addresses: Addresses) -> list[str]:
    """Returns the machines whose rules are new or have changed. A failed look-up changes none."""
    (folder := root / FOLDER).mkdir(exist_ok=True)
    members = {folder / f"{node.machine}.nft": node for node in config.with_role("ledger")}
    for path in set(folder.glob("*.nft")) - members.keys():
        path.unlink()
    changed = []
    for path, member in members.items():
        rules = rules_of(member, config, addresses).encode()
        if not path.exists() or (all(addresses.values()) and path.read_bytes() != rules):
            write_durably(path, rules)
            changed.append(member.machine)
    return changed
