"""The state of etcd's members, and changes to who they are."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress

from msgspec import Struct, field

from swingwatch.config import Node, NodeContext
from swingwatch.ledger import keys, release
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.etcd import Etcd, Header, Json
from swingwatch.ledger.process import peer_url
from swingwatch.ledger.wal import protobuf

PROBE_TIMEOUT_S = 2.0  # a read can wait for four syncs
HAND_OVER_S = 0.5
TIMEOUT_NOW = 14  # the type of Raft's message that makes a follower stand at once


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


class Member(Struct):
    id: int = field(name="ID")
    name: str = ""  # empty until its first start
    peer_urls: list[str] = field(name="peerURLs", default_factory=list)
    is_learner: bool = field(name="isLearner", default=False)

    def is_of(self, node: Node) -> bool:
        return self.name == node.name or peer_url(node) in self.peer_urls


class _Members(Struct):
    members: list[Member] = []
    member: Member | None = None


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


async def stand(etcd: Etcd, node: Node, own: Header, term: int) -> None:
    """Has `node` call an election, if it answers and its own term is not above `term`.

    A candidate would ignore the message, but a higher term first makes it a follower again.
    """
    message = protobuf(TIMEOUT_NOW, own.member_id, own.member_id, term)
    headers = {"X-Etcd-Cluster-ID": f"{own.cluster_id:x}", "X-Server-Version": release.VERSION}
    with suppress(Unavailable):
        await etcd.tell_raft(node, message, headers)


async def transfer_lead(etcd: Etcd, leader: Node, member_id: int) -> None:
    request = {"targetID": str(member_id)}
    await etcd.ask(leader, "maintenance/transfer-leadership", request, Json, HAND_OVER_S)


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
    return (await etcd.ask(sponsor, "cluster/member/list", {}, _Members)).members


async def remove_identities(etcd: Etcd, sponsor: Node, node: Node, alive: Iterable[Node]) -> None:
    """Removes whoever had this node's name or address, and learners whose keepers are not alive.

    etcd takes one learner at a time, so one that died would keep every other member out.
    """
    expected = {peer_url(member) for member in alive}
    for member in await list_members(etcd, sponsor):
        is_orphan = member.is_learner and expected.isdisjoint(member.peer_urls)
        if member.is_of(node) or is_orphan:
            await etcd.ask(sponsor, "cluster/member/remove", {"ID": str(member.id)}, _Members)


async def add_learner(etcd: Etcd, sponsor: Node, node: Node) -> tuple[int, dict[str, str]]:
    """The new member's id, and every member's peer address."""
    request = {"peerURLs": [peer_url(node)], "isLearner": True}
    added = await etcd.ask(sponsor, "cluster/member/add", request, _Members)
    assert added.member is not None
    own_id = added.member.id
    return own_id, {
        node.name if member.id == own_id else member.name or f"{member.id:x}": member.peer_urls[0]
        for member in added.members
    }


async def promote(etcd: Etcd, sponsor: Node, node: Node, member_id: int) -> None:
    """Returns once `node` has the whole log, and a quorum of disks show that it votes."""
    if not any(m.id == member_id and not m.is_learner for m in await list_members(etcd, sponsor)):
        await etcd.ask(sponsor, "cluster/member/promote", {"ID": str(member_id)}, _Members)
    # etcd saves the fact that an entry is committed only along with a later one.
    await etcd.ask(node, "kv/deleterange", {"key": keys.NOTHING}, Json)
