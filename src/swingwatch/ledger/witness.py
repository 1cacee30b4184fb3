"""Lets a member that was stopped in order go on with its disk, although a keeper is absent.

It leaves a digest of its log in the memory of one other keeper, its witness. A disk that still has
that digest has forgotten nothing. journal/start-gate.md shows that it cannot have run in between.
"""

import asyncio
from collections.abc import Mapping

from swingwatch.config import NodeContext
from swingwatch.ledger.disk import Disk
from swingwatch.ledger.gate import Report
from swingwatch.ledger.reports import Order, ask_keeper


class Witness:
    """What one keeper remembers for the others."""

    def __init__(self) -> None:
        self.digests: dict[str, bytes] = {}

    def hear(self, peer: str, order: Order) -> bool:
        """True if the peer may resume. Each digest is used once, whether it matches or not."""
        if order.stopped_with:
            self.digests[peer] = order.stopped_with
        return bool(order.resumes_with) and self.digests.pop(peer, None) == order.resumes_with


async def leave_digest(context: NodeContext, disk: Disk, witness: str) -> None:
    """With one keeper only, since a second one would not know that it had been used."""
    order = Order(stopped_with=await asyncio.to_thread(disk.log_digest))
    await ask_keeper(context, context.config.named(witness), order)


def witness_of(name: str, reports: Mapping[str, Report]) -> str | None:
    return next((other for other, report in reports.items() if name in report.witness_of), None)


async def may_resume(context: NodeContext, disk: Disk, witness: str) -> bool:
    order = Order(resumes_with=await asyncio.to_thread(disk.log_digest))
    report = await ask_keeper(context, context.config.named(witness), order)
    return report is not None and report.may_resume
