"""NPZ recordings: `freq_hz` and perhaps `angle_rad`, with `area_of_sensor` and `rate`."""

import math
from collections.abc import Sequence
from pathlib import Path
from tokenize import TokenError
from typing import IO, Any
from zipfile import ZipFile

import numpy as np
from numpy.lib import format as npy
from numpy.typing import NDArray

from swingwatch.arrays import Floats
from swingwatch.phasor.frequency import in_absolute_hz
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.phasor.readers.source import (
    MAX_FILE_BYTES,
    MAX_SENSORS,
    TOO_LARGE,
    BadFile,
    Sensor,
    SensorSource,
    open_binary,
)
from swingwatch.phasor.readers.timeline import checked_rate
from swingwatch.phasor.resample import columns_of

COPY_BYTES = 4 << 20
SMALL_ARRAY_BYTES = 256 * MAX_SENSORS


def read_npz(path: Path, scratch: Scratch) -> list[SensorSource]:
    with open_binary(path) as file, ZipFile(file) as archive:
        names = archive.namelist()
        for key in ("freq_hz", "area_of_sensor", "rate"):
            if f"{key}.npy" not in names:
                raise BadFile(f"it is an NPZ file without the array {key!r}")
        return [_Npz(archive, scratch)]


class _Npz(SensorSource):
    def __init__(self, archive: ZipFile, scratch: Scratch) -> None:
        self._rate = _rate(_small_array(archive, "rate"))
        stations = _stations(_small_array(archive, "area_of_sensor"))
        self.sensors = [Sensor(station, str(row)) for row, station in enumerate(stations)]
        self._frequency = _Matrix(archive, "freq_hz", len(stations), scratch)
        self._angle = None
        if "angle_rad.npy" in archive.namelist():
            self._angle = _Matrix(archive, "angle_rad", len(stations), scratch)
            if self._angle.shape != self._frequency.shape:
                raise BadFile("angle_rad and freq_hz differ in shape")
        self.spans = [(0.0, self._frequency.shape[1] / self._rate)]
        self.summary = (
            f"frequency in Hz{', angle in rad' * bool(self._angle)}; {self._rate} a second"
        )

    def samples(self, rows: Sequence[int], start_s: float, end_s: float) -> Floats:
        span = math.floor(start_s) * self._rate, math.ceil(end_s) * self._rate
        angle_rad = self._angle.read(rows, *span) if self._angle else None
        absolute_hz = in_absolute_hz(self._frequency.read(rows, *span), angle_rad, self._rate)
        return absolute_hz[:, columns_of(start_s, end_s)]


class _Matrix:
    def __init__(self, archive: ZipFile, key: str, sensors: int, scratch: Scratch) -> None:
        self._scratch, self._offset = scratch, scratch.size
        with archive.open(f"{key}.npy") as member:
            self.shape, self._by_columns, self._dtype = _header(member, key)
            if self._dtype.kind not in "fiu":
                raise BadFile(f"{key} holds {self._dtype}, not real numbers")
            if len(self.shape) != 2 or self.shape[0] != sensors or self.shape[1] < 1:
                raise BadFile(
                    f"{key} has shape {self.shape}, but must be [sensor, sample] with a row for"
                    f" each of the {sensors} entries of area_of_sensor"
                )
            size = math.prod(self.shape) * self._dtype.itemsize
            if size > MAX_FILE_BYTES:
                raise BadFile(TOO_LARGE)
            while content := member.read(min(COPY_BYTES, self._offset + size - scratch.size)):
                scratch.append(content)
        if scratch.size - self._offset < size:
            raise BadFile(f"{key} is cut short")

    def read(self, rows: Sequence[int], first: int, end: int) -> Floats:
        values = np.full((len(rows), end - first), np.nan)
        low, high = max(first, 0), min(end, self.shape[1])
        if low < high:
            values[:, low - first : high - first] = self._stored(rows, low, high)
        return values

    def _stored(self, rows: Sequence[int], low: int, high: int) -> NDArray[Any]:
        if self._by_columns:
            view = self._scratch.view()
            return np.ndarray(self.shape, self._dtype, view, self._offset, order="F")[
                rows, low:high
            ]
        # A mapping would bring in far more of each long row than the span.
        size = self._dtype.itemsize
        offsets = (self._offset + (row * self.shape[1] + low) * size for row in rows)
        content = b"".join(self._scratch.read(offset, (high - low) * size) for offset in offsets)
        return np.frombuffer(content, self._dtype).reshape(len(rows), -1)


def _header(member: IO[bytes], key: str) -> tuple[tuple[int, ...], bool, np.dtype[Any]]:
    try:
        if npy.read_magic(member) == (1, 0):
            return npy.read_array_header_1_0(member)
        return npy.read_array_header_2_0(member)
    except (ValueError, SyntaxError, TokenError):
        raise BadFile(f"{key} is not a NumPy array") from None


def _small_array(archive: ZipFile, key: str) -> NDArray[Any]:
    with archive.open(f"{key}.npy") as member:
        shape, _, dtype = _header(member, key)
        count = math.prod(shape)
        if count > MAX_SENSORS or count * dtype.itemsize > SMALL_ARRAY_BYTES:
            raise BadFile(f"{key} is too large: the limit is {MAX_SENSORS} sensors")
        if dtype.kind not in "fiuU" or count < 1 or dtype.itemsize < 1:
            raise BadFile(f"{key} must hold plain numbers")
        content = member.read(count * dtype.itemsize)
    if len(content) < count * dtype.itemsize:
        raise BadFile(f"{key} is cut short")
    return np.frombuffer(content, dtype)


def _rate(array: NDArray[Any]) -> int:
    if len(array) != 1 or array.dtype.kind == "U":
        raise BadFile("rate must be one number")
    rate = checked_rate(float(array[0]))
    if abs(float(array[0]) - rate) > 1e-5 * rate:
        raise BadFile(f"rate is {array[0]:g}, but must be a whole number of samples a second")
    return rate


def _stations(areas: NDArray[Any]) -> list[str]:
    if areas.dtype.kind == "U":
        return [str(area) for area in areas]
    if not (np.isfinite(areas).all() and (areas >= 0).all() and (areas == np.rint(areas)).all()):
        raise BadFile("area_of_sensor must hold whole numbers from 0")
    return [str(int(area)) for area in areas]
