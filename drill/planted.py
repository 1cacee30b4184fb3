"""Nodes that are broken on purpose, to show that the drill notices."""

from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from msgspec import structs

from swingwatch.alarms.judge import Judge
from swingwatch.archive.shipper import Shipper
from swingwatch.cluster.supervisor import role_runner
from swingwatch.config import NodeContext, Role
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.estimator.solve import Solve
from swingwatch.gateway.overdue import Deadlines
from swingwatch.ledger.chain import Entry
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.gate import Report
from swingwatch.ledger.keeper import Keeper
from swingwatch.ledger.wal import log_files
from swingwatch.phasor.raw import RawRun
from swingwatch.protocol.heard import Heard
from swingwatch.record import Notice, Record

EVERY = 5  # records
Entries = AsyncIterator[Entry]
Method = Callable[..., Any]


@dataclass(frozen=True)
class Plant:
    """In the nodes of one role, `spoil` turns one method into a broken one."""

    role: Role
    owner: type
    method: str
    spoil: Callable[[Method], Method]
    shown_by: str = "pause-store"  # a kind of fault under which it does harm
    faults: int = 1  # enough to last until it has
    scenario: str = "hostile"

    async def runner(self, context: NodeContext) -> None:
        setattr(self.owner, self.method, self.spoil(getattr(self.owner, self.method)))
        await role_runner(self.role)(context)


def _result(change: Method) -> Callable[[Method], Method]:
    return lambda sound: lambda *given, **named: change(sound(*given, **named))


def _argument(change: Method) -> Callable[[Method], Method]:
    return lambda sound: (
        lambda own, first, *rest, **named: sound(own, change(first), *rest, **named)
    )


def ungated(admit: Method) -> Method:
    """With no start gate, a keeper trusts an old disk and so loses records."""

    async def admit_any_disk(keeper: Keeper) -> None:
        if log_files(keeper.disk.etcd):
            keeper.report = Report(phase="running")
            keeper.start_in_place()
        else:
            await admit(keeper)

    return admit_any_disk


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


def _bias(verdict: Verdict) -> Verdict:
    modes = [structs.replace(mode, damping_pct=mode.damping_pct + 1.5) for mode in verdict.modes]
    return replace(verdict, modes=modes)


def _refuse(verdict: Verdict) -> Verdict:
    return replace(verdict, modes=[], reason="witnesses_disagree")


def _only_on_time(add: Callable[..., None]) -> Callable[..., None]:
    def planted(heard: Heard, area: int, end: int, first: bool, said: bytes, now_s: float) -> None:
        if now_s < end + 1:
            add(heard, area, end, first, said, now_s)

    return planted


def _drop_notice(verdict: Verdict) -> Verdict:
    return replace(verdict, notices=verdict.notices[1:])


def _trusted(notices: list[Notice]) -> list[Notice]:
    """Each as if its loudest area were honest."""
    return [structs.replace(n, confirmed=True, confirmed_mhz=n.amplitude_mhz) for n in notices]


def _trust_notices(verdict: Verdict) -> Verdict:
    return replace(verdict, notices=_trusted(verdict.notices))


def _overlook_swings(record: Record) -> Record:
    return structs.replace(record, modes=[], withheld=[], notices=[])


def _trust_record(record: Record) -> Record:
    return structs.replace(record, notices=_trusted(record.notices))


def flip_a_bit(run: RawRun) -> RawRun:
    return structs.replace(run, frames=run.frames[:-1] + bytes([run.frames[-1] ^ 1]))


_verdicts = partial(Plant, "coordinator", Solve, "conclude")
_notices = partial(_verdicts, faults=6, scenario="false-alarms")
# These gateways serve the records as they are, but raise their alarms from others.
_alarms = partial(Plant, "gateway", Judge, "see", faults=6, scenario="false-alarms")

PLANTS = {
    "fencing-off": Plant(
        "coordinator", Ledger, "fences", _result(lambda _: []), "pause-leader-at-append"
    ),
    "gate-off": Plant("ledger", Keeper, "admit", ungated, "old-vote"),
    "altered-record": Plant("gateway", Ledger, "follow", _result(_alter)),
    "swapped-order": Plant("gateway", Ledger, "follow", _result(_swap)),
    "late-as-current": Plant(
        "gateway", Deadlines, "is_late", _result(lambda _: False), "stall-ledger", faults=3
    ),
    "biased-estimate": _verdicts(_result(_bias), faults=4),
    "altered-frame": Plant("area", Shipper, "add", _argument(flip_a_bit)),
    "always-refuses": _verdicts(_result(_refuse), faults=6),
    "no-hand-over": Plant("coordinator", Heard, "add", _only_on_time, "no-coordinator"),
    "lost-notice": _notices(_result(_drop_notice)),
    "trusted-notice": _notices(_result(_trust_notices)),
    "lost-alarm": _alarms(_argument(_overlook_swings)),
    "trusted-alarm": _alarms(_argument(_trust_record)),
}
