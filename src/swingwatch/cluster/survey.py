"""Which nodes run, which of them lead, and what the areas say is wrong."""

import asyncio
import re
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Sequence
from contextlib import suppress

import msgspec
import psutil
from msgspec import Struct

from swingwatch.archive.messages import GetStatus, StoreStatus, encode, reply_decoder
from swingwatch.arrays import STEP_S
from swingwatch.cluster.presence import holder
from swingwatch.config import ClusterConfig, Node, NodeContext, Role
from swingwatch.gateway.health import MISSED_AFTER_S
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.members import leading_member
from swingwatch.ledger.presence import read_heartbeats
from swingwatch.ledger.reports import ask_keeper
from swingwatch.net.addresses import https_url, is_loopback
from swingwatch.net.links import Limits, conversation
from swingwatch.phasor.names import printable
from swingwatch.protocol.status import MOST_STATUS_BYTES, AreaStatus, CoordinatorStatus

ANSWER_S = 1.0
AREAS_ANSWER_S = 2 * STEP_S + ANSWER_S  # the leader lists the areas once a window
TROUBLE_POLL_S = 5.0
# Stands for a version of the settings that has our number, but another checksum.
OTHER_SETTINGS = -1
MOST_TROUBLES = 10
_OF_STREAM = re.compile(r"(\S+:\d+/\d+): (.*)")
_FIGURES = re.compile(r"[\d.]+ s\b")  # a problem is the same one when its seconds change
_STATUS_LIMITS = Limits(MOST_STATUS_BYTES, bytes_per_s=2 * MOST_STATUS_BYTES, unsent_bytes=1024)


class NodeStatus(Struct):
    name: str
    role: Role
    pid: int | None  # None while it is down, or runs on another machine
    machine: str
    leader: bool | None  # None in a machine's bundle, which has no operator's key to ask with
    data_dir: str
    url: str | None
    settings_version: int | None  # None if it does not say. See also OTHER_SETTINGS


async def survey(context: NodeContext) -> list[NodeStatus]:
    leaders, versions = None, dict[str, int]()
    if context.credentials().key.exists():
        asked = asyncio.gather(leading_coordinator(context), leading_member(context))
        leaders, versions = await asyncio.gather(asked, settings_versions(context))
    root, config = context.root.resolve(), context.config
    return [
        NodeStatus(
            name=node.name,
            role=node.role,
            pid=process_of(context, node),
            machine=node.machine,
            leader=None if leaders is None else node.name in leaders,
            data_dir=str(NodeContext(root, config, node.name).data_dir),
            url=url_of(config, node),
            settings_version=versions.get(node.name),
        )
        for node in config.nodes
    ]


async def settings_versions(context: NodeContext) -> dict[str, int]:
    """Of the nodes that say within ANSWER_S. A splitter's is that of its machine's areas."""
    found, ours = dict[str, int](), context.config.short_checksum()

    def note(name: str, version: int, checksum: int) -> None:
        is_other = version == context.config.version and ours and checksum not in (0, ours)
        found[name] = OTHER_SETTINGS if is_other else version

    async def ask_coordinator(node: Node) -> None:
        if status := await _ask(context, node):
            for name, version in status.settings_versions.items():
                note(name, version, status.settings_checksums.get(name, 0))

    async def ask_member(node: Node) -> None:
        if report := await ask_keeper(context, node):
            note(node.name, report.settings_version, report.settings_checksum)

    async def ask_store(node: Node) -> None:
        async with conversation(context, node, _STATUS_LIMITS) as (link, inbox):
            link.send(encode(GetStatus(id=1)))
            while not isinstance(reply := reply_decoder.decode(await inbox.get()), StoreStatus):
                pass
            note(node.name, reply.settings_version, reply.settings_checksum)

    async def ask_gateways() -> None:
        async with Etcd(context) as etcd:
            for name, beat in (await read_heartbeats(etcd)).items():
                if time.time() - beat.at < MISSED_AFTER_S:
                    note(name, beat.settings_version, beat.settings_checksum)

    ways = {"coordinator": ask_coordinator, "ledger": ask_member, "store": ask_store}
    asks = [ask_gateways(), *(ways[n.role](n) for n in context.config.nodes if n.role in ways)]

    async def briefly(ask: Awaitable[None]) -> None:
        with suppress(OSError, Unavailable):
            await asyncio.wait_for(ask, ANSWER_S)

    await asyncio.gather(*map(briefly, asks))
    by_bundle = {n.bundle: found[n.name] for n in context.config.nodes if n.name in found}
    splitters = (n for n in context.config.with_role("splitter") if n.bundle in by_bundle)
    return found | {node.name: by_bundle[node.bundle] for node in splitters}


def gateway_urls(config: ClusterConfig) -> list[str]:
    return [str(url_of(config, node)) for node in config.with_role("gateway")]


def url_of(config: ClusterConfig, node: Node) -> str | None:
    if node.role == "gateway" and config.gateway.tls_certificate is None:
        return f"http://{node.host if is_loopback(node.host) else '127.0.0.1'}:{node.port}"
    return https_url(node.host, node.port) if node.role in ("gateway", "ledger") else None


def process_of(context: NodeContext, node: Node) -> int | None:
    """A ledger member's process is etcd, which its keeper starts."""
    pid = holder(context.root, node.name)
    return etcd_of(context, node, pid) if pid and node.role == "ledger" else pid


def etcd_of(context: NodeContext, node: Node, keeper_pid: int) -> int | None:
    with suppress(OSError, ValueError, psutil.Error):
        etcd = psutil.Process(int(context.data_dir.with_name(f"{node.name}.pid").read_text()))
        if etcd.ppid() == keeper_pid:
            return etcd.pid
    return None


async def leading_coordinator(context: NodeContext) -> str | None:
    """A deposed leader may not know it yet, so the highest epoch wins."""
    claims = [(s.epoch, s.name) for s in await coordinator_statuses(context) if s.leading]
    return max(claims)[1] if claims else None


async def coordinator_statuses(context: NodeContext) -> list[CoordinatorStatus]:
    """From those that answer within ANSWER_S."""
    nodes = context.config.with_role("coordinator")
    statuses = await asyncio.gather(*(_ask(context, node) for node in nodes))
    return [status for status in statuses if status]


async def area_statuses(context: NodeContext) -> list[AreaStatus]:
    """The leader's, if it answers, or else another coordinator's. Empty if none does."""
    if not (statuses := await coordinator_statuses(context)):
        return []
    best = max(statuses, key=lambda each: (each.leading, each.epoch, each.areas_connected))
    status = await _ask(context, context.config.named(best.name), with_areas=True)
    return (status and status.areas) or []


def troubles(areas: Sequence[AreaStatus]) -> list[str]:
    """A line for each problem, with the areas that share it. The commonest comes first."""
    places: dict[str, list[tuple[str, str]]] = defaultdict(list)
    for status in areas:
        for problem in map(printable, status.problems):
            stream, text = match.groups() if (match := _OF_STREAM.match(problem)) else ("", problem)
            places[text].append((str(status.area), stream))
    lines = []
    for text, own in sorted(places.items(), key=lambda item: -len(item[1])):
        numbers, streams = zip(*own, strict=True)
        where = ", ".join(filter(None, [_some("area", numbers), _some("stream", streams)]))
        lines.append(f"{where}: {text}")
    if len(lines) > MOST_TROUBLES:
        lines[MOST_TROUBLES:] = [f"and {len(lines) - MOST_TROUBLES} more problems: see /v1/areas"]
    return lines


async def changes_in_trouble(context: NodeContext) -> AsyncIterator[str]:
    """Each problem once, when two polls running have shown it; and when the last has cleared."""
    told: set[str] = set()
    before: dict[str, str] = {}
    while True:
        await asyncio.sleep(TROUBLE_POLL_S)
        if not (areas := await area_statuses(context)):
            continue
        now = {_FIGURES.sub("", line): line for line in troubles(areas)}
        for key in [key for key in now if key in before and key not in told]:
            yield now[key]
        if told and not now:
            yield "the areas report no problem any more"
        told, before = now.keys() & before.keys(), now


def _some(noun: str, names: Sequence[str]) -> str:
    if len(names := list(filter(None, dict.fromkeys(names)))) > 3:
        return f"{len(names)} {noun}s ({', '.join(names[:2])}, ...)"
    return f"{noun}{'s' * (len(names) > 1)} {', '.join(names)}" if names else ""


async def _ask(
    context: NodeContext, node: Node, with_areas: bool = False
) -> CoordinatorStatus | None:
    with suppress(OSError):
        async with (
            asyncio.timeout(AREAS_ANSWER_S if with_areas else ANSWER_S),
            conversation(context, node, _STATUS_LIMITS) as (_, inbox),
        ):
            while True:
                status = msgspec.msgpack.decode(await inbox.get(), type=CoordinatorStatus)
                if status.areas is not None or not with_areas:
                    return status
    return None
