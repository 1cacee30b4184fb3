"""How keepers and operators ask a keeper for its report."""

import asyncio
from collections.abc import Callable, Sequence

import msgspec
import zstandard
from msgspec import Struct
from msgspec.structs import replace

from swingwatch.config import Node, NodeContext
from swingwatch.ledger.gate import Report
from swingwatch.ledger.wal import MOST_LENT_BYTES, LogEnd
from swingwatch.net.links import Limits, Link, Receiver, conversation, serve
from swingwatch.net.porter import Porter

LIMITS = Limits(message_bytes=8192, bytes_per_s=65536, unsent_bytes=65536)
ASK_TIMEOUT_S = 2.0  # a question takes three round trips
LENDING_BYTES = 2 * MOST_LENT_BYTES
BORROWER = Limits(message_bytes=LENDING_BYTES, bytes_per_s=LENDING_BYTES, unsent_bytes=65536)
LENDER = Limits(message_bytes=8192, bytes_per_s=65536, unsent_bytes=LENDING_BYTES)
LENDING_S = 30.0
LENDING_STRIPES = 16


class Order(Struct, kw_only=True):
    """Empty for a plain question. Only an operator's order has any effect on the gate."""

    stay: str = ""  # of the keeper that it is for: an order never outlives that wait
    lost: str = ""  # do not wait for these members, whose names are separated by spaces
    recover: bool = False  # start a cluster from this disk alone
    found: bool = False  # start an empty ledger, although there has been one
    stop: bool = False  # come to the gate
    promote: bool = False  # start a cluster from this centre's best disk. `recover` accepts a loss
    is_unfenced: bool = False  # the operator has not given their word for that promotion
    scrub: bool = False  # look for damage now. Another keeper may ask for this too
    stopped_with: bytes = b""  # from a keeper to its witness: the digest of its log
    resumes_with: bytes = b""  # likewise
    # From a keeper: its log's end, and its member's id, which is 0 if it has given that up.
    entries_after: tuple[LogEnd, int] | None = None
    takes_packed: bool = False  # those entries, which then take a tenth. 0.8.0 does not


async def serve_reports(
    context: NodeContext,
    report: Callable[[], Report],
    obey: Callable[[Order], None],
    scrub: Callable[[], None],
    witness: Callable[[str, Order], bool],
    lend: Callable[[LogEnd, int], list[bytes]],
) -> Porter:
    def answer(link: Link, payload: bytes) -> None:
        try:
            order = msgspec.msgpack.decode(payload, type=Order)
        except msgspec.DecodeError as error:
            link.expel(f"a malformed message: {error}")
            return
        if link.role == "operator" and order.stay:
            obey(order)
        if order.scrub:
            scrub()
        may_resume = link.role == "ledger" and witness(link.peer, order)
        wanted = order.entries_after if link.role == "ledger" else None
        entries = lend(*wanted) if wanted else []
        reply = replace(report(), may_resume=may_resume, entries=entries)
        if entries and order.takes_packed:
            reply.entries, reply.packed = [], zstandard.compress(msgspec.msgpack.encode(entries), 1)
        link.send(msgspec.msgpack.encode(reply))

    roles = {"ledger": LENDER, "operator": LIMITS}
    port = context.node.keeper_port
    return await serve(context, port, Receiver(answer), roles, takes_stripes=True)


async def ask_keeper(context: NodeContext, node: Node, order: Order | None = None) -> Report | None:
    is_large = order is not None and order.entries_after is not None
    limits = BORROWER if is_large else LIMITS
    try:
        async with (
            asyncio.timeout(LENDING_S if is_large else ASK_TIMEOUT_S),
            conversation(context, node, limits, node.keeper_port, is_large) as (link, inbox),
        ):
            if link.stripes:
                link.stripes.widen(LENDING_STRIPES)
            link.send(msgspec.msgpack.encode(replace(order or Order(), takes_packed=True)))
            report = msgspec.msgpack.decode(await inbox.get(), type=Report)
        if packed := report.packed:
            entries = msgspec.msgpack.decode(zstandard.decompress(packed), type=list[bytes])
            return replace(report, entries=entries, packed=b"")
    except (OSError, msgspec.DecodeError, zstandard.ZstdError):
        return None
    return report


async def ask_keepers(context: NodeContext, nodes: Sequence[Node]) -> dict[str, Report]:
    """Leaves out those that do not answer."""
    reports = await asyncio.gather(*(ask_keeper(context, node) for node in nodes))
    return {node.name: report for node, report in zip(nodes, reports, strict=True) if report}


async def first_keeper(
    context: NodeContext, nodes: Sequence[Node], is_wanted: Callable[[Report], bool]
) -> tuple[str, Report] | None:
    """It does not wait for those that are down or far away."""
    asks = [asyncio.create_task(ask_keepers(context, [node])) for node in nodes]
    try:
        for answer in asyncio.as_completed(asks):
            for name, report in (await answer).items():
                if is_wanted(report):
                    return name, report
        return None
    finally:
        for ask in asks:
            ask.cancel()
