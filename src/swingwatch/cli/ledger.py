"""Shows the ledger's members, fetches etcd, and gets a waiting ledger going."""

import argparse
import asyncio
import hashlib
import shlex
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from swingwatch.archive.placement import centres
from swingwatch.cluster.layout import is_one_server
from swingwatch.cluster.preflight import operator_of
from swingwatch.cluster.starting_again import save_if_ahead, stop_and_set_aside
from swingwatch.config import Node, NodeContext
from swingwatch.errors import UserError
from swingwatch.ledger import binary, release
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.first_centre import may_go_unfenced
from swingwatch.ledger.gate import Report, StartPlan, decide, promotion, superseded
from swingwatch.ledger.losses import warn_of_losses
from swingwatch.ledger.members import has_quorum, status_of
from swingwatch.ledger.reports import Order, ask_keeper, ask_keepers

PATIENCE_S = 60
POLL_S = 0.2
LOST = (
    "Lets the other members restart without those whose machines are gone. No record is lost, "
    "unless one of their disks was also restored from an older copy."
)
RECOVER = (
    "Starts the ledger again from the only disk that still holds it. All keepers must be "
    "running. Records that only the lost disks held are gone, and their windows stay without "
    "a record."
)
PROMOTE = (
    "Lets one of two control centres with no witness publish without the other. No record is "
    "lost, and the other centre rejoins by itself."
)
FENCED = "the other centre is stopped, and has not been promoted since the two last worked together"
FOUND = (
    "Starts an empty ledger in place of one that is gone from every disk and has no backup. All "
    "keepers must be running. Sequence numbers start from 1 again, and no earlier record is served."
)
START_AGAIN = (
    "For a ledger that a wrong clock has run ahead. It checks that, and makes and verifies a "
    "backup. On one server it then stops `up` and sets the nodes' data aside, so that the next "
    "`up` starts an empty ledger. Nothing is deleted."
)
DOWNLOAD = (
    "Saves etcd for a ledger machine that has no network, and prints the command that installs "
    "it there. It takes etcd's own release, which suits any Linux, or else Debian's build."
)
INSTALL = (
    "Installs etcd 3.5, from the archive that `ledger download` saved or else from the network. "
    "`up` and `node` do the latter by themselves."
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True, metavar="ACTION")
    show = actions.add_parser("status", help="what each member is doing, and why")
    show.add_argument("--json", action="store_true")
    lost = actions.add_parser("lost", help="stop waiting for members", description=LOST)
    recover = actions.add_parser("recover", help="start from the last disk", description=RECOVER)
    found = actions.add_parser("found", help="start an empty ledger", description=FOUND)
    promote = actions.add_parser("promote", help="go on in one centre", description=PROMOTE)
    promote.add_argument("centre", help="its `site`")
    promote.add_argument("--fenced", action="store_true", help=f"your word that {FENCED}")
    again = actions.add_parser("start-again", help="after running ahead", description=START_AGAIN)
    again.add_argument("--to", type=Path, required=True, metavar="FOLDER", help="for the backup")
    for action in (recover, found, promote, again):
        # It lets the ledger go on without records that are gone, so it is off. It has no gain to
        # measure. Give it only if the disks cannot be brought back: journal/start-gate.md.
        action.add_argument("--accept-loss", action="store_true", help="go on without lost records")
    download = actions.add_parser("download", help="save etcd to a file", description=DOWNLOAD)
    download.add_argument("archive", type=Path, help="the file to write")
    download.add_argument("--processor", choices=release.UPSTREAM_SHA256, help="default: as here")
    install = actions.add_parser("install", help="install etcd", description=INSTALL)
    install.add_argument("archive", type=Path, nargs="?", help="default: download it")
    install.add_argument("--to", type=Path, metavar="DIR", help="on PATH; default: your cache")
    install.add_argument("--sha256", help="of the archive, as `ledger download` printed it")
    lost.add_argument("members", nargs="+", metavar="member", help="such as ledger-2")
    recover.add_argument("members", nargs=1, metavar="member", help="such as ledger-0")
    for action in (show, lost, recover, found, promote, again):
        action.add_argument("--dir", type=Path, required=True, help="the cluster's folder")


def run(options: argparse.Namespace) -> int:
    if options.action == "download":
        return _download(options.archive, options.processor or release.own_processor())
    if options.action == "install":
        return _install(options.archive, options.sha256, options.to)
    if options.action == "start-again":
        return _start_again(operator_of(options.dir), options.to, options.accept_loss)
    return asyncio.run(perform(options))


def _start_again(context: NodeContext, folder: Path, accept_loss: bool) -> int:
    records = asyncio.run(save_if_ahead(context, folder, accept_loss=accept_loss))
    print(f"Backed up and verified {records} records, with the alarms and samples, in {folder}.")
    if is_one_server(context.root):
        stop_and_set_aside(context, name := f"ran-ahead-{time.time():.0f}")
        print(f"`up` has stopped, and its nodes' files are in data/{name}. Start it as usual.")
    else:
        print(
            "No command can stop other machines, so these steps are left: stop all of them, move "
            "each one's `data` away, start them, and run `swingwatch ledger found --accept-loss`."
        )
    return 0


def _download(path: Path, processor: str) -> int:
    archive = release.download(processor, bytes, upstream_first=True)
    path.write_bytes(archive)
    name, digest = shlex.quote(path.name), hashlib.sha256(archive).hexdigest()
    print(f"swingwatch ledger install {name} --sha256 {digest} --to /usr/local/bin")
    return 0


def _install(path: Path | None, digest: str | None, folder: Path | None) -> int:
    archive = None
    if path:
        with path.open("rb") as file:
            archive = file.read(release.MOST_ARCHIVE_BYTES)
        release.check_hash(archive, digest)
    print(binary.install(archive, folder))
    return 0


async def perform(options: argparse.Namespace) -> int:
    context = operator_of(options.dir)
    async with Etcd(context) as etcd:
        if options.action == "status":
            return await _show(context, etcd, as_json=options.json)
        if options.action == "promote":
            await _promote(context, options.centre, options.fenced, options.accept_loss)
            print(f"{options.centre} is publishing. The other centre rejoins by itself.")
            return 0
        named = [context.config.named(name) for name in getattr(options, "members", [])]
        if others := [node.name for node in named if node.role != "ledger"]:
            raise UserError(f"{others[0]} is not a ledger member")
        if await _any_quorum(etcd):
            raise UserError("the ledger has a quorum; a replacement member joins it by itself")
        if not named:
            await _found(context, etcd, accept_loss=options.accept_loss)
        elif options.action == "lost":
            await _declare_lost(context, etcd, {node.name for node in named})
        else:
            await _recover(context, etcd, named[0], accept_loss=options.accept_loss)
    print("The ledger has a quorum again.")
    return 0


async def _show(context: NodeContext, etcd: Etcd, *, as_json: bool) -> int:
    reports, quorums, statuses = await asyncio.gather(
        ask_keepers(context, etcd.members),
        asyncio.gather(*(has_quorum(etcd, node) for node in etcd.members)),
        asyncio.gather(*(status_of(etcd, node) for node in etcd.members)),
    )
    has_any = any(quorums)
    rows: list[dict[str, object]] = []
    for node, status in zip(etcd.members, statuses, strict=True):
        report = reports.get(node.name)
        log = report and (report.log or report.set_aside)
        problems = [report.problem if report else "", *(status.errors if status else [])]
        rows.append(
            {
                "name": node.name,
                "keeper": report.phase if report else "unreachable",
                "leader": bool(status and status.is_leader),
                "etcd": status and status.version,
                "index": status.raft_index if status else log and log.index,
                "records": report.records if report and report.phase == "waiting" else None,
                "size_mib": status and round(status.db_size / 2**20, 1),
                "problem": "; ".join(filter(None, problems)),
            }
        )
    if as_json:
        print(msgspec.json.encode({"quorum": has_any, "members": rows}).decode())
    else:
        table: list[Iterable[object]] = [rows[0], *(row.values() for row in rows)]
        for cells in table:
            print("".join(f"{_cell(cell):13}" for cell in cells).rstrip())
        print("The ledger has a quorum." if has_any else "The ledger has no quorum.")
        if has_any:
            await warn_of_losses(context)
        elif context.config.first_centre:
            print("If a centre is lost, see `swingwatch ledger promote --help`.")
    is_damaged = any(each.is_damaged for each in reports.values())
    all_run = all(row["keeper"] == "running" and row["etcd"] for row in rows)
    return 0 if all_run and all(quorums) and not is_damaged else 1


def _cell(value: object) -> str:
    if isinstance(value, bool):
        return "yes" if value else "no"
    return "-" if value is None else str(value)


async def _declare_lost(context: NodeContext, etcd: Etcd, lost: set[str]) -> None:
    reports = await ask_keepers(context, etcd.members)
    if alive := lost & reports.keys():
        raise UserError(f"{min(alive)} is not lost: its keeper answers")
    if len(reports) <= len(etcd.members) // 2:
        raise UserError(
            f"only {len(reports)} of {len(etcd.members)} keepers answer: start the others, even on "
            "empty disks, and see `swingwatch ledger recover --help`"
        )
    others = [node for node in etcd.members if node.name not in lost]
    if absent := {node.name for node in others} - reports.keys():
        raise UserError(
            f"the keeper of {min(absent)} does not answer either. If it is gone too, name both: "
            f"`swingwatch ledger lost {' '.join(sorted(lost | absent))}`"
        )
    await _order_until(
        partial(_any_quorum, etcd), context, others, Order(lost=" ".join(sorted(lost)))
    )


async def _all_reports(context: NodeContext, etcd: Etcd) -> dict[str, Report]:
    reports = await ask_keepers(context, etcd.members)
    if absent := [node.name for node in etcd.members if node.name not in reports]:
        raise UserError(f"first start the keeper of {' and '.join(absent)}, even on an empty disk")
    return reports


async def _found(context: NodeContext, etcd: Etcd, *, accept_loss: bool) -> None:
    reports = await _all_reports(context, etcd)
    if holders := [name for name, report in reports.items() if not report.is_empty]:
        raise UserError(f"the disk of {' and '.join(holders)} may still hold the ledger")
    if not accept_loss:
        raise UserError("all earlier records would be lost; add --accept-loss")
    await _order_until(partial(_any_quorum, etcd), context, etcd.members[:1], Order(found=True))


async def _recover(context: NodeContext, etcd: Etcd, member: Node, *, accept_loss: bool) -> None:
    reports = await _all_reports(context, etcd)
    plan = decide(reports, len(etcd.members), recover_from=member.name)
    if not isinstance(plan, StartPlan):
        raise UserError(f"cannot recover from {member.name}: {plan}")
    if plan.kind != "recover":
        raise UserError("the members can restart by themselves, with nothing lost")
    # Going back to a majority that a recovery left out gives up what was recorded since.
    earlier = superseded(reports)
    goes_back = member.name in earlier and len(earlier) > len(reports) // 2
    fullest = max(earlier if goes_back else reports, key=lambda name: reports[name].records)
    if reports[fullest].records > reports[member.name].records:
        raise UserError(
            f"{member.name} holds {reports[member.name].records} records, and {fullest} holds "
            f"{reports[fullest].records}: recover from {fullest}, or first move its folder away"
        )
    if not accept_loss:
        raise UserError(f"records that {member.name} lacks would be lost; add --accept-loss")
    await _order_until(partial(_any_quorum, etcd), context, [member], Order(recover=True))


async def _promote(context: NodeContext, centre: str, is_fenced: bool, accept_loss: bool) -> None:
    config, members = context.config, context.config.with_role("ledger")
    own = [node for node in members if node.site == centre]
    others = {node.name for node in members if node not in own}
    if not config.first_centre:
        raise UserError("only two centres with no witness need a promotion: see docs/recovery.md")
    if not own:
        raise UserError(f"the centres are {' and '.join(centres(config))}, and not {centre!r}")
    if await _publishes(context):
        raise UserError("the ledger is publishing, so no centre is to be promoted")
    reports = await ask_keepers(context, members)
    if absent := [node.name for node in own if node.name not in reports]:
        raise UserError(f"first start the keeper of {' and '.join(absent)}, even on an empty disk")
    if not may_go_unfenced([reports[node.name] for node in own]):
        # Those that an earlier promotion has left behind at the gate cannot publish.
        idle = {name for name, r in reports.items() if r.phase == "waiting" and not r.is_first}
        if alive := (others & reports.keys()) - idle.intersection(superseded(reports)):
            raise UserError(f"the other centre is not fenced: {min(alive)} answers")
        if not is_fenced:
            raise UserError(f"both centres could publish. Add --fenced once you know that {FENCED}")

    async def have_stopped() -> bool:
        reports.update(await ask_keepers(context, own))
        return all(reports[node.name].phase == "waiting" for node in own)

    await _order_until(have_stopped, context, own, Order(stop=True))
    plan = promotion({node.name: reports[node.name] for node in own}, accepts_loss=accept_loss)
    if not isinstance(plan, StartPlan):
        raise UserError(f"cannot promote {centre}: {plan}")
    [best] = plan.starters
    # The others may have gone on without a disk whose promotion was cut short.
    for name in () if accept_loss else superseded(reports):
        if reports[name].records > reports[best].records:
            raise UserError(
                f"{best} holds {reports[best].records} records, and {name} holds "
                f"{reports[name].records}: see `swingwatch ledger recover --help`, or add "
                f"--accept-loss to go on from {best}"
            )
    lost = " ".join(sorted(others))
    order = Order(lost=lost, promote=True, is_unfenced=not is_fenced, recover=accept_loss)
    for node in sorted(own, key=lambda node: node.name in plan.starters):
        await ask_keeper(context, node, replace(order, stay=reports[node.name].stay))
    await _order_until(partial(_publishes, context), context, own, None)


async def _publishes(context: NodeContext) -> bool:
    with suppress(Unavailable):
        async with Ledger(context) as ledger:
            return bool(await ledger.peek_head())
    return False


async def _order_until(
    is_done: Callable[[], Awaitable[bool]],
    context: NodeContext,
    nodes: list[Node],
    order: Order | None,
) -> None:
    give_up_s = time.monotonic() + PATIENCE_S
    while not await is_done():
        reports = await ask_keepers(context, nodes)
        if time.monotonic() > give_up_s:
            problems = {report.problem for report in reports.values()}
            raise UserError(f"still no quorum after {PATIENCE_S} s: {'; '.join(sorted(problems))}")
        for node in nodes:
            if order and (report := reports.get(node.name)):
                await ask_keeper(context, node, replace(order, stay=report.stay))
        await asyncio.sleep(POLL_S)


async def _any_quorum(etcd: Etcd) -> bool:
    return any(await asyncio.gather(*(has_quorum(etcd, node) for node in etcd.members)))
