"""Verifies the ledger's chain, and recomputes a window from the samples that it used."""

import argparse
import asyncio
import re
import time
from pathlib import Path
from typing import get_args

import msgspec
from tqdm import tqdm

from swingwatch.archive.client import Archive
from swingwatch.arrays import STEP_S
from swingwatch.cli.arguments import instant
from swingwatch.cluster.preflight import operator_of
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.gateway.history import checkpoints
from swingwatch.ledger.chain import BrokenChain, Mark, RecordsLost, Unavailable
from swingwatch.ledger.client import Ledger
from swingwatch.offline.audit import Audit, Estimate, areas_replayed, areas_used, audit_record
from swingwatch.phasor.readers.timeline import moment
from swingwatch.record import Record, Series

SHIPPED_S = 2.0  # A window's last samples reach the stores within this time.
AREAS_NAMED = 10


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--dir", type=Path, required=True, help="the cluster's folder")
    parser.add_argument(
        "--window", type=instant, metavar="T", help="its end, in Unix seconds or ISO 8601"
    )
    parser.add_argument(
        "--series", choices=get_args(Series), default="window", help="of the record with that end"
    )
    parser.add_argument("--version", type=int, help="of the window; by default the highest")
    parser.add_argument(
        "--without", type=_areas, default=[], metavar="AREA,...", help="treat these as absent"
    )
    parser.add_argument(
        "--from-checkpoint",
        nargs="?",
        const=True,
        type=_mark,
        metavar="RECORDS:HASH",
        help="verify only the records after an earlier audit's, or after the newest checkpoint",
    )
    parser.add_argument(
        "--write-checkpoints", action="store_true", help="prepare the events, before an upgrade"
    )
    parser.add_argument("--json", action="store_true", help="print one JSON object")


def run(options: argparse.Namespace) -> None:
    context = operator_of(options.dir)
    if options.window is None and (options.version is not None or options.without):
        raise UserError("--version and --without need --window")
    if options.window is None and options.series != "window":
        raise UserError("--series needs --window")
    if options.window is not None and (options.window % STEP_S or not 0 < options.window < 1e11):
        raise UserError("--window must be a window's end, which is an even number of Unix seconds")
    try:
        asyncio.run(_audit(context, options))
    except RecordsLost as error:
        raise UserError(str(error)) from None
    except Unavailable as error:
        raise UserError(f"the ledger does not answer: is the cluster running? ({error})") from None
    except BrokenChain as error:
        raise UserError(f"the ledger's chain is broken: {error}") from None


async def _audit(context: NodeContext, options: argparse.Namespace) -> None:
    audit = None
    lost: list[RecordsLost] = []
    async with Ledger(context) as ledger:
        if options.write_checkpoints:
            await checkpoints.write_missing(ledger, await ledger.head())
        trusted = await _trusted(ledger, options.from_checkpoint)
        head = await ledger.verify_chain(lost, trusted)
        if not options.json:
            state = f"chain has gaps ({'; '.join(map(str, lost))})" if lost else "chain intact"
            state += f" after record {trusted.sequence}" if trusted else ""
            print(f"{state}: {head.sequence} records, the last with hash {head.hash}")
            if trusted:
                print(f"not verified: records 1 to {trusted.sequence}, which were not read")
        if options.window is not None:
            record = await _find(ledger, options.series, int(options.window), options.version)
            known = context.config.area_ids()
            if record:  # it may name areas that have left since
                known += areas_used(record) + record.silent
            if unknown := set(options.without).difference(known):
                raise UserError(f"the cluster has no area {min(unknown)}")
            if record is None:
                what = "record" if options.version is None else f"version {options.version}"
                what, end = "ambient " * (options.series == "ambient") + what, int(options.window)
                raise UserError(f"the ledger has no {what} for the window that ends at {end}")
            audit = await _recompute(context, record, options.without)
    if options.json:
        chain = {"records": head.sequence, "hash": head.hash}
        chain |= {"lost": [(each.first, each.last) for each in lost]} if lost else {}
        chain |= {"not_verified": (1, trusted.sequence)} if trusted else {}
        print(msgspec.json.encode({"chain": chain, "window": audit}).decode())
    elif audit:
        print("\n".join(_lines(audit)))
    if lost and not audit:
        raise lost[0]
    if audit and not audit.conclusive and not audit.agrees and audit.areas_of_another_release:
        raise UserError(
            "another release's estimator decided this window, so the difference proves nothing: "
            "audit it with that release"
        )
    if audit and not audit.conclusive and not audit.agrees and options.series == "ambient":
        raise UserError(
            "the difference proves nothing: the areas may have had other parts of their traces "
            "than could be replayed"
        )
    if audit and not audit.conclusive:
        raise UserError(
            "too many areas are left out for the comparison to prove anything: no more may be"
            " left out than the record's hostile budget, by default a tenth of the areas"
        )
    if audit and not audit.agrees:
        raise UserError("the published record does not match its samples")


async def _trusted(ledger: Ledger, given: Mark | bool | None) -> Mark | None:
    """The last record that need not be verified, if there is one."""
    if not isinstance(given, Mark):
        return await checkpoints.newest(ledger) if given else None
    if not await ledger.holds(given):
        raise BrokenChain(f"it has no record {given.sequence} with the hash {given.hash}")
    return given


async def _find(ledger: Ledger, series: Series, end: int, version: int | None) -> Record | None:
    entry = await ledger.get(series, end, version)
    return None if entry is None else msgspec.json.decode(entry.body, type=Record)


async def _recompute(context: NodeContext, record: Record, without: list[int]) -> Audit:
    await asyncio.sleep(min(SHIPPED_S, (record.decided_at or 0) + SHIPPED_S - time.time()))
    areas = len(areas_replayed(record, without))
    async with Archive(context) as archive:
        with tqdm(total=areas, unit=" areas", leave=False, disable=None) as bar:
            return await audit_record(archive, record, without, bar.update)


def _lines(audit: Audit) -> list[str]:
    lines = [
        f"window {audit.window_end} ({moment(audit.window_end)}), version {audit.version}: "
        f"recomputed from {audit.areas_replayed} areas"
    ]
    for why in dict.fromkeys(audit.areas_left_out.values()):
        areas = [str(area) for area, reason in audit.areas_left_out.items() if reason == why]
        more = f" and {len(areas) - AREAS_NAMED} more" if len(areas) > AREAS_NAMED else ""
        lines.append(f"  left out, as {why}: area {', '.join(areas[:AREAS_NAMED])}{more}")
    if audit.areas_of_another_release:
        lines.append(
            f"  {audit.areas_of_another_release} of them ran another release's estimator, "
            "and only that release can repeat their fits"
        )
    mismatch = "DIFFERS" if audit.conclusive else "cannot be judged"
    for mode in audit.modes:
        source = "recomputed" if mode.certified else "the areas' median"
        against = f"{source} {_show(mode.recomputed)}" if mode.recomputed else "not found again"
        verdict = "agrees" if mode.agrees else mismatch
        lines.append(f"  published {_show(mode.published)}, {against}: {verdict}")
    if audit.published_reason:
        again = audit.recomputed_reason or "an estimate"
        lines.append(f"  published no estimate ({audit.published_reason}), recomputed: {again}")
    return lines + [f"  only recomputed: {_show(mode)}" for mode in audit.unpublished]


def _show(mode: Estimate) -> str:
    return f"{mode.frequency_hz:.4f} Hz {mode.damping_pct:.2f}%"


def _mark(text: str) -> Mark:
    if not (found := re.fullmatch(r"([1-9][0-9]{0,11}):([0-9a-f]{64})", text)):
        raise argparse.ArgumentTypeError(f"{text!r} is not a count of records, a colon and a hash")
    return Mark(int(found[1]), found[2])


def _areas(text: str) -> list[int]:
    try:
        return [int(part) for part in text.split(",")]
    except ValueError:
        raise argparse.ArgumentTypeError(f"{text!r} is not a list of area numbers") from None
