"""Whether a placement survives the loss of any one machine, and what that loss would cost."""

from collections import Counter
from collections.abc import Iterator

from swingwatch.archive.placement import centres, failure_domains, has_witness
from swingwatch.archive.spans import ranges_of
from swingwatch.config import ClusterConfig, Node, Role
from swingwatch.errors import UserError
from swingwatch.estimator.area.ambient.groups import VOTES_A_LIAR
from swingwatch.ledger.gate import SIZES as LEDGER_SIZES

# A machine holds one node of a role at most, so counting nodes counts machines.
_FEWEST: dict[Role, tuple[int, str]] = {
    "coordinator": (2, "one must be left to lead"),
    "store": (3, "two must be left to acknowledge samples"),
    "gateway": (2, "one must be left to serve records"),
}


def check_placement(config: ClusterConfig) -> None:
    for role, (fewest, why) in _FEWEST.items():
        found = sum(node.name not in config.archive.retiring for node in config.with_role(role))
        if found < fewest:
            raise UserError(
                f"the role {role} needs {fewest} machines, not {found}: when one fails, {why}"
            )
    members = len(config.with_role("ledger"))
    promotable = [] if has_witness(config) else centres(config)
    if members not in LEDGER_SIZES or (members % 2 == 0 and not promotable):
        raise UserError(
            f"the role ledger needs 3 or 5 machines, not {members}: "
            "when one fails, the others must be a quorum. Two centres with no witness need 2 "
            "members and 2 stores each"
        )
    if promotable and config.first_centre not in promotable:
        raise UserError(
            "two centres with no witness need `first_centre`, which can be promoted unaided: "
            + " or ".join(promotable)
        )
    if config.first_centre and not promotable:
        raise UserError("`first_centre` is for two centres that have 2 ledger members each")
    check_hostile_budget(config)


def check_hostile_budget(config: ClusterConfig) -> None:
    areas, budget = len(config.area_ids()), config.hostile_budget
    if areas <= 3 * budget:
        raise UserError(
            f"a hostile budget of {budget} needs more than {3 * budget} areas, not {areas}"
        )


def shared_source_warning(config: ClusterConfig) -> str | None:
    if hosts := ", ".join(config.trusted_sources):
        return f"the defence against false data does not cover {hosts}, which you marked as trusted"
    return None


def _unpaired(config: ClusterConfig) -> list[Node]:
    paired = {node.number for node in config.with_role("standby")}
    return [node for node in config.with_role("area") if node.number not in paired]


def unpaired_warning(config: ClusterConfig) -> str | None:
    runs = ranges_of(node.number for node in _unpaired(config))
    ids = ", ".join(
        f"{first} to {stop - 1}" if stop > first + 1 else str(first) for first, stop in runs
    )
    cost = "lose their samples whenever their machine is down"
    return f"areas with no `standby` {cost}: {ids}" if ids else None


def ambient_warning(config: ClusterConfig) -> str | None:
    needed = 2 * VOTES_A_LIAR * config.hostile_budget + 1
    if len(config.area_ids()) >= needed:
        return None
    return (
        f"with a hostile budget of {config.hostile_budget}, the damping of a calm grid needs "
        f"{needed} areas, so these {len(config.area_ids())} will give only ranges"
    )


def voice_warning(config: ClusterConfig) -> str | None:
    """Either half can take a pair's vote, so standbys add to what one machine can lie for."""
    halves = Counter(node.machine for node in config.with_role("area", "standby"))
    over = [each for each in halves.most_common() if each[1] > config.hostile_budget > 0]
    if not over:
        return None
    (machine, count), *others = over
    also = f". The same holds for {', '.join(name for name, _ in others)}" * bool(others)
    return (
        f"{machine} can speak for {count} areas, and only {config.hostile_budget} may lie:"
        f" if it is taken over, the estimates can be false{also}"
    )


def leaving(before: ClusterConfig, after: ClusterConfig) -> list[Node]:
    """The nodes that are removed or moved. A machine with a new host may be another machine."""
    staying = {(node.name, node.machine, node.host) for node in after.nodes}
    return [node for node in before.nodes if (node.name, node.machine, node.host) not in staying]


def check_change(before: ClusterConfig, after: ClusterConfig) -> None:
    """Refuses a change that would cost more than the loss of one machine."""
    stores = [
        node.name
        for node in leaving(before, after)
        if node.role == "store" and node.name not in before.archive.retiring
    ]
    if len(stores) > 1:
        raise UserError(
            f"removing or moving {' and '.join(stores)} together could lose samples: "
            "change one at a time, or give them the role retiring-store first"
        )
    if len(after.with_role("ledger")) < len(before.with_role("ledger")):
        raise UserError("a ledger can grow from 3 members to 5, but cannot shrink")
    staying = set(map(_address, after.with_role("ledger")))
    members = [node.name for node in before.with_role("ledger") if _address(node) not in staying]
    if len(members) > 1:
        raise UserError(f"this moves {' and '.join(members)}: move one ledger member at a time")


def _address(node: Node) -> tuple[object, ...]:
    return node.name, node.machine, node.host, node.port


def cost_of_losing(config: ClusterConfig, machine: str) -> str:
    nodes = [node for node in config.nodes if node.machine == machine]
    roles = {node.role for node in nodes}
    has_five = len(config.with_role("ledger")) == max(LEDGER_SIZES)
    effects = {
        "coordinator": "another coordinator leads",
        "ledger": f"the ledger has {'one member' if has_five else 'no member'} to spare",
        "store": "the other stores take its samples",
        "gateway": "clients move to another gateway",
        "sensors": "its simulated areas get no samples",
    }
    costs = [effect for role, effect in effects.items() if role in roles]
    silent = sum(node.machine == machine for node in _unpaired(config))
    if paired := sum(node.is_area_or_standby for node in nodes) - silent:
        costs.insert(
            0, f"{paired} of {len(config.area_ids())} areas go on from their other machine"
        )
    if silent:
        costs.insert(0, _cost_of_silence(silent, len(config.area_ids()), config.hostile_budget))
    return "; ".join(costs) or "nothing"


def cost_of_losing_a_site(config: ClusterConfig) -> Iterator[str]:
    services = [node for node in config.nodes if node.role in (*_FEWEST, "ledger")]
    if len({node.site for node in services}) < 2:
        return
    for role in ("coordinator", "gateway"):
        if len(sites := {node.site for node in services if node.role == role}) == 1:
            yield f"Warning: every {role} is in one site, {min(sites)!r}, and is lost with it."
    for site in sorted({node.site for node in config.with_role("area")} - {""}):
        spared = {node.number for node in config.with_role("area", "standby") if node.site != site}
        if silent := len(set(config.area_ids()) - spared):
            cost = _cost_of_silence(silent, len(config.area_ids()), config.hostile_budget)
            yield f"If the site {site} is lost: {cost}."
    if config.first_centre:
        yield (
            "Every record and sample is in both centres. With no witness, if one is lost or cut "
            "off, NOTHING IS RECORDED until you run `swingwatch ledger promote`. Only "
            f"{config.first_centre} can be promoted unaided. A ledger member in a third site would "
            "need no operator."
        )
    elif both := centres(config):
        yield f"Every record and sample is in {' and '.join(both)}. Either can be lost."
    else:
        [(largest, votes)] = Counter(n.site for n in config.with_role("ledger")).most_common(1)
        costs = []
        if 2 * votes > len(config.with_role("ledger")):
            costs.append(f"the loss of {largest!r} STOPS ALL RECORDS, and can lose the newest")
        if not set(failure_domains(config).values()) <= {node.site for node in services}:
            costs.append("a site's loss can lose acknowledged samples")
        if costs:
            yield (
                f"Warning: {'; '.join(costs)}. To have everything in two centres, give each 2 "
                "stores and 2 ledger members. Then put a fifth member in a third site, or set "
                "`first_centre`: see docs/deployment.md."
            )


def _cost_of_silence(silent: int, areas: int, budget: int) -> str:
    """By the witness rule: 2 support > nearby + silent + f, which is areas + f at best."""

    def certifies(support: int) -> bool:
        return 2 * support > areas + budget

    lost = f"{silent} of {areas} areas silent"
    if not certifies(areas - silent):
        return f"{lost}: NO ESTIMATES until it is back"
    if not certifies(areas - silent - budget):
        return f"{lost}: NO ESTIMATES if {budget} others lie"
    if silent > max(1, budget / 2):
        return f"{lost}, over half the hostile budget: weak modes may be withheld"
    return lost
