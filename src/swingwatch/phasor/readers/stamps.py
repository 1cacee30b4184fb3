"""Time columns as people write them, in seconds."""

import re
from datetime import tzinfo

import numpy as np
import pandas as pd

from swingwatch.arrays import Floats
from swingwatch.phasor.names import shown
from swingwatch.phasor.readers.source import ZONE_HOURS, BadFile, Hints, zone_named
from swingwatch.phasor.readers.timeline import moment

_STAMP = re.compile(
    r"""^\s* (?:0\ days)? (?P<date>|.*?\d) [ T_,]* (?<![\d:])
    (?P<hours>\d+) : (?P<minutes>[0-5]\d) : (?P<seconds>[0-6]\d) (?:[.,:](?P<fraction>\d+))? \s*
    (?:(?P<half>[ap])\.?m\b\.?)? \s*
    [(\[]? (?P<zone> (?:UTC|GMT)?\ ?[-+][\d:]+ | [A-Z][A-Z/_ ]*+ | ) (?:[)\]\[ ]\D*)? $""",
    re.IGNORECASE | re.ASCII | re.VERBOSE,
)
_ZONES = "|".join(ZONE_HOURS)
_IN_HEADING = re.compile(
    rf"(?<![A-Za-z])(?=((?i:UTC|GMT) ?[-+][\d:]+|[-+]\d\d:\d\d|[A-Z][A-Za-z]+(?:/[A-Z][\w-]+)+"
    rf"|{_ZONES}|(?<=_)(?i:{_ZONES}))(?![A-Za-z]))"
)
_UNCLEAR_ZONE = re.compile(
    r"(?<=[(\[])(?!DST)(?:[A-Z]{1,2}[SD]T|[ECMP]T|MES?Z)(?=[)\]])"
    r"|(?i:\b(?:\w+ (?:standard|daylight|summer)|eastern|central|mountain|pacific|european) time"
    r"|(?<=[(\[])(?:eastern|central|mountain|pacific)(?=[)\]]))"
)
_LONDON = re.compile("GMT (?:Standard|Daylight) Time")  # as Windows calls it, with its summer time
_NEGATIVE = re.compile(r"^(?:\N{MINUS SIGN}(.*)|\((.*)\)|(.*\d)-)$")
_THOUSANDS = r"[ '.](?=\d{3}[ '.,])|(?<=\d)[ '](?=\d{3}[-)]?$)"
_YEAR_LAST = re.compile(r"(\d\d?)[-/.](\d\d?)[-/.]\d{2,4}\b")
_UNIT = re.compile(r"(?<![a-z])(?:(ms|msec|millis\w*)|(us|µs|micros\w*)|(ns|nanos\w*))(?![a-z])")
_LONG_UNIT = re.compile(r"(?:[(\[_]| in )(?:(min|minutes?)|(h|hrs?|hours?))(?:[)\]]|\s*$)")
MINUTES_AND_SECONDS = r"\s*\d\d?:\d\d[.,]\d+\s*$"  # what a spreadsheet leaves of a stamp
# Day numbers from 1982 to 2119, as spreadsheets and MATLAB count them, and that of 1970.
DAY_NUMBERS = (30_000, 80_000, 25_569), (724_000, 774_000, 719_529)
LONGEST_STEP_DAYS = 0.002  # between day numbers, even if they are rounded
DOTNET_EPOCH_S = 62_135_596_800
HOUR_S, DAY_S = 3600, 86400


def numbers(cells: pd.Series) -> Floats:
    """Takes decimal points or commas, and a spreadsheet's formats. Anything else becomes NaN."""
    if not pd.api.types.is_numeric_dtype(cells):
        text = cells.astype(str).str.normalize("NFKC")
        has_points = (
            text.str.contains(r"\d\.\d+\)?-?$").mean() > text.str.contains(r"\d,\d+\)?-?$").mean()
        )
        text = text.str.replace("[ ',]" if has_points else _THOUSANDS, "", regex=True)
        text = text.str.replace(",", ".").str.replace(_NEGATIVE, r"-\1\2\3", regex=True)
        cells = pd.to_numeric(text, errors="coerce")
    values = np.array(cells, np.float64)
    values[np.abs(values) > 1e30] = np.nan
    return values


def over_minutes(times: Floats) -> Floats:
    """Seconds, also from a clock's digits: the second of the minute, or 221459.967 for 22:14:59."""
    leaps = np.abs(np.diff(times)) > 30
    if not leaps.any() or (times % 100 >= 61).any() or times.min() < 0 or times.max() >= 240_000:
        return times
    clock_s = times // 10_000 * HOUR_S + times // 100 % 100 * 60 + times % 100
    clock_s = np.unwrap(clock_s, period=60 if times.max() < 61 else DAY_S)
    # As a clock's digits, some leap is only the step into the next minute.
    is_clock = (np.abs(np.diff(clock_s))[leaps] < (2 if times.max() < 61 else 10)).any()
    return np.asarray(clock_s - 60 * min(clock_s.min() // 60, 0)) if is_clock else times


def _passes_midnight(times_s: Floats) -> bool:
    """Whether they are seconds of the day that start again."""
    is_of_a_day = times_s.min() >= 0 and times_s.max() <= DAY_S
    jumps_s = (steps_s := np.abs(np.diff(times_s)))[steps_s > DAY_S / 2]
    return bool(is_of_a_day and len(jumps_s) and jumps_s.min() > DAY_S - 60)


class TimeColumn:
    """Its first cells settle its form. Dates are read last, when all can show their order."""

    def __init__(self, heading: str, first: pd.Series, hints: Hints) -> None:
        first = first.dropna().astype(str)
        self.doubts: dict[str, None] = {}
        self.is_text = bool(first.str.contains(r"\d:\d\d").any())
        if self.is_text and not first.str.match(_STAMP).any():
            raise BadFile(
                f"the time {shown(first.iloc[0])} does not end in hours, minutes and seconds, as"
                " after a spreadsheet has saved it: use yyyy-mm-dd hh:mm:ss.000, or give --rate"
            )
        frames = numbers(first.str.extract(r"\d:\d\d:\d\d:(\d\d?)\s*$")[0])
        may_be_tenths = not first.str.contains(r"\d:\d\d:\d\d:\d\d").any()
        if not may_be_tenths and frames.max() < 60 and (np.diff(frames) < -8).any():
            raise BadFile(
                f"the time {shown(first.iloc[0])} seems to end in the number of its frame: use"
                " yyyy-mm-dd hh:mm:ss.000, or remove the times and give --rate"
            )
        self._scale_s, self._epoch_s = _numeric_form(heading, numbers(first))
        self.is_day_number, self._is_checked = self._scale_s == DAY_S, False
        clear = _IN_HEADING.findall(_LONDON.sub("", heading))
        named = map(zone_named, [hints.timezone or "", *clear])
        self._zone = next(filter(None, named), None)
        self._unclear_zone = "".join(_UNCLEAR_ZONE.findall(heading)[:1])
        self.zones: set[tzinfo] = set()
        self._day_first = hints.day_first
        self.other_order = "", 0.0
        self._days: dict[tuple[str, str], float] = {}  # a number for each date and zone, or NaN

    def readings(self, cells: pd.Series) -> Floats:
        """[2, row]: the seconds into a day, and that day's number. NaN if a cell has no time."""
        if not self.is_text:
            values = numbers(cells)
            self._check_day_numbers(values)
            return np.array([values * self._scale_s - self._epoch_s, np.zeros(len(cells))])
        codes, distinct = pd.factorize(cells.astype(str).fillna(""))
        found = np.array([self._reading(cell) for cell in distinct]).reshape(-1, 2)
        return np.asarray(np.where(np.isnan(found[:, 1]), np.nan, found.T)[:, codes])

    def _check_day_numbers(self, values: Floats) -> None:
        """The first cells may all be of one time. Only the step tells seconds from days."""
        if self.is_day_number and not self._is_checked:
            steps = np.diff(np.unique(values[np.isfinite(values)]))
            if len(steps) and np.median(steps) > LONGEST_STEP_DAYS:
                self._scale_s, self._epoch_s, self.is_day_number = 1, 0, False
        self._is_checked = True

    def _reading(self, cell: str) -> tuple[float, float]:
        if not (match := _STAMP.match(cell)):
            return np.nan, np.nan
        date, hours, minutes, seconds, fraction, half, zone = match.groups("")
        if (date, zone) not in self._days:
            is_date = not date or not pd.isna(pd.to_datetime([date], "coerce", format="mixed")[0])
            self._days[date, zone] = len(self._days) if is_date else np.nan
        hour = int(hours) % 12 + 12 * (half.lower() == "p") if half else int(hours)
        second = min(int(seconds), 59)  # a leap second clashes with the last, and both are dropped
        clock_s = hour * HOUR_S + int(minutes) * 60 + second + float(f"0.{fraction}")
        return clock_s, self._days[date, zone]

    def seconds(self, readings: Floats) -> Floats:
        """One tag's readings in the file's order, followed over midnight and daylight saving."""
        times_s, days = readings[0].copy(), list(self._days)
        groups = pd.DataFrame({"day": readings[1]}).groupby("day").indices if self.is_text else {}
        is_unzoned = False
        for number, rows in groups.items():
            date, written = days[int(number)]
            if not date:
                times_s[rows] = np.unwrap(times_s[rows], period=DAY_S)
            else:
                is_unzoned |= not (written or self._zone)
                times_s[rows] = self._in_utc(self._midnight_s(date) + times_s[rows], written)
        if not self.is_text and _passes_midnight(times_s):
            times_s = np.unwrap(times_s, period=DAY_S)
            times_s += DAY_S * (times_s.min() < 0)  # the newest row came first
        if self.is_day_number and self._zone:
            times_s = self._in_utc(times_s, "")
        if is_unzoned:
            self.doubts["times without a zone are taken as UTC (--timezone)"] = None
            after_s = times_s[1:][np.abs(np.abs(np.diff(times_s)) - HOUR_S) <= 1]
            if len(after_s := after_s[(after_s + 1) % HOUR_S <= 2]):
                raise BadFile(
                    f"its clock jumps an hour to {moment(after_s[0])[:-1]}, as daylight saving"
                    " does: name its zone, as in --timezone America/Chicago or --timezone UTC"
                )
        return np.asarray(times_s)

    def _midnight_s(self, date: str) -> float:
        return _day_s(date, bool(_YEAR_LAST.match(date)) and self._is_day_first(date))

    def _is_day_first(self, date: str) -> bool:
        """A number over 12 is a day. Failing that, days change sooner than months."""
        if self._day_first is None:
            dates = (_YEAR_LAST.match(own) for (own, _), n in self._days.items() if n >= 0)
            firsts, seconds = zip(
                *(map(int, match.groups()) for match in dates if match), strict=True
            )
            evidence = [(max(*own, 12), len(set(own))) for own in (firsts, seconds)]
            self._day_first = evidence[0] > evidence[1]
            if evidence[0] == evidence[1] and firsts != seconds:
                self._day_first = "/" not in date
                order, other = ("day", "month") if self._day_first else ("month", "day")
                self.doubts[f"{date} is read {order} first (--{other}-first)"] = None
                guessed, swapped = (
                    _day_s(date, first) for first in (order == "day", other == "day")
                )
                self.other_order = other, swapped - guessed
        return self._day_first

    def _in_utc(self, local_s: Floats, written: str) -> Floats:
        zone = zone_named(written.strip()) or self._zone
        if zone:
            self.zones.add(zone)
        elif unclear := written or self._unclear_zone:
            raise BadFile(f"the zone {shown(unclear)} is unclear: name it with --timezone")
        order = -1 if np.median(np.diff(local_s, append=local_s[-1])) < 0 else 1
        try:
            local = pd.to_datetime((local_s[::order] * 1e6).astype(np.int64), unit="us")
            in_utc = local.tz_localize(zone or "UTC", ambiguous="infer").tz_convert(None)
        except (ValueError, OverflowError):
            raise BadFile(
                f"daylight saving repeats or skips some of its times in {zone}:"
                " give their offset, as in --timezone UTC-05:00"
            ) from None
        return np.asarray(local_s + (in_utc - local).total_seconds()[::order])


def _day_s(date: str, day_first: bool) -> float:
    return float(pd.to_datetime([date], dayfirst=day_first, format="mixed")[0].timestamp())


def _numeric_form(heading: str, first: Floats) -> tuple[float, float]:
    """The unit in seconds, and what to subtract to reach Unix time."""
    if match := _UNIT.search(heading.lower()):
        return 1e-3 ** (match.lastindex or 0), 0
    if match := _LONG_UNIT.search(heading.lower()):
        return 60 ** (match.lastindex or 0), 0
    first = first[np.isfinite(first)]
    size = float(np.median(first)) if len(first) else 0
    for lowest, highest, epoch in DAY_NUMBERS:
        if lowest < size < highest and np.ptp(first) < 1e-4 * len(first):
            return DAY_S, epoch * DAY_S
    if 1.98e13 < size < 2.1e13:
        raise BadFile(
            f"the time {size:.0f} seems to be a date and a time run together: use yyyy-mm-dd"
            " hh:mm:ss.000, or remove the times and give --rate"
        )
    if 6e17 < size < 7e17:
        return 1e-7, DOTNET_EPOCH_S
    return next((unit for unit in (1e-9, 1e-6, 1e-3) if size * unit > 1e8), 1), 0
