"""COMTRADE recordings: a .cfg with its .dat, or one .cff."""

import io
import logging
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from datetime import tzinfo
from itertools import islice
from pathlib import Path
from typing import IO, Any

import comtrade
import numpy as np
import pandas as pd

from swingwatch.arrays import Flags, Floats
from swingwatch.phasor.codec.components import says_phase
from swingwatch.phasor.export import comtrade_row
from swingwatch.phasor.frequency import MAX_STREAM_RATE
from swingwatch.phasor.names import shown, some_of
from swingwatch.phasor.readers.columns import no_phasor_data
from swingwatch.phasor.readers.labels import MAINS, Label, parent_of, read_label
from swingwatch.phasor.readers.phasors import ANGLES
from swingwatch.phasor.readers.scratch import Matrix, Scratch
from swingwatch.phasor.readers.source import (
    BadFile,
    Hints,
    SensorSource,
    block_rows,
    open_binary,
    plain_name,
)
from swingwatch.phasor.readers.stamps import TimeColumn
from swingwatch.phasor.readers.survey import columns_in
from swingwatch.phasor.readers.table import tables
from swingwatch.phasor.readers.timeline import TOLERATED_SHARE, Series, row_positions, usual_step

MAX_CFG_BYTES = 32 << 20
MAX_LINE_BYTES = 8 << 20
PADDING = b"\x1a\0 \r\n"
NO_TIMESTAMP = 0xFFFFFFFF
MISSING_IN_ASCII = 99999, 999999  # the second in the fields of six digits that 1991 has
_NUMBER_TYPES = {"BINARY": "<i2", "BINARY32": "<i4", "FLOAT32": "<f4"}
_CFF_SECTION = re.compile(rb"--- *file type: *(\w+)", re.IGNORECASE)
_COUNTS = re.compile(r"(\d+) *A *, *(\d+) *D", re.IGNORECASE)
_BARE_PHASOR = re.compile(r"[VUI][012BC+]|[VUI]")
_PHASE = re.compile(r"((?i:L[123](?:L?[123])?)|[ABCRSTY]{1,2}|[abcrsty]{1,2}?)[Nn]?[ma]?")
_PHASES = {frozenset(own): own for own in ("A", "B", "C", "AB", "BC", "CA")}
_TIME_CODE = re.compile(
    r"^[ \t]*(?:ASCII|BINARY(?:32)?|FLOAT32)[ \t,]*\n.*\n(?:[^,\n]*\n)*([^,\n]*),", re.I | re.M
)
_ZONE = re.compile(r"^\s*([+-]?)(\d{1,2}(?:h\d\d)?)\s*$")
_STAMP_LINE = re.compile(r"^ *(\d+[-/.]\d+[-/.]\d+) *, *(\d+:\d\d?:\d\d?)(\.\d*)? *$", re.M)
STAT_BITS = {"SEC1": 6, "SEC2": 7, "SEC3": 8, "SORT": 12, "SYNC": 13, "PMUERR": 14, "DTVLD": 15}
_STAT_BIT = re.compile(rf"(?:(.*)[ _.:])?({'|'.join(STAT_BITS)})", re.IGNORECASE)

log = logging.getLogger(__name__)


def companion(path: Path, suffix: str) -> Path | None:
    """The file beside it that differs in this suffix only, in any case, gzipped or not."""
    wanted = plain_name(path).with_suffix(suffix).name.lower()
    found = (other for other in path.parent.iterdir() if plain_name(other).name.lower() == wanted)
    return min(found, default=None)


def read_comtrade(path: Path, scratch: Scratch, hints: Hints) -> list[SensorSource]:
    is_single = plain_name(path).suffix.lower() == ".cff"
    with open_binary(path) as file:
        text = _cfg_text(file).decode("utf-8-sig", "backslashreplace")
        text = _mended(re.sub(r"\r\n?", "\n", text).strip(PADDING.decode()))
        cfg = _parse_cfg(text)
        labels = dict(enumerate(_labels(cfg.analog_channels)))
        is_slow = max(rate for rate, _ in cfg.sample_rates) <= MAX_STREAM_RATE  # so no waveforms
        wanted = {*MAINS, "mw", *["voltage"] * is_slow}
        if not (hints.signal_map.rows or any(own.quantity in wanted for own in labels.values())):
            raise no_phasor_data(list(labels.values()))
        _name_unscaled(path.name, cfg.analog_channels)
        stations, bits = _status_words(cfg)
        data_path = path if is_single else companion(path, ".dat")
        if data_path is None:
            raise BadFile("its .dat file is not beside it")
        offset, marks = scratch.size, [np.empty((2, 0))]
        with file if is_single else open_binary(data_path) as data:
            for own, values in _chunks(cfg, data, list(labels), bits):
                marks.append(own)
                scratch.write(np.where(np.abs(values) > 1e30, np.nan, values).T.tobytes())
    start_s, doubts, zones = _start_s(cfg, text, hints)
    row_numbers, stamps = np.hstack(marks)
    if not len(stamps):
        raise BadFile("it has no samples")
    with np.errstate(all="ignore"):
        times_s = start_s + _elapsed_s(path.name, cfg, row_numbers, stamps, hints.rate)
    rows = np.flatnonzero(~np.isnan(times_s))
    if len(rows) < len(times_s) / 2 or not (np.abs(times_s[rows]) < 1e12).all():
        raise BadFile("it gives neither a sample rate nor a time for each row")
    if untimed := len(times_s) - len(rows):
        log.warning("%s: left out %d rows that have no usable timestamp", path.name, untimed)
    if cfg.frequency in (50, 60):
        hints = replace(hints, nominal=hints.nominal or int(cfg.frequency))
    every = dict(
        enumerate(
            [*labels.values(), *(Label(f"{s}:STAT", s, "flag", stem="STAT") for s in stations)]
        )
    )
    matrix = Matrix(scratch, offset, (len(times_s), len(every)))
    columns = columns_in(Series.of(matrix, rows, times_s[rows]), every)
    return tables(
        path.name, cfg.station_name or plain_name(path).stem, columns, hints, doubts, zones
    )


def _cfg_text(file: IO[bytes]) -> bytes:
    """All of a .cfg. Of a .cff, the CFG section, and the file is left at the start of its data."""
    lines, section = [], b"CFG"
    while section != b"DAT" and (line := file.readline(MAX_LINE_BYTES)):
        if file.tell() > MAX_CFG_BYTES:
            raise BadFile(f"its configuration is over {MAX_CFG_BYTES >> 20} MiB")
        if match := _CFF_SECTION.search(line):
            section = match[1].upper()
        elif section == b"CFG":
            lines.append(line)
    return b"".join(lines)


def _mended(text: str) -> str:
    """The library is strict about fields that are never used, and about commas in a name."""
    lines = [line.split(",") for line in text.split("\n")]
    if len(lines) < 3 or not (counts := _COUNTS.search(",".join(lines[1]))):
        return text
    has_year = len(lines[0]) > 2 and bool(re.fullmatch(r"\s*(?:\d{4})?\s*", lines[0][-1]))
    lines[0] = _with_one_name(lines[0], 0, 2 + has_year)
    analogs, digitals = (int(count[:7]) for count in counts.groups())
    for at, fields in enumerate(lines[2 : 2 + analogs + digitals], 2):
        if at - 2 >= analogs:
            lines[at] = _with_one_name(fields, 1, 5) if fields[-1].strip() else fields
            continue
        if len(fields) > 10 and np.isnan(pd.to_numeric(fields[5], "coerce")):  # not its gain
            fields = _with_one_name(fields, 1, 13 if len(fields) >= 13 else 10)
        lines[at] = fields[:8] + [field.strip() or "0" for field in fields[8:]]
    if lines[0][-1].strip() == "2013" and lines[-3][0].strip().upper() in ("ASCII", *_NUMBER_TYPES):
        lines.append(["0", "0"])  # the clock's quality
    return "\n".join(map(",".join, lines))


def _with_one_name(fields: list[str], place: int, count: int) -> list[str]:
    """Any fields beyond `count` are parts of the name at that place."""
    end = place + 1 + max(len(fields) - count, 0)
    return [*fields[:place], " ".join(map(str.strip, fields[place:end])), *fields[end:]]


def _parse_cfg(text: str) -> Any:
    """The library reads few forms of a date, so it is given one with as many decimals."""
    text = _STAMP_LINE.sub(lambda line: "01/01/2000,00:00:00" + (line[3] or ".0"), text)
    counts = _COUNTS.search(text)
    if not counts or max(map(len, counts.groups())) > 6:
        raise BadFile("it is not a COMTRADE configuration: line 2 must count the channels")
    cfg = comtrade.Cfg(ignore_warnings=True)
    lines = io.StringIO(text)
    try:
        cfg.read(lines)
    except (ValueError, TypeError, IndexError, OverflowError):
        line = lines.getvalue()[: lines.tell()].rstrip("\n").count("\n") + 1
        raise BadFile(f"line {line} does not follow the COMTRADE standard") from None
    if cfg.ft.upper() not in ("ASCII", *_NUMBER_TYPES):
        raise BadFile(f"its data format {shown(cfg.ft)} is not one of COMTRADE's")
    if not cfg.sample_rates:
        raise BadFile("it gives no sample rate")
    return cfg


def _labels(channels: list[Any]) -> list[Label]:
    """The circuit's field names the station wherever the channel's own name cannot."""
    labels, circuits = list(map(_label, channels)), defaultdict[str, set[str]](set)
    pairs = list(zip(channels, labels, strict=True))
    for channel in channels:
        circuits[channel.name].add(channel.ccbm)
    frequencies = [(c, own) for c, own in pairs if own.quantity == "frequency"]
    stations = {
        c.ccbm
        for c, own in frequencies or pairs
        if own.station == c.ccbm or len(circuits[c.name]) > 1
    } - {""}
    named = stations | {own.station for c, own in frequencies if c.ccbm not in stations}
    for at, (channel, own) in enumerate(pairs):
        if channel.ccbm in stations and parent_of(own.station, named) not in named:
            station = channel.ccbm + f" {own.station}" * (own.quantity != "frequency")
            labels[at] = replace(own, station=station, phasor=f"{channel.ccbm} {own.phasor}")
    return _with_phases(labels, channels, named)


def _with_phases(labels: list[Label], channels: list[Any], named: set[str]) -> list[Label]:
    """A phasor's name gets the phase from its field, where that matters and the name lacks it."""
    stations: dict[str, list[int]] = defaultdict(list)
    for at, own in enumerate(labels):
        if own.quantity in ("voltage", "current", *ANGLES):
            stations[parent_of(own.station, named)].append(at)
    found = labels.copy()
    for places in stations.values():
        phases = _phases([channels[at].ph for at in places])
        if _needs_phases([(labels[at], phase) for at, phase in zip(places, phases, strict=True)]):
            for at, phase in zip(places, phases, strict=True):
                if phase and not says_phase((own := labels[at]).name):
                    phasor = f"{own.phasor} phase {phase}"
                    found[at] = replace(own, phasor=phasor, stem=f"{own.stem} {phase}")
    return found


def _phases(fields: list[str]) -> list[str]:
    """Each of a station's as A, B, C, AB, BC or CA, or empty. Beside R or Y, a B is blue."""
    matches = (_PHASE.fullmatch(re.sub(r"\s|\b-", "", field)) for field in fields)
    marks = [match[1].upper().replace("L", "") if match else "" for match in matches]
    used = {*"".join(marks)}
    is_blue = used <= {*"RYB"} and used != {"B"}
    letters = str.maketrans("123RSTYB", "ABCABCB" + "BC"[is_blue])
    return [_PHASES.get(frozenset(mark.translate(letters)), "") for mark in marks]


def _needs_phases(halves: list[tuple[Label, str]]) -> bool:
    """Names that all differ have marks of their own, as IR has. Those pair no two phases wrongly,
    unless the voltages lack the phase of a current that is read."""
    voltages, currents = (
        {phase for own, phase in halves if own.quantity == kind} for kind in ("voltage", "current")
    )
    phasors = {(own.phasor, phase) for own, phase in halves if own.quantity not in ANGLES}
    if "" in (phases := voltages | currents) or len(phases) < 2:
        return False
    read = {"A"} if currents >= {*"ABC"} else currents
    is_lacking = len(voltages) == 1 or not voltages & currents
    repeats = len({name for name, _ in phasors}) < max(len(phasors), 3)
    return repeats or (is_lacking and not read <= voltages)


def _label(channel: Any) -> Label:
    name = channel.name
    if channel.ccbm and _BARE_PHASOR.fullmatch(name):
        name = f"{channel.ccbm}:{name}"
    label = read_label(name, unit_cell=channel.uu)
    if re.fullmatch("[+1PABC]a", channel.ph) and not label.unit:  # its values may show the unit
        label = replace(read_label(name, unit_cell="deg"), unit="")
    if re.fullmatch(r"[-+012PABC][ri]", channel.ph):
        note = "is a real or imaginary part: export magnitudes and angles"
        return replace(label, quantity="unused", by_name_only=False, note=note)
    is_noise = channel.ph.lower() in ("-m", "-a", "0m", "0a")  # a negative or zero sequence
    if is_noise or (label.quantity == "frequency" and channel.ph.lower() == "df"):
        return replace(label, quantity="unused", by_name_only=False)
    if label.quantity and not label.station:  # as in the standard's schema for phasor data
        return replace(label, station=channel.ccbm, by_name_only=False)
    if not label.quantity:
        note = "has no known quantity or unit: a --map can give them"
        return replace(label, quantity="unused", by_name_only=False, note=note)
    return replace(label, by_name_only=False)


def _status_words(cfg: Any) -> tuple[list[str], list[tuple[int, int, int]]]:
    """The stations whose STAT bits are status channels, and each one's (channel, station, bit)."""
    pairs = list(zip(cfg.analog_channels, _labels(cfg.analog_channels), strict=True))
    named = {c.ccbm: own.station for c, own in pairs if c.ccbm and own.quantity == "frequency"}
    known = {own.station for _, own in pairs if own.quantity != "unused"}
    stations: dict[str, int] = {}
    bits = []
    for number, channel in enumerate(cfg.status_channels):
        if match := _STAT_BIT.fullmatch(channel.name.strip()):
            name = named.get(channel.ccbm) or parent_of(match[1] or channel.ccbm, known)
            station = stations.setdefault(name, len(stations))
            bits.append((number, station, STAT_BITS[match[2].upper()]))
    return list(stations), bits


def _start_s(cfg: Any, text: str, hints: Hints) -> tuple[float, list[str], set[tzinfo]]:
    """In Unix seconds, or 0 without a date. The 2013 revision gives the zone."""
    codes = _TIME_CODE.search(text)
    if cfg.rev_year == "2013" and codes and (zone := _ZONE.match(codes[1])):
        hints = replace(hints, timezone=f"{zone[1] or '+'}{zone[2]}")
    if hints.day_first is None:
        hints = replace(hints, day_first=cfg.rev_year != "1991")
    line = _STAMP_LINE.search(text)
    clock = ":".join(part.zfill(2) for part in line[2].split(":")) if line else ""
    start = pd.Series([f"{line[1]} {clock}{line[3] or ''}" if line else ""])
    column = TimeColumn("", start, hints)
    start_s = float(column.seconds(column.readings(start))[0])
    if not start_s > 0:
        return 0.0, ["it has no start date"], set()
    return start_s, list(column.doubts), column.zones


def _chunks(
    cfg: Any, data: IO[bytes], columns: list[int], bits: list[tuple[int, int, int]]
) -> Iterator[tuple[Floats, Floats]]:
    """The library would hold the whole .dat in memory, and ignore a wrong count of rows."""
    channels = [cfg.analog_channels[column] for column in columns]
    gains, offsets = np.array([_primary_scale(channel) for channel in channels]).T[..., None]
    read = _ascii_rows if cfg.ft.upper() == "ASCII" else _binary_rows
    count, declared = 0, cfg.sample_rates[-1][1]
    for (numbers, stamps), analogs, digitals in read(cfg, data, block_rows(cfg.channels_count)):
        words = np.zeros((len({station for _, station, _ in bits}), len(stamps)))
        for channel, station, bit in bits:
            words[station] += (digitals[:, channel] > 0) * (1 << bit)
        count += len(stamps)
        with np.errstate(all="ignore"):
            values = np.concatenate([analogs[:, columns].T * gains + offsets, words])
        yield np.array([numbers, stamps], np.float64), values
    if abs(count - declared) > 1:  # some writers count from 0
        raise BadFile(f"it declares {declared} samples, but its data has {count}")


def _name_unscaled(name: str, channels: list[Any]) -> None:
    lost = (c for c in channels if not (c.a and np.isfinite([c.a, c.b]).all()))
    if names := [c.name for c in lost if _label(c).quantity != "unused"]:
        cause = "have a multiplier of 0, or a multiplier or offset that is no number"
        log.warning("%s: channels are unwatched, as they %s: %s", name, cause, some_of(names))


def _primary_scale(channel: Any) -> tuple[float, float]:
    """Gain and offset. A channel marked S is in the secondary units of its transformer."""
    is_transformed = _label(channel).quantity in ("voltage", "current", "mw", "mvar")
    if not is_transformed or channel.pors.strip().upper() != "S":
        return channel.a, channel.b
    if not (channel.primary > 0 and channel.secondary > 0):
        raise BadFile(f"{shown(channel.name)} is in secondary units, but has no transformer ratio")
    ratio = channel.primary / channel.secondary
    return channel.a * ratio, channel.b * ratio


def _elapsed_s(
    name: str, cfg: Any, numbers: Floats, stamps: Floats, told_rate: float | None
) -> Floats:
    """A declared rate gives the step, as the standard says. The stamps show the absent rows."""
    rates = {rate for rate, _ in cfg.sample_rates}
    if len(rates) > 1:
        raise BadFile("its sample rate changes; export each part by itself")
    known = np.isfinite(stamps) & (stamps != NO_TIMESTAMP)
    known[known] = ~_strays(stamps[known])
    wraps = (np.diff(stamps[known], prepend=0) < -(1 << 31)).cumsum()
    stamps_s = np.full(len(stamps), np.nan)
    stamps_s[known] = (stamps[known] + wraps * (1 << 32)) * cfg.time_base * cfg.timemult
    if not (rate := rates.pop()) > 0:
        return stamps_s
    times_s, stamps_s = row_positions(numbers) / rate, stamps_s[known]
    if (np.diff(stamps_s) > 0).any() and not _agree(stamps_s, times_s[known], rate):
        counted_s, true_rate = times_s[known], told_rate or rate
        times_s = np.full(len(known), np.nan)  # a row without a stamp has no sure place
        times_s[known] = counted_s[0] * rate / true_rate + _by_stamps_s(
            stamps_s - stamps_s[0], counted_s - counted_s[0], rate, told_rate
        )
    if (absent := round(np.nanmax(times_s) * rate) + 1 - len(times_s)) > 0 and not told_rate:
        log.warning("%s: %d rows are absent, and are left as gaps", name, absent)
    return np.asarray(times_s)


def _strays(stamps: Floats) -> Flags:
    """Single stamps that lie far from both neighbours. The fall after one would pass for a wrap."""
    if len(stamps) < 3 or not (np.diff(stamps) > 0).any():
        return np.zeros(len(stamps), np.bool_)

    def are_far(steps: Floats) -> Flags:
        return np.abs((steps + (1 << 31)) % (1 << 32) - (1 << 31)) > 100 * usual_step(
            np.diff(stamps)
        )

    falls = are_far(steps := np.diff(stamps)) & (steps < 0)
    inner = are_far(steps[:-1]) & are_far(steps[1:]) & ~are_far(stamps[2:] - stamps[:-2])
    return np.concatenate([falls[:1] & ~inner[:1], inner, falls[-1:] & ~inner[-1:]])


def _agree(stamps_s: Floats, counted_s: Floats, rate: float) -> bool:
    steps_s = np.diff(stamps_s)
    # Rounded stamps, which repeat, may be off by their own step.
    slack_s = usual_step(steps_s) * (np.mean(steps_s == 0) > TOLERATED_SHARE)
    return bool(np.ptp(stamps_s - counted_s) <= max(0.9 / rate, 1.01 * slack_s))


def _by_stamps_s(
    stamps_s: Floats, counted_s: Floats, rate: float, told_rate: float | None
) -> Floats:
    """For stamps that disagree with the count of rows."""
    steps_s = np.diff(stamps_s)
    step_s = usual_step(steps_s)
    if np.mean(steps_s < 0) <= TOLERATED_SHARE and np.mean(steps_s == 0) < 0.6:
        steps = np.rint(steps_s / step_s)
        is_even = np.abs(steps_s / step_s - steps).max() < 0.25
        # Writers mix up milliseconds, microseconds and nanoseconds, and some round the step.
        fits = any(abs(step_s * rate * unit - 1) < 0.05 for unit in (1, 1e3, 1e-3))
        if is_even and fits:
            is_exact = abs(step_s * rate - 1) < 1e-3  # then a long gap is measured, not counted
            steps = np.rint(steps_s * rate) if is_exact else steps
            return np.asarray(np.r_[0, steps.cumsum()] / rate)
        if is_even and told_rate and not _agree(stamps_s, counted_s * rate / told_rate, told_rate):
            return np.asarray(np.r_[0, steps.cumsum()] / told_rate)
        if not is_even and 0.5 < step_s * rate < 1.5:
            return stamps_s
    if told_rate:
        counted_s = counted_s * rate / told_rate
        # Stamps that span about the right time are too coarse, and not wrong: they show gaps.
        is_sound = 0.5 < np.ptp(stamps_s) / np.ptp(counted_s) < 2
        return stamps_s if is_sound and not _agree(stamps_s, counted_s, told_rate) else counted_s
    raise BadFile(
        f"it declares {rate:g} rows a second, but its timestamps disagree: give the true --rate"
    )


def _ascii_rows(cfg: Any, data: IO[bytes], most: int) -> Iterator[tuple[Any, Any, Any]]:
    """Sample numbers and stamps, analog channels and status channels."""
    lines, done = iter(lambda: data.readline(MAX_LINE_BYTES), b""), 0
    while chunk := list(islice(lines, most)):
        text = io.BytesIO(b"\n".join(line.strip(PADDING) for line in chunk))
        try:
            rows = pd.read_csv(text, header=None, dtype=float, skipinitialspace=True).to_numpy()
            rows = rows[:, range(2 + cfg.channels_count)]
        except pd.errors.EmptyDataError:
            continue
        except (ValueError, IndexError):
            where = f"from line {done + 1} of its data"
            raise BadFile(f"a row {where} is not {2 + cfg.channels_count} numbers") from None
        done += len(chunk)
        analogs, digitals = np.split(rows[:, 2:], [cfg.analog_count], axis=1)
        if len(rows):
            is_missing = np.isin(analogs, MISSING_IN_ASCII)
            yield rows[:, :2].T, np.where(is_missing, np.nan, analogs), digitals


def _binary_rows(cfg: Any, data: IO[bytes], most: int) -> Iterator[tuple[Any, Any, Any]]:
    number_type = np.dtype(_NUMBER_TYPES[cfg.ft.upper()])
    row = comtrade_row(number_type, cfg.analog_count, cfg.status_count)
    missing = np.finfo(np.float32).min if number_type.kind == "f" else np.iinfo(number_type).min
    while content := data.read(most * row.itemsize):
        count = len(content) // row.itemsize
        if content[count * row.itemsize :].strip(PADDING):
            raise BadFile("its data ends in the middle of a row")
        rows = np.frombuffer(content, row, count)
        if len(rows := rows[rows["number"] != 0x1A1A1A1A]):
            stamps = np.where(rows["stamp"] == NO_TIMESTAMP, np.nan, rows["stamp"])
            digitals = np.unpackbits(rows["status"].copy().view(np.uint8), 1, bitorder="little")
            analogs = np.where(rows["analogs"] == missing, np.nan, rows["analogs"])
            yield (rows["number"], stamps), analogs, digitals
