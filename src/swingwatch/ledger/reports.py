"""How keepers and operators ask a keeper for its report."""

import asyncio
import math
from collections.abc import Callable, Sequence

import msgspec
from msgspec import Struct

from swingwatch.config import Node, NodeContext
from swingwatch.ledger.gate import Report
from swingwatch.net.links import Limits, Link, Receiver, conversation, serve

LIMITS = Limits(message_bytes=8192, bytes_per_s=65536, unsent_bytes=65536)
ASK_TIMEOUT_S = 2.0  # a question takes three round trips


class Order(Struct, kw_only=True):
    """Empty for a plain question. Only an operator's order has any effect."""

    stay: str = ""  # of the keeper that it is for: an order never outlives that wait
    lost: str = ""  # do not wait for this member
    recover: bool = False  # start a cluster from this disk alone


async def serve_reports(
    context: NodeContext, report: Callable[[], Report], obey: Callable[[Order], None]
) -> asyncio.Server:
    def answer(link: Link, payload: bytes) -> None:
        try:
            order = msgspec.msgpack.decode(payload, type=Order)
        except msgspec.DecodeError as error:
            link.expel(f"a malformed message: {error}")
            return
        if link.role == "operator" and order.stay:
            obey(order)
        link.send(msgspec.msgpack.encode(report()))

    roles = {"ledger": LIMITS, "operator": LIMITS}
    return await serve(context, context.node.keeper_port, Receiver(answer), roles)


async def ask_keeper(
    context: NodeContext,
    node: Node,
    order: Order | None = None,
    round_trips_s: dict[str, float] | None = None,
) -> Report | None:
    """Notes in `round_trips_s` what TCP measured, which is the network's share alone."""
    try:
        async with (
            asyncio.timeout(ASK_TIMEOUT_S),
            conversation(context, node, LIMITS, node.keeper_port) as (link, inbox),
        ):
            link.send(msgspec.msgpack.encode(order or Order()))
            report = msgspec.msgpack.decode(await inbox.get(), type=Report)
            if round_trips_s is not None and math.isfinite(trip_s := link.round_trip_s()):
                round_trips_s[node.name] = trip_s
            return report
    except (OSError, msgspec.DecodeError):
        return None


async def ask_keepers(
    context: NodeContext, nodes: Sequence[Node], round_trips_s: dict[str, float] | None = None
) -> dict[str, Report]:
    """Leaves out those that do not answer."""
    reports = await asyncio.gather(
        *(ask_keeper(context, node, None, round_trips_s) for node in nodes)
    )
    return {node.name: report for node, report in zip(nodes, reports, strict=True) if report}
