"""Who may start when no quorum is alive. No sockets, no clock.

journal/start-gate.md proves that the rule keeps every committed entry if at most one disk is bad.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Literal

from msgspec import Struct, field
from msgspec.structs import replace

from swingwatch.ledger.wal import LogEnd, Membership, Voters

SIZES = (3, 4, 5)  # 4 is for two control centres with no witness
MOST_VOTER_SETS = 64  # in a report


class StartPlan(Struct, frozen=True):
    """Which keepers start etcd on the disk as it is. The others rejoin once those answer."""

    kind: Literal["found", "restart", "recover"]
    starters: dict[str, str]  # each one's stay, so that a plan is never used twice. Best log first


class Outlook(Struct, frozen=True):
    """What a voter's keeper sees."""

    member_id: int
    misses_leader: bool
    is_damaged: bool
    disk_wait_s: float = 0.0  # for a sync of the log, or 0 if that is not known


class Report(Struct, kw_only=True):
    """What a keeper tells the others."""

    phase: Literal["starting", "waiting", "joining", "running"] = "starting"
    stay: str = ""  # random, and new each time that it comes to the gate with etcd stopped
    log: LogEnd | None = None  # as of this stay; None if empty, damaged or half-way through a join
    membership: Membership | None = None  # by that log, as `small_quorums` cuts it
    set_aside: LogEnd | None = None  # of the copy that last voted, if it is half-way through a join
    left_at: LogEnd | None = None  # once it has begun to rejoin: it has voted for no later entry
    # The disk has a copy, but that cannot be read or etcd cannot start. If it gives a log even so,
    # the copy may be sound, as on a full volume.
    is_failing: bool = False
    has_history: bool = False  # the disk, its mark or the stores show that there has been a ledger
    generation: int = 0  # in which it last voted, by that mark
    is_empty: bool = False  # the disk itself does not
    is_restored: bool = False  # from a backup, by an operator who accepted the loss
    is_recovering: bool = False  # a recovery from it was cut short, and may have raised its term
    is_alone: bool = False  # it has started alone, and no other voter has joined it yet
    records: int = 0  # that the disk is known to hold. It may have one append more
    keeps_turn: bool = False  # its rejoin was interrupted a moment ago, and it tries again
    plan: StartPlan | None = None  # that it started under
    problem: str = ""
    settings_version: int = 0
    outlook: Outlook | None = None
    witness_of: list[str] = []  # the members that stopped in order, and left it their logs' digests
    may_resume: bool = False  # in answer to one of those
    entries: list[bytes] = []  # in answer to a keeper that asks for the end of its log
    packed: bytes = b""  # the same, while they are on their way
    first_centre: tuple[str, int] | None = None  # by its settings, and the version that chose it
    # Since this keeper started, it has had a leader, and the other centre has agreed that this one
    # is first. So the other cannot have been promoted, which needs this machine to be stopped.
    is_first: bool = field(default=False, name="has_voted")
    settings_checksum: int = 0

    @property
    def votes(self) -> bool:
        return self.outlook is not None and not self.outlook.misses_leader

    @property
    def is_damaged(self) -> bool:
        return self.outlook is not None and self.outlook.is_damaged


def decide(
    reports: Mapping[str, Report],
    size: int,
    *,
    recover_from: str | None = None,
    found: bool = False,
) -> StartPlan | str:
    """A plan, or why there is none.

    The reports held at one instant. Only members that an operator declared lost may be missing.
    """
    if busy := sorted(name for name, report in reports.items() if report.phase != "waiting"):
        return f"waiting for a quorum, or for {' and '.join(busy)} to stop"
    stays = {name: report.stay for name, report in sorted(reports.items())}
    everyone_is_here = len(reports) == size
    is_new = all(not each.has_history or (found and each.is_empty) for each in reports.values())
    if everyone_is_here and is_new:
        return StartPlan("found", stays)
    failing = [name for name in stays if reports[name].is_failing]
    # Terms do not say which of two generations has an entry, so only the latest is ranked.
    earlier = superseded(reports)
    latest = {name: reports[name] for name in stays if name not in earlier}
    logs = {name: r.log for name, r in latest.items() if r.log and name not in failing}
    quorum = size // 2 + 1
    starters = _most_advanced(logs, quorum)
    if size - len(latest) < quorum:  # or the earlier and lost disks may have gone on together
        starters = starters or _only_two_voters(logs, latest)
    if starters:
        if ahead := _ahead_of(logs[starters[0]], latest):
            return (
                f"etcd cannot start on {' and '.join(ahead)}, which may hold records that the "
                "others lack, and is tried again. Make room there, or mend what stops it"
            )
        if _first_must_start_alone([reports[name] for name in starters], list(latest.values())):
            return StartPlan("recover", {starters[0]: stays[starters[0]]})
        return StartPlan("restart", {name: stays[name] for name in starters})
    holders = [name for name in stays if reports[name].log or reports[name].set_aside]
    last_voter = _last_voter(latest, size)  # to which a lost member is the one bad disk
    recover_from = last_voter or _already_chosen(reports, earlier) or recover_from
    if (everyone_is_here or last_voter) and recover_from in holders:
        return StartPlan("recover", {recover_from: stays[recover_from]})
    later = [name for name in logs if not reports[name].is_restored]
    if later and any(reports[name].log for name in earlier):
        return (
            f"{' and '.join(earlier)} may hold records from before a recovery or restore, and "
            f"{' and '.join(later)} from after it. Name the disk to go on from in `swingwatch "
            "ledger recover`."
        )
    if failing:
        refused = sum(not reports[name].log for name in failing)
        return _advice_on(failing, others=list(logs) if refused >= quorum else [])
    too_few = f"fewer than {quorum} disks hold the ledger ({', '.join(holders) or 'none'})"
    if holders and set(holders) <= set(earlier):
        too_few = f"the disks of {' and '.join(holders)} are from before a recovery or restore"
    elif len(holders) >= quorum:
        too_few = f"{' and '.join(holders)} hold different ledgers, or have not finished a rejoin"
    if holders:
        return f"{too_few}: bring a disk back, or see `swingwatch ledger recover --help`"
    return (
        f"{too_few}, but there has been one: bring the disks back, restore a backup, or see "
        "`swingwatch ledger found --help`"
    )


def promotion(reports: Mapping[str, Report], *, accepts_loss: bool) -> StartPlan | str:
    """From the reports of one control centre. Each published record is on one of its disks."""
    if busy := sorted(name for name, report in reports.items() if report.phase != "waiting"):
        return f"waiting for {' and '.join(busy)} to stop"
    logs = [(log, n) for n, r in reports.items() if (log := r.log or r.set_aside)]
    if not (sound := [(log, name) for log, name in logs if not reports[name].is_failing]):
        return "none of its disks holds the ledger"
    best, name = max(sound)
    if name in superseded(reports) and not accepts_loss:
        return f"the disk of {name} is from before a promotion or recovery; add --accept-loss"
    for other, report in sorted(reports.items()):
        end = report.log or report.left_at
        if not (accepts_loss or (end and end.cluster == best.cluster and end <= best)):
            return f"{other} may have held records that {name} lacks; add --accept-loss"
    return StartPlan("recover", {name: reports[name].stay})


def superseded(reports: Mapping[str, Report]) -> list[str]:
    """The disks from before a `recover` or `restore` that another disk, or a mark, shows."""
    ends = {n: end for n, r in reports.items() if (end := r.log or r.left_at) and not r.is_restored}
    marked = (report.generation for report in reports.values())
    latest = max((*marked, *(end.generation for end in ends.values())), default=0)
    return sorted(name for name, end in ends.items() if end.generation < latest)


def _already_chosen(reports: Mapping[str, Report], earlier: Sequence[str]) -> str | None:
    """The disk that a restore, a recovery or a start alone has left as the only voter."""
    alone = {n: r.log for n, r in reports.items() if r.log and (r.is_alone or r.is_recovering)}
    restored = [name for name, r in reports.items() if r.log and r.is_restored]
    if any(each.is_failing for each in reports.values()) or len(alone.keys() - restored) > 1:
        return None
    if alone and (len(earlier) > 1 or alone.keys() & earlier):
        return None  # two earlier disks may have gone on together
    clusters = {log.cluster for log in alone.values()}
    for name, report in reports.items():
        # A copy is set aside only for a ledger that has it all.
        held = report.log if alone else report.log or report.set_aside
        was_given_up = held and name in earlier and held.cluster in clusters
        if held and not (name in alone or name in restored or was_given_up):
            return None
    return max(
        sorted({*alone, *restored}), key=lambda n: (reports[n].records, n in alone), default=None
    )


def small_quorums(membership: Membership, size: int) -> Membership:
    """Keeps the last voters, and those among whom a minority of the members could be a quorum."""
    *former, last = membership.voters
    small = [each for each in former if len(each.ids) // 2 < size // 2]
    if len(small) > MOST_VOTER_SETS:
        small = [Voters(frozenset())]
    return replace(membership, voters=[*small, last])


def _first_must_start_alone(starters: Sequence[Report], everyone: Sequence[Report]) -> bool:
    if any(each.is_recovering or each.is_alone for each in starters):
        return True  # its preparations may have been cut short
    known = [each.membership for each in starters if each.membership]
    return _laggards_are_a_quorum(starters, known) or (
        bool(known) and _lack_one_voter(known, everyone)
    )


def _lack_one_voter(starters: Sequence[Membership], everyone: Sequence[Report]) -> bool:
    """They are no quorum of the best log's voters, of whose disks at most one is missing."""
    voters = starters[0].voters[-1].ids
    missing = voters - {each.membership.own_id for each in everyone if each.membership}
    starting = voters & {each.own_id for each in starters}
    return bool(starting) and len(starting) <= len(voters) // 2 and len(missing) <= 1


def _laggards_are_a_quorum(starters: Sequence[Report], known: Sequence[Membership]) -> bool:
    """By any voters that those behind the first have, or pass through as they catch up."""
    behind = [r.membership for r in starters if r.membership and r.log != starters[0].log]
    if not behind:
        return False
    ids, committed = {each.own_id for each in behind}, min(each.committed for each in behind)
    return any(
        not voters.ids or len(voters.ids & ids) > len(voters.ids) // 2
        for each in known
        for voters in each.voters
        if voters.until is None or voters.until > committed
    )


def _ahead_of(best: LogEnd, reports: Mapping[str, Report]) -> list[str]:
    return sorted(
        n for n, r in reports.items() if r.log and r.log.cluster == best.cluster and r.log > best
    )


def _last_voter(reports: Mapping[str, Report], size: int) -> str | None:
    """The disk that has every entry, if only one is bad and the others had given up their votes."""
    left = [report.left_at for report in reports.values() if report.left_at and not report.log]
    if not left or len({end.cluster for end in left}) > 1:
        return None
    logs = [
        (r.log, not r.is_failing, name)
        for name, r in reports.items()
        if r.log and r.log.cluster == left[0].cluster
    ]
    if not logs or len(logs) + len(left) < size - 1:
        return None
    best, can_start, name = max(logs)
    return name if can_start and best >= max(left) else None


def _advice_on(failing: list[str], others: list[str]) -> str:
    """A recovery by 0.5.0 began no generation. etcd refuses the older disks beside it."""
    advice = "If a disk is beyond repair, move that member's folder away"
    if others:
        advice = (
            "If those disks were put back after `ledger recover`, they are sound: to return to "
            f"them, move away the folder of {' and '.join(others)}. Otherwise, move away a folder "
            "that is beyond repair"
        )
    return f"etcd cannot start on {' and '.join(failing)}, and is tried again. {advice}"


def _most_advanced(logs: Mapping[str, LogEnd], quorum: int) -> list[str]:
    """A set in which every quorum holds the most advanced log. Empty if there is none."""
    copies = Counter(log.cluster for log in logs.values())
    ours = [name for name, log in logs.items() if copies[log.cluster] >= quorum]
    ranked = sorted(ours, key=lambda name: logs[name], reverse=True)
    return ranked[:quorum] + [name for name in ranked[quorum:] if logs[name] == logs[ranked[0]]]


def _only_two_voters(logs: Mapping[str, LogEnd], reports: Mapping[str, Report]) -> list[str]:
    """As in a centre that was promoted. Each committed entry is on both their disks."""
    if len(logs) != 2 or not (pair := _most_advanced(logs, 2)):
        return []
    first, second = (reports[name].membership for name in pair)
    are_all = first and second and first.voters[-1].ids == {first.own_id, second.own_id}
    points = (report.left_at for report in reports.values() if report.left_at)
    return pair if are_all and all(point <= logs[pair[0]] for point in points) else []


def lenders_to(own: Report, reports: Mapping[str, Report]) -> list[str]:
    """The disks that are ahead of this voter's and cannot start, so that it needs their entries."""
    if not own.log or own.is_failing or own.left_at:
        return []
    ends = {name: r.log if r.is_failing else r.left_at for name, r in sorted(reports.items())}
    return [
        name
        for name, end in ends.items()
        if end
        and end > own.log
        and (end.cluster, end.generation) == (own.log.cluster, own.log.generation)
        and not (reports[name].is_alone or reports[name].is_recovering)
    ]


def plan_for(name: str, stay: str, reports: Mapping[str, Report]) -> StartPlan | None:
    """A plan that another keeper already acts on, if it counts on this stay."""
    plans = (report.plan for report in reports.values() if report.plan)
    return next((plan for plan in plans if plan.starters.get(name) == stay), None)


def is_stranded(plan: StartPlan | None, others: Mapping[str, Report], size: int) -> bool:
    """True if too few keepers run a voter or are about to. Only a new plan can give a quorum."""
    starters = plan.starters if plan else {}
    voters = sum(
        report.phase not in ("waiting", "joining") or starters.get(name) == report.stay
        for name, report in others.items()
    )
    return 1 + voters <= size // 2
