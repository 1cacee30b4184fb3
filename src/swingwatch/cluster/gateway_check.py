"""Whether each gateway serves current records, including those that the operator cannot ask."""

import asyncio
from contextlib import suppress

import aiohttp

from swingwatch.cluster.description import API_CERTIFICATE
from swingwatch.cluster.survey import ANSWER_S, url_of
from swingwatch.config import Node, NodeContext
from swingwatch.ledger.client import BrokenChain, Ledger, Unavailable
from swingwatch.ledger.presence import read_heartbeats
from swingwatch.net.addresses import is_loopback

HEARD_WITHIN_S = 4.5  # two heartbeats, or two windows
LOOK_EVERY_S = 0.2


async def gateway_problems(context: NodeContext, session: aiohttp.ClientSession) -> list[str]:
    certificate = context.config.gateway.tls_certificate

    def can_be_asked(node: Node) -> bool:
        """Not on another machine's loopback, nor with a certificate for an unknown name."""
        return certificate == API_CERTIFICATE if certificate else is_loopback(node.host)

    gateways = context.config.with_role("gateway")
    findings = await asyncio.gather(
        _by_heartbeats(context, [node.name for node in gateways if not can_be_asked(node)]),
        *(_by_asking(context, session, node) for node in gateways if can_be_asked(node)),
    )
    return [finding for found in findings for finding in found]


async def _by_asking(context: NodeContext, session: aiohttp.ClientSession, node: Node) -> list[str]:
    url = f"{url_of(context.config, node)}/healthz"
    try:
        async with asyncio.timeout(ANSWER_S), session.get(url) as response:
            return [] if response.ok else [f"{node.name} has no current record"]
    except aiohttp.ClientSSLError as error:
        return [f"{node.name} cannot be checked: {error.os_error}"]
    except (aiohttp.ClientError, OSError):
        return [f"{node.name} does not answer"]


async def _by_heartbeats(context: NodeContext, names: list[str]) -> list[str]:
    """Only what is written while this looks counts: a gateway may have died a moment ago."""
    problems = [f"{name} cannot be checked without the ledger" for name in names]
    if not names:
        return problems
    with suppress(Unavailable, BrokenChain, TimeoutError):
        async with Ledger(context) as ledger, asyncio.timeout(HEARD_WITHIN_S):
            before = await read_heartbeats(ledger.etcd)
            last_end = (await ledger.peek_head()).last_window_end
            while problems:
                beats, head = await read_heartbeats(ledger.etcd), await ledger.peek_head()
                problems = ["no window is being recorded"] * (head.last_window_end == last_end)
                for name in names:
                    if beats.get(name) in (None, before.get(name)):
                        problems.append(f"{name} is not heard")
                    elif beats[name].is_serving is False:
                        problems.append(f"{name} has no current record")
                await asyncio.sleep(LOOK_EVERY_S)
    return problems
