"""Exports an area's raw samples from the stores."""

import argparse
import asyncio
import logging
import sys
from collections.abc import AsyncGenerator
from contextlib import aclosing
from pathlib import Path
from typing import get_args

from tqdm import tqdm

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import (
    ArchiveUnavailable,
    HalvesDiffer,
    MissingSpans,
    UncertainRanges,
)
from swingwatch.archive.export import NoSamples, export, partial_name
from swingwatch.cli.arguments import instant
from swingwatch.cluster.preflight import operator_of
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.halves import Side
from swingwatch.phasor.area_notes import note_area
from swingwatch.phasor.raw import RawRun
from swingwatch.phasor.readers.timeline import moment

log = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--dir", type=Path, required=True, help="the cluster's folder")
    parser.add_argument("--area", type=int, required=True)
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
        help="instead, the frames of that span that had absurd timestamps",
    )
    parser.add_argument("--half", choices=get_args(Side), help="only what that half of a pair had")


def run(options: argparse.Namespace) -> None:
    if options.to_s <= options.from_s:
        raise UserError("--to must be later than --from")
    if options.quarantined and options.out.suffix.lower() != ".c37":
        raise UserError("quarantined frames have no place in time, so --out must end in .c37")
    asyncio.run(_replay(operator_of(options.dir), options))


async def _replay(context: NodeContext, options: argparse.Namespace) -> None:
    area, from_s, to_s = options.area, options.from_s, options.to_s
    frames, oddities = 0, _Oddities()

    async def counted(archive: Archive, last_s: float) -> AsyncGenerator[RawRun]:
        nonlocal frames
        first_s = None
        replay = archive.replay(area, from_s, to_s, options.quarantined, options.half)
        async with aclosing(replay) as runs:
            with tqdm(unit=" s of samples", leave=False, disable=None) as bar:
                async for raw in runs:
                    first_s = first_s or raw.arrival_s
                    frames += len(raw.times_s)
                    oddities.note(raw)
                    bar.total = max(1, round(last_s - first_s) + 1)
                    bar.update(max(0, min(bar.total, round(raw.arrival_s - first_s)) - bar.n))
                    yield raw

    async with Archive(context) as archive:
        ranges, held = [], "none"  # only for the progress bar and a message
        try:
            ranges = await archive.acknowledged(area)
        except UncertainRanges as uncertain:
            ranges = uncertain.ranges
        except ArchiveUnavailable:  # showing ranges can take a write, and a replay takes none
            held = "not known"
        try:
            runs = counted(archive, min(to_s, ranges[-1][1] if ranges else to_s))
            await export(runs, options.out, archive.idcodes(area))
        except NoSamples:
            held = f"from {moment(ranges[0][0])} to {moment(ranges[-1][1])}" if ranges else held
            kind = "quarantined frames" if options.quarantined else "samples"
            raise UserError(
                f"area {area} has no {kind} in that span (acknowledged: {held})"
            ) from None
        except MissingSpans as missing:
            if frames:
                note_area(partial_name(options.out), area)
            what = "both are" if isinstance(missing, HalvesDiffer) else "the rest is"
            rest = f"; {what} in {partial_name(options.out)}" if frames else ""
            raise UserError(f"{missing}{rest}") from None
        finally:
            oddities.report()
    note_area(options.out, area)
    print(f"{frames} frames written to {options.out}", file=sys.stderr)


class _Oddities:
    """The spans in which a stream's frames are in doubt, or several have one time."""

    DOUBTED = (
        "has frames whose layout is in doubt, from %.3f to %.3f: "
        "a .c37 file labels them, and a table leaves out the values that may be wrong"
    )
    REPEATED = (
        "sent different frames for the same times, from %.3f to %.3f: "
        "all are in the file, and its clock may have stepped back"
    )

    def __init__(self) -> None:
        self._latest_s: dict[str, float] = {}
        self._spans_s: dict[tuple[str, str], tuple[float, float]] = {}

    def note(self, raw: RawRun) -> None:
        before_s = [self._latest_s.get(raw.stream), *raw.times_s[:-1]]
        self._latest_s[raw.stream] = raw.times_s[-1]
        again_s = [now for now, last in zip(raw.times_s, before_s, strict=True) if now == last]
        for what, times_s in (
            (self.DOUBTED, raw.times_s * bool(raw.doubts)),
            (self.REPEATED, again_s * bool(raw.configuration)),
        ):
            if times_s and not raw.quarantined:
                key = raw.stream, what
                self._spans_s[key] = self._spans_s.get(key, times_s)[0], times_s[-1]

    def report(self) -> None:
        for (stream, what), (first_s, last_s) in self._spans_s.items():
            log.warning(f"stream %r {what}", stream, first_s, last_s)
