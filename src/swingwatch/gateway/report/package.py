"""An event's package: one zip file with all that a neighbour needs. docs/review.md lists it.

Each area's files are in a zip file of their own inside it, so that many processes can pack at once.
"""

import asyncio
import shutil
import tempfile
import weakref
from collections.abc import AsyncGenerator, Iterable, Iterator
from contextlib import aclosing, contextmanager
from functools import partial
from itertools import chain, groupby, islice
from operator import itemgetter
from pathlib import Path
from typing import IO, BinaryIO
from zipfile import ZIP_DEFLATED, ZIP_STORED, ZipFile

import msgspec
from msgspec import Struct

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.archive.client import Archive
from swingwatch.archive.errors import MissingSpans, Unreadable, own_part
from swingwatch.archive.fan_out import each_area
from swingwatch.archive.limits import room_bytes
from swingwatch.config import Line, NodeContext
from swingwatch.errors import UserError
from swingwatch.events import Event
from swingwatch.gateway.aside import stream_aside
from swingwatch.phasor.codec.framing import FrameError
from swingwatch.phasor.codec.proposal import DRAFTED_FRAMES, stream_signals
from swingwatch.phasor.doubts import blanked
from swingwatch.phasor.export import FrameCopy, as_comtrade, as_csv
from swingwatch.phasor.readers.frames import FrameStore
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.phasor.readers.source import BadFile
from swingwatch.phasor.signal_map import Signal, as_text

MANIFEST, PACKAGE_FORMAT = "swingwatch-event.json", 1
FOLDER = "packing"  # in a gateway's own
MOST_SIGNALS = 20_000  # of one area in the map. A thousand PMUs of 12 phasors have 14,000
README = """\
An oscillation event, recorded by swingwatch. Times are in UTC, or in Unix seconds.

report.html            The event on one page.
swingwatch-event.json  The event, its alarms, and each area's name and lines. It also says which
                       samples could not be had.
records.jsonl          What the monitor published, one record a line.
signal-map.csv         What each channel was taken for.
area-N.zip             That area's own samples. The .csv file and the COMTRADE pair (.cfg, .dat)
                       have each station's frequency and voltage (phase to neutral), and each
                       line's current, MW and Mvar (three-phase). The .c37 file has every phasor,
                       in the IEEE C37.118 frames as they came.

To work the event out again from the samples, run: swingwatch analyze THIS-FILE.zip
"""


class PackedArea(Struct):
    area: int
    name: str
    lines: list[Line]
    has_samples: bool = False  # or else it was silent, or its samples have expired
    lacks: str = ""  # why its files are not all that it sent

    @property
    def stem(self) -> str:
        return f"area-{self.area}"


class Manifest(Struct):
    event: Event
    from_s: int
    to_s: int
    hostile_budget: int  # these areas' share of the cluster's
    alarms: list[AlarmEvent]
    areas: list[PackedArea]
    format: int = PACKAGE_FORMAT


Packed = tuple[PackedArea, list[Signal]]


class _Scratch(Scratch):
    """Beside the areas' files, so that one check of the room covers all who pack."""

    def __init__(self, context: NodeContext, folder: Path) -> None:
        super().__init__()
        self._folder, self._settings = folder, context.config.archive
        with _refused_in_words():
            self._file = tempfile.TemporaryFile(dir=folder)  # noqa: SIM115
        weakref.finalize(self, self._file.close)

    def check_room(self, content: bytes) -> None:
        if room_bytes(self._folder, self._settings) < len(content):
            raise UserError("this gateway's disk has too little room for a package")

    def write(self, content: bytes) -> int:
        self.check_room(content)
        return super().write(content)


@contextmanager
def _refused_in_words() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UserError(f"this gateway cannot write a package: {error.strerror}") from None


async def pack(
    context: NodeContext, manifest: Manifest, files: dict[str, bytes]
) -> AsyncGenerator[bytes]:
    """One at a time. It also clears away what a gateway that was killed has left."""
    try:
        async with aclosing(stream_aside(partial(_write, context, manifest, files))) as chunks:
            async for chunk in chunks:
                yield chunk
    finally:
        await asyncio.to_thread(shutil.rmtree, context.data_dir / FOLDER, ignore_errors=True)


def _write(context: NodeContext, manifest: Manifest, files: dict[str, bytes], to: BinaryIO) -> None:
    manifest.areas, wanted, signals = [], manifest.areas, list[Signal]()
    with _refused_in_words():
        (folder := context.data_dir / FOLDER).mkdir(exist_ok=True)
    work = partial(_pack_own_part, context, (manifest.from_s, manifest.to_s), folder)
    package = None  # nothing is written before the first samples, so a refusal can be told
    for area, own in each_area(context, wanted, work):
        manifest.areas.append(area)
        signals += own
        path = folder / f"{area.stem}.zip"
        if area.has_samples:
            package = package or ZipFile(to, "w")
            package.write(path, path.name, ZIP_DEFLATED, 0)  # a stream reader finds its end
        path.unlink(missing_ok=True)
    if package is None:
        why = next(filter(None, (area.lacks for area in manifest.areas)), "")
        raise UserError(why or "the stores have no samples of it: they may have expired")
    files |= {"README.txt": README.encode(), "signal-map.csv": as_text(signals).encode("utf-8-sig")}
    files[MANIFEST] = msgspec.json.format(msgspec.json.encode(manifest))
    with package:
        for name, content in files.items():
            package.writestr(name, content, ZIP_DEFLATED)


async def _pack_own_part(
    context: NodeContext, span: tuple[int, int], folder: Path, archive: Archive, area: PackedArea
) -> Packed:
    try:
        with own_part(area.area):
            return await _pack(context, span, folder, archive, area)
    except Unreadable as error:
        area.lacks = str(error)
        return area, []


async def _pack(
    context: NodeContext, span: tuple[int, int], folder: Path, archive: Archive, area: PackedArea
) -> Packed:
    store, idcodes = FrameStore(scratch := _Scratch(context, folder)), archive.idcodes(area.area)

    def write(member: IO[bytes], contents: Iterable[bytes]) -> None:
        for content in contents:
            scratch.check_room(content)
            member.write(content)

    async def copy_frames(member: IO[bytes]) -> None:
        copy = FrameCopy(idcodes)
        async with aclosing(archive.replay(area.area, *span)) as runs:
            async for run in runs:
                area.has_samples = True
                write(member, [copy.encode(run)])
                if run.configuration:
                    store.add(run.stream, run.configuration, blanked(run))

    with _refused_in_words(), ZipFile(folder / f"{area.stem}.zip", "w", compresslevel=1) as own:
        with own.open(f"{area.stem}.c37", "w", force_zip64=True) as member:
            try:
                await copy_frames(member)
            except (MissingSpans, FrameError, BadFile) as error:  # a liar spoils only its own
                area.lacks = str(error)
        tables = chain(as_csv(store, idcodes), as_comtrade(store, idcodes)) if store.parts else ()
        for suffix, pieces in groupby(tables, itemgetter(0)):
            own.compression = ZIP_STORED if suffix == ".dat" else ZIP_DEFLATED  # it barely shrinks
            with own.open(area.stem + suffix, "w", force_zip64=True) as member:
                write(member, map(itemgetter(1), pieces))
    firsts = ((part.layout, part.in_time_order(0, DRAFTED_FRAMES)) for part in store.parts.values())
    drafts = (stream_signals(layout, frames) for layout, frames in firsts)
    rows = {row.channel: row for row in islice(chain.from_iterable(drafts), MOST_SIGNALS)}
    return area, [row._replace(area=str(area.area)) for row in rows.values()]
