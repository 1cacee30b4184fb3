"""Time columns as people write them, in seconds."""

import re
from collections.abc import Hashable

import numpy as np
import pandas as pd

from swingwatch.arrays import Floats
from swingwatch.phasor.readers.source import ZONE_HOURS, BadFile, Hints, shown, zone_named
from swingwatch.phasor.readers.timeline import moment

_STAMP = (
    r"(?i)^(.*?\d:\d\d:\d\d)(?:[.,:]([0-9]+))?\s*([ap]m\b)?\s*(.*)$"  # and fraction, half, zone
)
_IN_HEADING = re.compile(
    rf"(?<![A-Za-z])(?:(?:UTC|GMT) ?[-+][\d:]+|[-+]\d\d:\d\d|[A-Z][a-z]+/[A-Z]\w+"
    rf"|{'|'.join(ZONE_HOURS)})(?![A-Za-z])"
)
_NEGATIVE = re.compile(r"^(?:\N{MINUS SIGN}(.*)|\((.*)\)|(.*\d)-)$")
_YEAR_LAST = r"^(\d\d?)([-/.])(\d\d?)[-/.]\d{2,4}\b"
_UNIT = re.compile(r"(?<![a-z])(ms|msec|millis\w*|us|µs|micros\w*|ns|nanos\w*)(?![a-z])", re.I)
_UNIT_S = {"ms": 1e-3, "mil": 1e-3, "us": 1e-6, "µs": 1e-6, "mic": 1e-6, "ns": 1e-9, "nan": 1e-9}
# Day numbers from 1982 to 2119, as spreadsheets and MATLAB count them, and that of 1970.
DAY_NUMBERS = (30_000, 80_000, 25_569), (724_000, 774_000, 719_529)
DOTNET_EPOCH_S = 62_135_596_800
_EPOCH = pd.Timestamp(0, unit="s", tz="UTC")
HOUR_S, DAY_S = 3600, 86400


class OtherDateOrder(Exception):
    """A later date showed that day and month were taken the wrong way round."""

    def __init__(self, day_first: bool) -> None:
        self.day_first = day_first


def numbers(cells: pd.Series) -> Floats:
    """Takes decimal points or commas, and a spreadsheet's formats. Anything else becomes NaN."""
    if not pd.api.types.is_numeric_dtype(cells):
        text = cells.astype(str).str.normalize("NFKC")
        has_points = (
            text.str.contains(r"\d\.\d+\)?-?$").mean() > text.str.contains(r"\d,\d+\)?-?$").mean()
        )
        text = text.str.replace("[ ',]" if has_points else "[ '.](?=\\d{3}[ '.,])", "", regex=True)
        text = text.str.replace(",", ".").str.replace(_NEGATIVE, r"-\1\2\3", regex=True)
        cells = pd.to_numeric(text, errors="coerce")
    values = np.array(cells, np.float64)
    values[np.abs(values) > 1e30] = np.nan
    return values


class TimeColumn:
    """Settles the column's form on its first cells. A cell that does not fit it becomes NaN."""

    def __init__(self, heading: str, first: pd.Series, hints: Hints) -> None:
        first = first.dropna().astype(str).str.strip()
        self._hints = hints
        self._is_text = bool(first.str.contains(r"\d:\d\d").any())
        if self._is_text and not first.str.match(_STAMP).any():
            raise BadFile(
                f"the time {shown(first.iloc[0])} lacks its hours or seconds, as after a"
                " spreadsheet has saved it: use the format yyyy-mm-dd hh:mm:ss.000, or give --rate"
            )
        self._scale_s, self._epoch_s = _numeric_form(heading, numbers(first))
        self._is_time_of_day = bool(first.str.match(r"\d+:").any())
        in_heading = _IN_HEADING.search(heading)
        self._zone = zone_named(hints.timezone or (in_heading[0] if in_heading else ""))
        self._is_zoned = bool(self._zone) or not self._is_text or self._is_time_of_day
        self._dates: set[str] = set()
        self._day_first = hints.day_first
        self._last: dict[Hashable, tuple[float, float, bool]] = {}

    def readings(self, cells: pd.Series) -> Floats:
        """[2, row]. The two differ in the hour that the end of daylight saving repeats."""
        if not self._is_text:
            return np.tile(numbers(cells) * self._scale_s - self._epoch_s, (2, 1))
        codes, distinct = pd.factorize(cells.astype(str).fillna(""))
        parts = pd.Series(distinct).str.strip().str.extract(_STAMP).fillna("")
        # A leap second clashes with the one before it, and both are dropped.
        clocks = (parts[0].str.replace(r":60$", ":59", regex=True) + " " + parts[2]).str.strip()
        seconds = np.full((2, len(parts)), np.nan)
        for written, rows in parts.groupby(3).indices.items():
            places, wholes = pd.factorize(clocks.iloc[rows])
            seconds[:, rows] = self._whole_seconds(pd.Series(wholes), written)[:, places]
        return np.asarray((seconds + ("0." + parts[1] + "0").to_numpy(float))[:, codes])

    def in_sequence(self, readings: Floats, series: Hashable) -> Floats:
        """Follows one series of readings over midnight and changes of daylight saving."""
        early, late = readings
        if not self._is_text or not len(early):
            return np.asarray(early)
        newest_first = np.median(np.diff(early[:64], append=early[:64][-1])) < 0
        last_s, days_s, is_late = self._last.get(series, (early[0], 0.0, bool(newest_first)))
        steps_s = np.diff(early, prepend=last_s)
        days = -np.cumsum(np.rint(steps_s / DAY_S)) * self._is_time_of_day
        jumps = np.abs(np.abs(steps_s) - HOUR_S) <= 1
        on_the_hour = np.abs((early + 1) % HOUR_S - 1) <= 1
        if not self._is_zoned and (jumps & on_the_hour).any():
            raise BadFile(
                f"its clock jumps an hour to {moment(early[jumps][0])[:-1]}, as daylight saving"
                " does: name its zone, as in --timezone America/Chicago or --timezone UTC"
            )
        are_late = (np.cumsum(jumps & (early != late)) % 2 == 1) ^ is_late
        self._last[series] = early[-1], days_s + days[-1] * DAY_S, bool(are_late[-1])
        return np.asarray(np.where(are_late, late, early) + days_s + days * DAY_S)

    def doubts(self) -> list[str]:
        found = [] if self._is_zoned else ["times without a zone are taken as UTC (--timezone)"]
        if self._hints.day_first is None and len(self._dates) == 1 and not self._order_told():
            order, other = ("day", "month") if self._day_first else ("month", "day")
            found.append(f"{min(self._dates)} is read {order} first (--{other}-first)")
        return found

    def _whole_seconds(self, clocks: pd.Series, written_zone: str) -> Floats:
        zone = zone_named(written_zone.strip("()[]")) if written_zone else None
        self._is_zoned |= bool(zone)
        if written_zone.isupper() and written_zone.isalpha() and not (zone or self._zone):
            raise BadFile(f"the zone {shown(written_zone)} is unclear: name it with --timezone")
        if self._is_time_of_day:
            clocks = ("1970-01-01 " + clocks).where(clocks != "")
        self._settle_order(clocks)
        local = pd.to_datetime(
            clocks, format="mixed", dayfirst=bool(self._day_first and self._dates), errors="coerce",
            utc=True,
        ).dt.tz_localize(None).dt.as_unit("s")  # fmt: skip
        both = (
            local.dt.tz_localize(zone or self._zone or "UTC", np.full(len(local), dst), "NaT")
            for dst in (True, False)
        )
        return np.array([(at - _EPOCH).dt.total_seconds() for at in both])

    def _settle_order(self, clocks: pd.Series) -> None:
        self._dates |= {m[0] for c in clocks.dropna() if (m := re.match(_YEAR_LAST, c))}
        if self._dates and self._hints.day_first is None:
            told = self._order_told()
            if self._day_first is None:
                self._day_first = told[0] if told else "/" not in min(self._dates)
            elif told and told[0] != self._day_first:
                raise OtherDateOrder(told[0])

    def _order_told(self) -> list[bool]:
        """A number over 12 is a day. Failing that, days change sooner than months."""
        firsts, seconds = zip(
            *(map(int, re.split("[-/.]", d)[:2]) for d in self._dates), strict=True
        )
        if max(firsts + seconds) > 12:
            return [max(firsts) > max(seconds)]
        if len(set(firsts)) != len(set(seconds)):
            return [len(set(firsts)) > len(set(seconds))]
        return [bool(self._day_first)] * (firsts == seconds)


def _numeric_form(heading: str, first: Floats) -> tuple[float, float]:
    """The unit in seconds, and what to subtract to reach Unix time."""
    first = first[np.isfinite(first)]
    if match := _UNIT.search(heading):
        unit = match[1].lower()
        return _UNIT_S.get(unit[:3]) or _UNIT_S[unit[:2]], 0
    size = float(np.median(first)) if len(first) else 0
    for lowest, highest, epoch in DAY_NUMBERS:
        if lowest < size < highest and np.ptp(first) < 1e-4 * len(first):
            return DAY_S, epoch * DAY_S
    if 6e17 < size < 7e17:
        return 1e-7, DOTNET_EPOCH_S
    return next((unit for unit in (1e-9, 1e-6, 1e-3) if size * unit > 1e8), 1), 0
