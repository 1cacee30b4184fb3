"""The state of etcd's members, and changes to who they are."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from urllib.parse import urlsplit

from msgspec import Struct, field

from swingwatch.config import Node, NodeContext
from swingwatch.ledger import keys
from swingwatch.ledger.centres import Header
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.etcd import Etcd, Json, Member, Members, delete, holds
from swingwatch.ledger.process import peer_url

PROBE_TIMEOUT_S = 2.0  # a read can wait for four syncs
HAND_OVER_S = 0.5
ALARM = "maintenance/alarm"


class Status(Struct, rename="camel"):
    header: Header
    version: str = ""
    leader: int = 0
    raft_term: int = 0  # of the last entry that it applied
    raft_index: int = 0  # committed
    db_size: int = 0
    db_size_in_use: int = 0
    is_learner: bool = False
    errors: list[str] = []

    @property
    def is_leader(self) -> bool:
        return self.leader == self.header.member_id

    @property
    def is_full(self) -> bool:
        return any("NOSPACE" in error for error in self.errors)


class _Alarm(Struct):
    member: int = field(name="memberID", default=0)
    alarm: str = ""


class _Alarms(Struct):
    alarms: list[_Alarm] = []


async def status_of(etcd: Etcd, node: Node) -> Status | None:
    try:
        return await etcd.ask(node, "maintenance/status", {}, Status, PROBE_TIMEOUT_S)
    except Unavailable:
        return None


async def has_quorum(etcd: Etcd, node: Node, timeout_s: float = PROBE_TIMEOUT_S) -> bool:
    """Whether it answers a linearizable read, and so has applied all that was committed."""
    try:
        await etcd.ask(node, "kv/range", {"key": keys.NOTHING}, Json, timeout_s)
    except Unavailable:
        return False
    return True


async def can_sponsor(etcd: Etcd, node: Node, joiner: Node) -> bool:
    """Whether it leads a quorum, or follows the very member that the joiner is to replace."""
    if not (await has_quorum(etcd, node) and (status := await status_of(etcd, node))):
        return False
    if status.is_leader:
        return True
    with suppress(Unavailable):
        return any(
            m.id == status.leader and m.is_of(joiner) for m in await list_members(etcd, node)
        )
    return False


async def transfer_lead(etcd: Etcd, leader: Node, member_id: int) -> None:
    request = {"targetID": str(member_id)}
    await etcd.ask(leader, "maintenance/transfer-leadership", request, Json, HAND_OVER_S)


async def refuse_writes(etcd: Etcd, node: Node, own: Status) -> None:
    """As etcd does at its quota."""
    request = {"action": "ACTIVATE", "memberID": str(own.header.member_id), "alarm": "NOSPACE"}
    await etcd.ask(node, ALARM, request, Json)


async def allow_writes(etcd: Etcd, node: Node) -> None:
    """Clears etcd's alarms for its quota."""
    for alarm in (await etcd.ask(node, ALARM, {"action": "GET"}, _Alarms)).alarms:
        if alarm.alarm == "NOSPACE":
            request = {"action": "DEACTIVATE", "memberID": str(alarm.member), "alarm": "NOSPACE"}
            await etcd.ask(node, ALARM, request, Json)


async def allow_reads(etcd: Etcd, node: Node) -> None:
    """After a start alone, once a second disk has every record."""
    await etcd.ask(node, "kv/deleterange", {"key": keys.ALONE}, Json)


async def leading_member(context: NodeContext) -> str | None:
    async with Etcd(context) as etcd:
        statuses = await asyncio.gather(*(status_of(etcd, node) for node in etcd.members))
    claims = [
        (status.raft_term, node.name)
        for node, status in zip(etcd.members, statuses, strict=True)
        if status and status.is_leader
    ]
    return max(claims)[1] if claims else None


async def list_members(etcd: Etcd, sponsor: Node) -> list[Member]:
    return (await etcd.ask(sponsor, "cluster/member/list", {}, Members)).members


async def announce(etcd: Etcd, node: Node, own: Status) -> bool:
    """True if etcd has the node's peer address. A disk that was moved still has its old one."""
    for member in await list_members(etcd, node):
        if member.id == own.header.member_id and member.peer_urls != [peer_url(node)]:
            request = {"ID": str(member.id), "peerURLs": [peer_url(node)]}
            await etcd.ask(node, "cluster/member/update", request, Members)
            return False
    return True


async def live_namesake(etcd: Etcd, sponsor: Node, node: Node) -> str | None:
    """The peer address of a member that has this node's name, and listens somewhere else."""
    for member in await list_members(etcd, sponsor):
        if member.name == node.name and peer_url(node) not in member.peer_urls:
            address = urlsplit(member.peer_urls[0])
            with suppress(OSError):
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    (await asyncio.open_connection(address.hostname, address.port))[1].close()
                return address.netloc
    return None


async def remove_identities(etcd: Etcd, sponsor: Node, node: Node, alive: Iterable[Node]) -> None:
    """Removes whoever had this node's name or address, and learners whose keepers are not alive.

    etcd takes one learner at a time, so one that died would keep every other member out.
    """
    expected = {peer_url(member) for member in alive}
    for member in await list_members(etcd, sponsor):
        is_orphan = member.is_learner and expected.isdisjoint(member.peer_urls)
        if member.is_of(node) or is_orphan:
            await etcd.ask(sponsor, "cluster/member/remove", {"ID": str(member.id)}, Members)


async def add_learner(etcd: Etcd, sponsor: Node, node: Node) -> tuple[int, dict[str, str]]:
    """The new member's id, and every member's peer address."""
    request = {"peerURLs": [peer_url(node)], "isLearner": True}
    add = partial(etcd.ask, sponsor, "cluster/member/add", request, Members)
    try:
        added = await add()
    except Unavailable as error:
        # etcd makes the id from the address and the second, and refuses one that was removed.
        if "member not found" not in str(error):
            raise
        await asyncio.sleep(1)
        added = await add()
    assert added.member is not None
    own_id = added.member.id
    return own_id, {
        node.name if member.id == own_id else member.name or f"{member.id:x}": member.peer_urls[0]
        for member in added.members
    }


async def promote(etcd: Etcd, sponsor: Node, node: Node, member_id: int) -> None:
    """Returns once `node` has the whole log, and a quorum of disks show that it votes."""
    if not any(m.id == member_id and not m.is_learner for m in await list_members(etcd, sponsor)):
        await etcd.ask(sponsor, "cluster/member/promote", {"ID": str(member_id)}, Members)
    # etcd saves the fact that an entry is committed only along with a later one. From this one on,
    # the other centre no longer publishes without this one.
    steps = [delete(keys.ALONE), delete(keys.PROMOTED)]
    body = {"compare": [holds(keys.PROMOTED, node.site.encode())], "success": steps[:1]}
    await etcd.ask(node, "kv/txn", body | {"failure": steps}, Json)
