"""What every reader gives, and the limits that all of them keep."""

import gzip
import os
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import timedelta, timezone, tzinfo
from pathlib import Path
from typing import IO, cast
from zoneinfo import ZoneInfo

from swingwatch.arrays import Floats, Readings
from swingwatch.errors import UserError
from swingwatch.phasor.frequency import MIN_RATE
from swingwatch.phasor.names import shown
from swingwatch.phasor.signal_map import SignalMap, load_map

MAX_FILE_BYTES = 16 << 30  # also once unpacked
MAX_SENSORS = 100_000
MAX_SPAN_S = 366 * 86400
MAX_FILE_RATE = 12_000
BLOCK_CELLS = 1 << 19
UNITS = ("hz", "mhz", "pu", "rad/s", "deg", "rad")
ZEROS = "lost", "measured"
DECIMALS = {"point": ".", "comma": ","}
STATUS_CODES = ("hex", "decimal", "opc")
_OFFSET = re.compile(r"(?:UTC|GMT)? ?([-+])(\d\d?)(?:[:h]?(\d\d))?", re.IGNORECASE)
ZONE_HOURS = {"Z": 0, "UTC": 0, "GMT": 0, "CET": 1, "CEST": 2, "EET": 2, "EEST": 3, "EDT": -4}
ZONE_HOURS |= {"EST": -5, "CDT": -5, "MDT": -6, "MST": -7, "PDT": -7, "PST": -8}  # CST is several

Span = tuple[float, float]  # half-open, in seconds


class BadFile(Exception):
    """The message names the cause. Whoever opened the file adds its name."""


class NoRecording(BadFile):
    """It is some other kind of file, such as a note or a list of stations."""


class Unclear(BadFile):
    """It is a recording, but can be read in two ways."""


@dataclass(frozen=True, kw_only=True)
class Hints:
    """What a file may leave unsaid. Each is an option of `analyze`."""

    rate: float | None = None  # rows a second
    unit: str | None = None  # one of UNITS
    nominal: int | None = None  # Hz, of per-unit values
    status: str | None = None  # one of STATUS_CODES
    timezone: str | None = None
    day_first: bool | None = None
    zeros: str | None = None  # one of ZEROS, for a power or a current
    decimal: str | None = None  # one of DECIMALS
    time: str | None = None  # the heading of the column that has the times
    map: str | os.PathLike[str] | SignalMap | None = None  # it may give the others too

    @property
    def signal_map(self) -> SignalMap:
        assert isinstance(self.map, SignalMap)
        return self.map

    def __post_init__(self) -> None:
        if not isinstance(self.map, SignalMap):
            object.__setattr__(self, "map", load_map(Path(self.map)) if self.map else SignalMap())
        for name, value in self.signal_map.settings.items():
            if getattr(self, option := name.replace("dates", "day_first")) is None:
                object.__setattr__(self, option, _setting(name, value))
        if self.decimal not in (None, *DECIMALS):
            raise UserError(f"--decimal must be one of {', '.join(DECIMALS)}")
        if self.rate is not None and not MIN_RATE <= self.rate <= MAX_FILE_RATE:
            raise UserError(f"--rate must be from {MIN_RATE} to {MAX_FILE_RATE} rows a second")
        if self.unit not in (None, *UNITS):
            raise UserError(f"--unit must be one of {', '.join(UNITS)}")
        if self.nominal not in (None, 50, 60):
            raise UserError("--nominal must be 50 or 60")
        if self.status not in (None, *STATUS_CODES):
            raise UserError(f"--status must be one of {', '.join(STATUS_CODES)}")
        if self.zeros not in (None, *ZEROS):
            raise UserError(f"--zeros must be one of {', '.join(ZEROS)}")
        if self.timezone is not None and not zone_named(self.timezone):
            raise UserError(
                f"--timezone: {shown(self.timezone)} is no zone like Europe/Oslo or UTC-05:00"
            )


def _setting(name: str, value: str) -> object:
    try:
        if name == "dates":
            return {"day first": True, "month first": False}[value.lower().replace("-", " ")]
        if name in ("rate", "nominal"):
            number = float(value.replace(",", "."))
            return int(number) if number.is_integer() else number
    except (KeyError, ValueError):
        wanted = "day first or month first" if name == "dates" else "a number"
        raise UserError(f"the map's {name} must be {wanted}, not {shown(value)}") from None
    return value.lower() if name in ("decimal", "zeros") else value


@dataclass(frozen=True)
class Sensor:
    station: str
    channel: str
    digest: bytes = b""  # of all its values, where the reader saw them vary
    terminals: tuple[str, ...] = ()  # the line ends and units whose power it meters
    step_hz: float = 0  # to which its values are rounded, where the reader saw that
    stream: str = ""  # where a replay names it, as another may have a station of the same name
    idcode: int | None = None  # the station's own, where a file has it
    sender: int | None = None  # the IDCODE of a stream in which it has a name of its own
    alias: str = ""  # its name in these frames, if the station was renamed
    area: str = ""  # by the signal map
    same_as: str = ""  # the station of which it is a copy
    is_extra: bool = False  # it has only power or voltage


class SensorSource:
    """The sensors of one table or stream."""

    sensors: list[Sensor]
    spans: list[Span]  # the stretches that have samples, in order
    summary: str  # how it was understood: channels, units, rate
    zones: frozenset[tzinfo] = frozenset()  # in which the file wrote its times, if it says
    other_order: tuple[str, float] = "", 0  # if a date's was guessed: the other, and its shift in s

    def keep_to(self, rows: Sequence[int]) -> None:
        """This process will ask for no other rows."""

    def samples(self, rows: Sequence[int], start_s: float, end_s: float) -> Floats:
        """[row, sample] in absolute Hz at RATE_HZ, NaN where missing."""
        raise NotImplementedError

    def as_written(self, rows: Sequence[int], start_s: float, end_s: float) -> Floats | None:
        """[row, sample] in Hz over whole seconds, before resampling, if it has them so."""
        return None

    def terminals(self, rows: Sequence[int], start_s: float, end_s: float) -> Floats:
        """[MW, Mvar, kV or rad; each terminal of these rows; sample]. Only if they have any."""
        raise NotImplementedError

    def readings(self, rows: Sequence[int], start_s: float, end_s: float) -> Readings | None:
        """The same stations and terminals at the source's own rate, if it has them so."""
        return None

    def at_own_rates(self, rows: Sequence[int], start_s: float, end_s: float) -> list[Readings]:
        """The same in parts, if its signals have different times. `places` are in the whole."""
        return [own] if (own := self.readings(rows, start_s, end_s)) else []


def zone_named(text: str) -> tzinfo | None:
    """UTC-05:00 is five hours behind UTC, as everywhere but in POSIX."""
    try:
        if text.upper() in ZONE_HOURS:
            return timezone(timedelta(hours=ZONE_HOURS[text.upper()]))
        if match := _OFFSET.fullmatch(text):
            offset = timedelta(hours=int(match[2]), minutes=int(match[3] or 0))
            return timezone(-offset if match[1] == "-" else offset)
        return ZoneInfo(text)
    except (KeyError, ValueError, OSError):
        return None


@contextmanager
def read_as(kind: str) -> Iterator[None]:
    """Around a library's call. On a damaged file, these raise whatever they meet."""
    try:
        yield
    except (BadFile, OSError):
        raise
    except Exception as error:
        cause = str(error).partition("\n")[0][:100]
        raise BadFile(f"it cannot be read as {kind}: {cause}") from None


def block_rows(width: int) -> int:
    """How many to read at once. pandas has a cost for each column of each block."""
    return max(BLOCK_CELLS // width, 200)


def open_binary(path: Path) -> IO[bytes]:
    with path.open("rb") as file:
        is_gzip = file.read(2) == b"\x1f\x8b"
    return cast(IO[bytes], gzip.open(path)) if is_gzip else path.open("rb")


def plain_name(path: Path) -> Path:
    return Path(path.stem if path.suffix.lower() == ".gz" else path.name)
