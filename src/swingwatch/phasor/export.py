"""Writes raw runs as frames, CSV or COMTRADE, in one pass over the runs and in bounded memory."""

import csv
import io
import math
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, nullcontext
from datetime import UTC, datetime
from pathlib import Path
from typing import IO, Any

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import idcode_of
from swingwatch.phasor.raw import RawRun
from swingwatch.phasor.readers.frames import station_names, store_frames
from swingwatch.phasor.readers.scratch import Scratch

SLICE_S = 10
# For each station: a channel's name, its unit, and how CSV prints it.
CHANNELS = (
    ("Frequency", "Hz", "%.6f"),
    ("VoltageMag", "V", "%.7g"),
    ("VoltageAng", "deg", "%.6f"),
    ("Status", "", "%.0f"),
)
FORMULA_STARTS = ("=", "+", "-", "@", "\t", "\r", "\n")

Output = Path | IO[bytes]


def write_c37(runs: Iterable[RawRun], output: Output) -> None:
    """The frames byte for byte, each stream's after the configuration that decodes them."""
    current: dict[int, bytes] = {}
    with _opened(output) as file:
        for run in runs:
            idcode = idcode_of(run.configuration)
            known = current.get(idcode)
            if known != run.configuration and not (known and _same(known, run.configuration)):
                current[idcode] = run.configuration
                file.write(run.configuration)
            file.write(run.frames)


def spreadsheet_text(name: str) -> str:
    """A spreadsheet would run a name that begins like a formula."""
    return f"'{name}" if name.lstrip(" ").startswith(FORMULA_STARTS) else name


def write_csv(runs: Iterable[RawRun], output: Output) -> None:
    """One row for each time, in Unix seconds. Values are as sent; a missing one is empty."""
    table = _WideTable(runs)
    names = [
        spreadsheet_text(f"{station}:{channel}") + f" ({unit})" * bool(unit)
        for station in table.stations
        for channel, unit, _ in CHANNELS
    ]
    header = io.StringIO()
    csv.writer(header, lineterminator="\n").writerow(["time", *names])
    line = ",".join(["%.6f", *[form for *_, form in CHANNELS] * len(table.stations)]) + "\n"
    with _opened(output) as file:
        file.write(header.getvalue().encode())
        for times_s, values in table.slices():
            rows = np.column_stack([times_s, values]).tolist()
            file.write("".join(line % tuple(row) for row in rows).replace("nan", "").encode())


def write_comtrade(runs: Iterable[RawRun], cfg_path: Path) -> None:
    """The 2013 revision with FLOAT32 data, in UTC. The .dat file goes beside the .cfg."""
    table = _WideTable(runs)
    row = comtrade_row(np.dtype("<f4"), len(CHANNELS) * len(table.stations), 0)
    tick_us = max(math.ceil((table.last_s - table.first_s) * 1e6 / 4e9), 1)
    count, is_even = 0, table.rate > 0
    with cfg_path.with_suffix(".DAT" if cfg_path.suffix.isupper() else ".dat").open("wb") as file:
        for times_s, values in table.slices():
            rows = np.zeros(len(times_s), row)
            positions = np.arange(count, count + len(rows))
            elapsed_s = times_s - table.first_s
            is_even = is_even and bool((np.abs(elapsed_s - positions / table.rate) < 1e-4).all())
            rows["number"], rows["stamp"] = positions + 1, np.rint(elapsed_s * 1e6 / tick_us)
            rows["analogs"] = values
            file.write(rows.tobytes())
            count += len(rows)
    rates = ["1", f"{table.rate},{count}"] if is_even else ["0", f"0,{count}"]
    cfg_path.write_text(
        "\n".join(_cfg_lines(table, rates, tick_us)) + "\n", "utf-8", newline="\r\n"
    )


def comtrade_row(number_type: np.dtype[Any], analogs: int, status_bits: int) -> np.dtype[np.void]:
    status = "status", "<u2", (-(-status_bits // 16),)
    return np.dtype(
        [("number", "<u4"), ("stamp", "<u4"), ("analogs", number_type, (analogs,)), status]
    )


class _WideTable:
    """Every station's channels side by side. Quarantined frames have no place in time."""

    def __init__(self, runs: Iterable[RawRun]) -> None:
        columns: dict[tuple[str, str], int] = {}
        batches = (
            (run.stream, run.configuration, run.frames) for run in runs if not run.quarantined
        )
        stored = store_frames(batches, Scratch())
        self._parts = [
            (
                part,
                [
                    columns.setdefault((part.stream, name), len(columns))
                    for name in station_names(part.layout.configuration)
                ],
            )
            for part in stored
        ]
        names = Counter(name for _, name in columns)
        self.stations = [name if names[name] == 1 else f"{name} at {at}" for at, name in columns]
        every_s = np.concatenate([np.empty(0), *(part.times_s for part in stored)])
        self._slices = np.unique(every_s // SLICE_S).tolist()
        self.first_s, self.last_s = map(float, (every_s.min(), every_s.max()) if stored else (0, 0))
        rates = {part.layout.configuration.rate for part in stored}
        self.rate: int = max(rates.pop(), 0) if len(rates) == 1 else 0
        self.nominal_hz = stored[0].layout.configuration.stations[0].nominal_hz if stored else 60

    def slices(self) -> Iterator[tuple[Floats, Floats]]:
        """Times, and [time, channel]. Stamps within 0.1 ms of each other share a row."""
        for number in self._slices:
            parts = [
                (part.layout, part.between(number * SLICE_S, (number + 1) * SLICE_S), columns)
                for part, columns in self._parts
            ]
            times = [layout.times_s(frames) for layout, frames, _ in parts]
            every_s = np.sort(np.concatenate(times))
            times_s = every_s[np.diff(every_s, prepend=-1) > 1e-4]
            values = np.full((len(times_s), len(self.stations), len(CHANNELS)), np.nan)
            for (layout, frames, columns), own_s in zip(parts, times, strict=True):
                sent = layout.decode(frames)
                channels = (
                    sent.frequency_hz,
                    sent.magnitude_v,
                    np.degrees(sent.angle_rad),
                    sent.status,
                )
                rows = np.searchsorted(times_s, own_s, "right") - 1
                values[rows[:, None], columns] = np.stack(channels).T
            yield times_s, values.reshape(len(times_s), -1)


def _cfg_lines(table: _WideTable, rates: list[str], tick_us: int) -> list[str]:
    channels = [
        f"{station.replace(',', ' ')}:{channel},,,{unit or 'NONE'},1,0,0,-3.4e38,3.4e38,1,1,P"
        for station in table.stations
        for channel, unit, _ in CHANNELS
    ]
    start = datetime.fromtimestamp(table.first_s, UTC).strftime("%d/%m/%Y,%H:%M:%S.%f")
    return [
        "swingwatch,replay,2013",
        f"{len(channels)},{len(channels)}A,0D",
        *(f"{number},{channel}" for number, channel in enumerate(channels, 1)),
        str(table.nominal_hz),
        *rates,
        *(start, start, "FLOAT32", str(tick_us), "0,0", "0,0"),
    ]


def _same(one: bytes, other: bytes) -> bool:
    return layout_of(one).configuration == layout_of(other).configuration


def _opened(output: Output) -> AbstractContextManager[IO[bytes]]:
    return output.open("wb") if isinstance(output, Path) else nullcontext(output)
