"""What every reader gives, and the limits that all of them keep."""

import gzip
import unicodedata
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import IO, cast

from swingwatch.arrays import Floats

MAX_FILE_BYTES = 16 << 30  # also once unpacked
MAX_SENSORS = 100_000
MAX_SPAN_S = 366 * 86400
MAX_FILE_RATE = 12_000
UNITS = ("hz", "mhz", "pu", "rad/s", "deg", "rad")
TOO_LARGE = f"it holds more than {MAX_FILE_BYTES >> 30} GiB; split it by time"

Span = tuple[float, float]  # half-open, in seconds


class BadFile(Exception):
    """The message names the cause. Whoever opened the file adds its name."""


@dataclass(frozen=True, kw_only=True)
class Hints:
    """What a file may leave unsaid. Each is an option of `analyze`."""

    rate: float | None = None  # rows a second
    unit: str | None = None  # one of UNITS
    nominal: int | None = None  # Hz, of per-unit values
    timezone: str | None = None
    day_first: bool | None = None


@dataclass(frozen=True)
class Sensor:
    station: str
    channel: str
    digest: bytes = b""  # of all its values, where the reader saw them vary
    terminals: tuple[str, ...] = ()  # the line ends and units whose power it meters


class Source:
    """The sensors of one table or stream."""

    sensors: list[Sensor]
    spans: list[Span]  # the stretches that have samples, in order
    summary: str  # how it was understood: channels, units, rate

    def samples(self, rows: Sequence[int], start_s: float, end_s: float) -> Floats:
        """[row, sample] in absolute Hz at RATE_HZ, NaN where missing."""
        raise NotImplementedError

    def terminals(self, rows: Sequence[int], start_s: float, end_s: float) -> Floats:
        """[MW, Mvar, kV or rad; each terminal of these rows; sample]. Only if they have any."""
        raise NotImplementedError


def open_binary(path: Path) -> IO[bytes]:
    with path.open("rb") as file:
        is_gzip = file.read(2) == b"\x1f\x8b"
    return cast(IO[bytes], gzip.open(path)) if is_gzip else path.open("rb")


def plain_name(path: Path) -> Path:
    return Path(path.stem if path.suffix.lower() == ".gz" else path.name)


def folded(name: str) -> str:
    """The same for the spellings of one name that typing and saving produce."""
    return " ".join(unicodedata.normalize("NFKC", name).casefold().split()).removesuffix(".")


def shown(text: str) -> str:
    """A piece of a user's file, fit for a one-line message."""
    return repr(text if len(text) <= 40 else text[:40] + "...")


def some_of(names: Sequence[str], most: int = 3) -> str:
    return ", ".join([*map(shown, names[:most]), *["..."] * (len(names) > most)])
