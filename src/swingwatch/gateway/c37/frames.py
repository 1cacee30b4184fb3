"""What the stream holds. docs/c37-output.md lists it.

C37.118 marks data as invalid for a whole station, so each thing that can be unknown by itself is
a station. FREQ means the grid's own frequency to every receiver, so it is always 0 Hz, as from a
PMU without a voltage. NaN would be plainer, but pypmu and its forks drop a frame that has it there.
"""

import math
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

from swingwatch.alarms.alarm import Alarm
from swingwatch.config import C37Output, NamedMode
from swingwatch.events.size import Size
from swingwatch.gateway.modes import Answer, KnownMode
from swingwatch.phasor.codec.configuration import Configuration, Station
from swingwatch.phasor.codec.framing import Kind, encode_frame
from swingwatch.record import Record, gravest_first

STAT_ABSENT = 0x8000  # "absent data tags have been inserted: do not use values"
CLOCK_FAILURE = 0xF << 24  # the time quality, above the fraction: "time not reliable"
ALARM_ANALOGS = ("ALARM_LEVEL", "AGE_S")
ALARM_BITS = ("ADVISORY", "ALERT", "EMERGENCY", "UNACKNOWLEDGED", "ESTIMATE", "QUIET", "OVERDUE")
SWING_ANALOGS = ("SWING_HZ", "AMPLITUDE_MHZ", "AMPLITUDE_MW", "CONFIRMED", "SOURCE_AREA")
VOLTAGE_ANALOGS = ("AMPLITUDE_MVAR", "AMPLITUDE_PCT")
MODE_ANALOGS = ("MODE_HZ", "DAMPING_PCT", "DAMPING_LOW", "DAMPING_HIGH", "AMPLITUDE_MHZ")
NOW_ANALOGS = (*MODE_ANALOGS, "WARNS", "AGE_S")
WHOLE_BAND = NamedMode(name="LEAST DAMPED", from_hz=0, to_hz=math.inf)

Values = Sequence[float | None] | None  # a station's analogs; None if it is invalid


@dataclass(frozen=True)
class Snapshot:
    """A record is None unless it is current: on time, and not yet due to be replaced."""

    window: Record | None
    ambient: Record | None
    alarms: Sequence[Alarm]
    is_time_in_doubt: bool = False
    modes: Sequence[KnownMode] = ()


class ResultFrames:
    def __init__(self, output: C37Output, named: Sequence[NamedMode]) -> None:
        self._bands = [WHOLE_BAND, *named]
        station = partial(Station, nominal_hz=output.nominal_hz, phasors=())
        names = [f"{series} {band.name}" for band in self._bands for series in ("W", "A")]
        stations = [
            station("ALARMS", 1, analogs=ALARM_ANALOGS, digital_words=1, bit_names=ALARM_BITS),
            station("SWING", 2, analogs=SWING_ANALOGS),
            *(station(name, n, analogs=MODE_ANALOGS) for n, name in enumerate(names, 3)),
            station("SWING VOLTAGE", len(names) + 3, analogs=VOLTAGE_ANALOGS),
        ]
        for band in self._bands:
            stations.append(station(f"N {band.name}", len(stations) + 1, analogs=NOW_ANALOGS))
        self.configuration = Configuration(output.idcode, tuple(stations), output.rate)

    def frame(self, tick: int, now: Snapshot) -> bytes:
        """`tick` counts frames since 1970."""
        configuration = self.configuration
        modes = (
            _mode(record, band) for band in self._bands for record in (now.window, now.ambient)
        )
        swing, voltage = _swing(now.window)
        values = [_alarms(now, tick / configuration.rate), swing, *modes, voltage]
        values += (_answer(now.modes, band) for band in self._bands)
        blocks = list(map(_block, configuration.stations, values))
        blocks[0] += _alarm_bits(now).to_bytes(2)
        second, step = divmod(tick, configuration.rate)
        fraction = round(step * configuration.time_base / configuration.rate)
        fraction |= CLOCK_FAILURE * now.is_time_in_doubt
        return encode_frame(Kind.DATA, configuration.idcode, b"".join(blocks), second, fraction)


def _block(station: Station, values: Values) -> bytes:
    numbers = [0, 0, *(values or [None] * len(station.analogs))]
    floats = (math.nan if number is None else number for number in numbers)
    return struct.pack(f">H{len(numbers)}f", 0 if values else STAT_ABSENT, *floats)


def _alarms(now: Snapshot, time_s: float) -> Values:
    if now.window is None:
        return None
    level = max((alarm.rank for alarm in now.alarms if alarm.ended_at is None), default=0)
    return level, time_s - now.window.window.end


def _alarm_bits(now: Snapshot) -> int:
    raised = {alarm.level.upper() for alarm in now.alarms if alarm.ended_at is None}
    if any(alarm.acknowledged_at is None for alarm in now.alarms):
        raised.add("UNACKNOWLEDGED")
    if now.window is None:
        raised.add("OVERDUE")
    elif now.window.modes:
        raised.add("ESTIMATE")
    elif now.window.reason == "quiet":
        raised.add("QUIET")
    return sum(1 << bit for bit, name in enumerate(ALARM_BITS) if name in raised)


def _swing(record: Record | None) -> tuple[Values, Values]:
    notices = [notice for notice in record.notices if notice.kind != "split"] if record else []
    if not notices:
        return None, None
    first = gravest_first(notices)[0]
    source = first.source_areas[0] if first.source_areas else None
    # One liar can inflate the largest reported size.
    size = Size.of(first, "amplitude" if first.confirmed_mhz is None else "confirmed")
    swing = first.frequency_hz, size.mhz, size.mw, first.confirmed, source
    return swing, (size.mvar, size.voltage_pct)


def _mode(record: Record | None, band: NamedMode) -> Values:
    """The least damped one in the band."""
    modes = [
        mode
        for mode in (record.modes if record else ())
        if mode.kind == "natural" and band.from_hz <= mode.frequency_hz < band.to_hz
    ]
    if not modes:
        return None
    mode = min(modes, key=lambda mode: mode.damping_pct)
    return mode.frequency_hz, mode.damping_pct, *mode.damping_interval_pct, mode.amplitude_mhz


def _answer(modes: Sequence[KnownMode], band: NamedMode) -> Values:
    """The current one in the band that warns, or else is least damped."""

    def safety(now: Answer) -> tuple[bool, float]:
        middle_pct = sum(now.damping_range_pct) / 2
        return not now.warns, middle_pct if now.damping_pct is None else now.damping_pct

    current = (each.answer for each in modes if each.is_current and each.kind == "natural")
    if not (inside := [now for now in current if band.from_hz <= now.frequency_hz < band.to_hz]):
        return None
    now = min(inside, key=safety)
    figures = now.frequency_hz, now.damping_pct, *now.damping_range_pct, now.amplitude_mhz
    return *figures, now.warns, now.age_s
