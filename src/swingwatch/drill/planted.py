"""Nodes that are broken on purpose, to show that the drill notices."""

from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, replace
from typing import Any
from unittest.mock import patch

from msgspec import structs

from swingwatch.archive.shipper import Shipper
from swingwatch.cluster.supervisor import Runner
from swingwatch.config import NodeContext, Role
from swingwatch.drill import ungated
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.estimator.solve import Solve
from swingwatch.gateway.alarms.judge import Judge
from swingwatch.gateway.overdue import Deadlines
from swingwatch.ledger.chain import Entry
from swingwatch.ledger.client import Ledger
from swingwatch.nodes import area, coordinator, gateway
from swingwatch.phasor.raw import RawRun
from swingwatch.protocol.roster import Roster
from swingwatch.record import Notice, Record

EVERY = 5  # records
Entries = AsyncIterator[Entry]


@dataclass(frozen=True)
class Plant:
    role: Role
    runner: Runner
    shown_by: str = "pause-store"  # a kind of fault under which it does harm
    faults: int = 1  # enough to last until it has
    scenario: str = "hostile"


async def _unfenced(context: NodeContext) -> None:
    with patch.object(Ledger, "fences", lambda self, append: []):
        await coordinator.run(context)


def _tampering(tamper: Callable[[Entries], Entries]) -> Runner:
    follow = Ledger.follow

    async def run(context: NodeContext) -> None:
        with patch.object(Ledger, "follow", lambda self, after: tamper(follow(self, after))):
            await gateway.run(context)

    return run


async def _never_saying_late(context: NodeContext) -> None:
    with patch.object(Deadlines, "is_late", lambda self, end, now_s: False):
        await gateway.run(context)


async def _alter(entries: Entries) -> Entries:
    async for entry in entries:
        altered = entry.body.replace(b'"hostile_budget":', b'"hostile_budget": ')
        yield entry if entry.sequence % EVERY else Entry(entry.sequence, altered)


async def _swap(entries: Entries) -> Entries:
    async for entry in entries:
        if entry.sequence % EVERY:
            yield entry
        else:
            later = await anext(entries)
            yield Entry(entry.sequence, later.body)
            yield Entry(later.sequence, entry.body)


def _publishing(spoil: Callable[[Verdict], Verdict]) -> Runner:
    conclude = Solve.conclude

    async def run(context: NodeContext) -> None:
        with patch.object(Solve, "conclude", lambda *a, **k: spoil(conclude(*a, **k))):
            await coordinator.run(context)

    return run


def _bias(verdict: Verdict) -> Verdict:
    modes = [structs.replace(mode, damping_pct=mode.damping_pct + 1.5) for mode in verdict.modes]
    return replace(verdict, modes=modes)


def _refuse(verdict: Verdict) -> Verdict:
    return replace(verdict, modes=[], reason="witnesses_disagree")


def _drop_notice(verdict: Verdict) -> Verdict:
    return replace(verdict, notices=verdict.notices[1:])


def _trusted(notices: list[Notice]) -> list[Notice]:
    """Each as if its loudest area were honest."""
    return [structs.replace(n, confirmed=True, confirmed_mhz=n.amplitude_mhz) for n in notices]


def _trust_notices(verdict: Verdict) -> Verdict:
    return replace(verdict, notices=_trusted(verdict.notices))


def _misreading(spoil: Callable[[Record], Record]) -> Runner:
    """A gateway that serves the records as they are, but raises its alarms from others."""
    see = Judge.see

    def see_spoiled(judge: Judge, record: Record, *given: Any, **named: Any) -> object:
        return see(judge, spoil(record), *given, **named)

    async def run(context: NodeContext) -> None:
        with patch.object(Judge, "see", see_spoiled):
            await gateway.run(context)

    return run


def _overlook_swings(record: Record) -> Record:
    return structs.replace(record, modes=[], withheld=[], notices=[])


def _trust_record(record: Record) -> Record:
    return structs.replace(record, notices=_trusted(record.notices))


def _on_alarms(role: Role, runner: Runner) -> Plant:
    return Plant(role, runner, faults=6, scenario="false-alarms")


async def _shipping_altered_frames(context: NodeContext) -> None:
    add = Shipper.add

    def add_altered(shipper: Shipper, run: RawRun) -> None:
        add(shipper, structs.replace(run, frames=run.frames[:-1] + bytes([run.frames[-1] ^ 1])))

    with patch.object(Shipper, "add", add_altered):
        await area.run(context)


async def _ignoring_hand_overs(context: NodeContext) -> None:
    with patch.object(Roster, "handed_over", lambda *_: None):
        await coordinator.run(context)


PLANTS = {
    "fencing-off": Plant("coordinator", _unfenced, "pause-leader-at-append"),
    "gate-off": Plant("ledger", ungated.run, "old-vote"),
    "altered-record": Plant("gateway", _tampering(_alter)),
    "swapped-order": Plant("gateway", _tampering(_swap)),
    "late-as-current": Plant("gateway", _never_saying_late, "stall-ledger", faults=3),
    "biased-estimate": Plant("coordinator", _publishing(_bias), faults=4),
    "altered-frame": Plant("area", _shipping_altered_frames),
    "always-refuses": Plant("coordinator", _publishing(_refuse), faults=6),
    "no-hand-over": Plant("coordinator", _ignoring_hand_overs, "no-coordinator"),
    "lost-notice": _on_alarms("coordinator", _publishing(_drop_notice)),
    "trusted-notice": _on_alarms("coordinator", _publishing(_trust_notices)),
    "lost-alarm": _on_alarms("gateway", _misreading(_overlook_swings)),
    "trusted-alarm": _on_alarms("gateway", _misreading(_trust_record)),
}
