"""Exports areas' raw samples from the stores."""

import argparse
import asyncio
import logging
import sys
import time
from collections.abc import AsyncGenerator
from contextlib import aclosing
from functools import partial
from pathlib import Path
from typing import get_args

import uvloop
from tqdm import tqdm

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import (
    ArchiveUnavailable,
    HalvesDiffer,
    MissingSpans,
    OutOfOrder,
    UncertainRanges,
    UnknownArea,
    Unreadable,
    own_part,
)
from swingwatch.archive.export import NoSamples, export, partial_name
from swingwatch.archive.fan_out import each_area
from swingwatch.archive.remarks import Remarks
from swingwatch.cli.arguments import instant
from swingwatch.cluster.preflight import operator_of
from swingwatch.config import NodeContext
from swingwatch.config.halves import Side
from swingwatch.errors import UserError
from swingwatch.phasor.area_notes import note_area
from swingwatch.phasor.raw import RawRun
from swingwatch.phasor.readers.timeline import moment

log = logging.getLogger(__name__)

AREAS_A_TURN = 16
Outcome = tuple[int, UserError | None]  # an area's frames, and why they are not all, if so


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--dir", type=Path, required=True, help="the cluster's folder")
    many = "or all. With several, each goes to a file of its own, as NAME-AREA.EXT"
    parser.add_argument("--area", type=_areas, required=True, metavar="AREA,...", help=many)
    when = "Unix seconds, or ISO 8601 (UTC unless it has an offset)"
    parser.add_argument(
        "--from", dest="from_s", type=instant, required=True, metavar="T", help=when
    )
    parser.add_argument(
        "--to", dest="to_s", type=instant, required=True, metavar="T", help="not included"
    )
    parser.add_argument(
        "--out", type=Path, required=True, help=".c37 (frames as received), .csv or .cfg (COMTRADE)"
    )
    # It shows what a device with a wrong clock sent, and has no gain to measure. It is off since
    # those frames have no true time. Use it to find such a device: journal/switches.md.
    parser.add_argument(
        "--quarantined",
        action="store_true",
        help="instead, the frames of that span whose timestamps were far off",
    )
    parser.add_argument(
        "--half", choices=get_args(Side), help="only the primary's or the standby's"
    )


def _areas(text: str) -> list[int]:
    """Empty for all."""
    try:
        return [] if text == "all" else list(dict.fromkeys(map(int, text.split(","))))
    except ValueError:
        raise argparse.ArgumentTypeError(f"{text!r} is neither all nor ids like 3,17") from None


def run(options: argparse.Namespace) -> None:
    if options.to_s <= options.from_s:
        raise UserError("--to must be later than --from")
    if options.quarantined and options.out.suffix.lower() != ".c37":
        raise UserError("quarantined frames have no place in time, so --out must end in .c37")
    context = operator_of(options.dir)  # only once, as its check of the ports fails side by side
    if len(options.area) == 1:
        frames, error = uvloop.run(_replay_alone(context, options))
        if error:
            raise error
        print(f"{frames} frames written to {options.out}", file=sys.stderr)
    else:
        areas, doubts = (options.area, []) if options.area else asyncio.run(_all_areas(context))
        for doubt in doubts:
            log.warning("%s", doubt)
        _replay_many(context, options, areas)
        if doubts:
            raise UserError("other stores may have areas that this folder's configuration lacks")


async def _all_areas(context: NodeContext) -> tuple[list[int], list[str]]:
    """Also gives any reason why there may be more."""
    async with Archive(context) as archive:
        with archive.noting_doubts() as doubts:
            return await archive.areas(), doubts


async def _replay_alone(context: NodeContext, options: argparse.Namespace) -> Outcome:
    async with Archive(context) as archive:
        return await _replay(options, archive, options.area[0])


def _replay_many(context: NodeContext, options: argparse.Namespace, areas: list[int]) -> None:
    counts, failed = list[int](), list[int]()
    outcomes = each_area(context, areas, partial(_replay, options), AREAS_A_TURN)
    for area, (frames, error) in zip(tqdm(areas, leave=False, disable=None), outcomes, strict=True):
        if frames:
            counts.append(frames)
        if error:
            log.warning("%s", error)
        if error and not isinstance(error, NoSamples):
            failed.append(area)
    if not counts and not failed:
        raise UserError("none of the areas has samples in that span")
    named = options.out.with_stem(f"{options.out.stem}-AREA")
    print(f"{sum(counts)} frames of {len(counts)} areas written to {named}", file=sys.stderr)
    if failed:
        raise UserError(f"areas {sorted(failed)} could not be replayed whole")


async def _replay(options: argparse.Namespace, archive: Archive, area: int) -> Outcome:
    out = options.out.with_stem(options.out.stem + f"-{area}" * (len(options.area) != 1))
    frames, remarks, last_s = 0, Remarks(), min(options.to_s, time.time())

    async def counted() -> AsyncGenerator[RawRun]:
        nonlocal frames
        first_s, is_hidden = None, len(options.area) != 1 or None
        replay = archive.replay(
            area, options.from_s, options.to_s, options.quarantined, options.half, remarks
        )
        async with aclosing(replay) as runs:
            with tqdm(unit=" s of samples", leave=False, disable=is_hidden) as bar:
                async for raw in runs:
                    first_s = first_s or raw.arrival_s
                    frames += len(raw.times_s)
                    bar.total = max(1, round(last_s - first_s) + 1)
                    bar.update(max(0, min(bar.total, round(raw.arrival_s - first_s)) - bar.n))
                    yield raw

    try:
        with own_part(area):
            await export(counted(), out, archive.idcodes(area))
    except Unreadable as error:
        return 0, error
    except NoSamples:
        kind = "quarantined frames" if options.quarantined else "samples"
        held = await _acknowledged(archive, area)
        return frames, NoSamples(f"area {area} has no {kind} in that span (acknowledged: {held})")
    except (MissingSpans, UnknownArea) as error:
        if not frames or isinstance(error, UnknownArea):
            return frames, UserError(str(error))
        note_area(partial_name(out), area)
        what = "all frames are" if isinstance(error, HalvesDiffer | OutOfOrder) else "the rest is"
        return frames, UserError(f"{error}; {what} in {partial_name(out)}")
    finally:
        for line in remarks.lines() if frames else ():
            log.warning("area %d: %s", area, line)
    note_area(out, area)
    return frames, None


async def _acknowledged(archive: Archive, area: int) -> str:
    try:
        ranges = await archive.acknowledged(area)
    except UncertainRanges as uncertain:
        ranges = uncertain.ranges
    except ArchiveUnavailable:  # showing ranges can take a write, and a replay takes none
        return "not known"
    if not ranges:
        return "none"
    return f"from {moment(ranges[0][0])} to {moment(ranges[-1][1])}" + ", with gaps" * (
        len(ranges) > 1
    )
