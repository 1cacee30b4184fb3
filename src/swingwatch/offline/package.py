"""An event's package as a recording, with the areas, lines and hostile budget of its cluster."""

import logging
import shutil
import tempfile
import zipfile
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import msgspec

from swingwatch.errors import UserError
from swingwatch.gateway.report.package import MANIFEST, PACKAGE_FORMAT, PackedArea
from swingwatch.phasor.names import printable
from swingwatch.phasor.readers.files import TOO_LARGE, reading
from swingwatch.phasor.readers.frames import frames_in_file, sources_of
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.phasor.readers.source import (
    MAX_FILE_BYTES,
    MAX_SENSORS,
    BadFile,
    Hints,
    SensorSource,
    read_as,
)
from swingwatch.phasor.recording import Recording

log = logging.getLogger(__name__)

MOST_MANIFEST_BYTES = 64 << 20


class Contents(msgspec.Struct):
    """What a reader needs of the manifest."""

    format: int
    hostile_budget: Annotated[int, msgspec.Meta(ge=0, le=MAX_SENSORS)] = 0
    areas: list[PackedArea] = []


class Package:
    """From its zip file, or from the folder that it was unzipped into."""

    def __init__(self, path: Path) -> None:
        self._path, self._root = path, (root := _root_of(path))
        with reading(path), read_as("an event's package"), (root / MANIFEST).open("rb") as file:
            self.contents = msgspec.json.decode(file.read(MOST_MANIFEST_BYTES), type=Contents)
        if self.contents.format > PACKAGE_FORMAT:
            raise UserError(f"{path} needs a newer swingwatch")
        self.lines = {area.area: area.lines for area in self.contents.areas}

    def recording(self, hints: Hints, area_map: dict[str, str]) -> Recording:
        recording = Recording(self._sources(hints), area_map)
        for area in () if area_map else self.contents.areas:
            if area.name and area.area in recording.area_names:
                recording.area_names[area.area] = area.name
        return recording

    def _sources(self, hints: Hints) -> Iterator[tuple[Path, SensorSource]]:
        scratch, is_empty = Scratch(), True
        for area in self.contents.areas:
            if area.lacks:
                log.warning("%s is not whole: %s", area.stem, printable(area.lacks))
            try:
                sources = self._read(area, scratch, hints) if area.has_samples else []
            except BadFile as error:  # a liar's frames must not keep the others from being read
                log.warning("left out %s: %s", area.stem, error)
                continue
            for source in sources:
                source.sensors = [replace(each, area=str(area.area)) for each in source.sensors]
                is_empty = False
                yield self._path / f"{area.stem}.c37", source
        if is_empty:
            raise UserError(f"{self._path} has no samples that can be read")

    def _read(self, area: PackedArea, scratch: Scratch, hints: Hints) -> list[SensorSource]:
        name = f"{area.stem}.c37"
        with tempfile.NamedTemporaryFile(suffix=f"-{name}") as frames:
            with (
                reading(self._path),
                read_as(f"an event's package, with {area.stem}.zip"),
                (self._root / f"{area.stem}.zip").open("rb") as file,
                zipfile.ZipFile(file) as own,
            ):
                if scratch.size + own.getinfo(name).file_size > MAX_FILE_BYTES:
                    raise BadFile(TOO_LARGE)
                shutil.copyfileobj(own.open(name), frames)
            frames.flush()
            arrivals = frames_in_file(Path(frames.name))
            return sources_of(name, arrivals, scratch, hints.signal_map, heeds_change_bit=False)


def is_package(path: Path) -> bool:
    return (_root_of(path) / MANIFEST).exists()


def _root_of(path: Path) -> Path | zipfile.Path:
    with reading(path):
        return zipfile.Path(path) if path.is_file() and zipfile.is_zipfile(path) else path
