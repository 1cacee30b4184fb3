"""Which of the columns that are named or written like times hold the times of measurement."""

import re
from collections.abc import Sequence

import numpy as np
import pandas as pd

from swingwatch.arrays import UNIX_TIMES_S, Floats
from swingwatch.phasor.readers.labels import is_near, read_label
from swingwatch.phasor.readers.source import BadFile, Hints
from swingwatch.phasor.readers.stamps import TimeColumn, numbers

Cells = Sequence[str]
UNEVENNESS = 0.02  # of the mean step. Rounding to milliseconds causes less
SHORTEST_STEP_S = 0.003  # between a PMU's frames

_ARRIVAL = re.compile(r"receiv|recv|arriv|logged|insert|ingest|(?<![a-z])rx", re.IGNORECASE)
_TIME_WORD = re.compile(
    r"(?:^|[^a-z]|(?-i:(?<=[a-z])(?=T)))(?:date)?time(?:stamp|tag|s|(?-i:(?=[A-Z])))?(?![a-z])"
    r"|(?-i:[a-z]Time|^[Tt]ime[A-Z])|^\W*(?:t|ts|m?s|secs?|seconds?|soc|utc|zeit|temps|tout)\b"
    r"|^t_",
    re.IGNORECASE,
)
_TIME_UNIT = re.compile(
    r"(?:[(\[]|(?<= in ))(?:(?:[mnuµ]|milli|micro|nano)?s(?:ec(?:ond)?s?)?|min(?:utes)?|h|hours)"
    r"[)\]]?$",
    re.IGNORECASE,
)
_PARTS = {
    "date": "date",
    "year": "year|yr|yyyy",
    "month": "month|mon",
    "day": "day|dd",
    "hour": "hours?|hr|hh|h",
    "minute": "minutes?|min",
    "second": "seconds?|secs?|ss|s",
    "ms": "milliseconds?|msecs?|ms",
    "us": "microseconds?|usecs?|us",
}


def time_parts(headings: Cells) -> dict[str, int]:
    """The columns of a time that is split into hours, minutes and seconds. Empty if none is."""
    found = {
        part: column
        for part, words in _PARTS.items()
        for column, heading in enumerate(headings)
        if re.fullmatch(rf"(?:{words})(?: ?[(\[].*)?", heading, re.IGNORECASE)
    }
    return found if {"hour", "minute", "second"} <= found.keys() else {}


def joined_stamps(parts: dict[str, int], frame: pd.DataFrame) -> pd.Series:
    """As one column would have them. A row that lacks a part has no time."""

    def whole(part: str, digits: int = 2) -> pd.Series:
        return pd.Series([f"{n:0{digits}.0f}" for n in numbers(frame[parts[part]])], frame.index)

    sizes_s = {"second": 1, "ms": 1e-3, "us": 1e-6}
    seconds = sum(size_s * numbers(frame[parts[p]]) for p, size_s in sizes_s.items() if p in parts)
    clock = whole("hour") + ":" + whole("minute") + [f":{s:09.6f}" for s in np.ravel(seconds)]
    if {"year", "month", "day"} <= parts.keys():
        year = whole("year").str.replace(r"^(?=\d\d$)", "20", regex=True)
        return year + "-" + whole("month") + "-" + whole("day") + " " + clock
    return (
        frame[parts["date"]].astype(str).str.split().str[0] + " " + clock
        if "date" in parts
        else clock
    )


def is_arrival(heading: str) -> bool:
    return bool(_ARRIVAL.search(heading))


def is_timed(heading: str) -> bool:
    """Whether it ends in a unit of time."""
    return bool(_TIME_UNIT.search(heading))


def likeliest(named: dict[int, tuple[Cells, Cells]]) -> list[int]:
    """Of columns of numbers, by their headings and first cells. Latimer has a time in its name."""
    ranks = {}
    for column, (headings, cells) in named.items():
        values = numbers(pd.Series(cells))
        steps = np.diff(values := values[np.isfinite(values)])
        is_word = any(map(_TIME_WORD.search, headings))
        runs = len(steps) < 3 or abs(np.sign(steps).sum()) > 0.8 * np.count_nonzero(steps)
        may_run = runs or not steps.any()  # many stations' rows may come before the next time
        is_frequency = values.any() and all(map(is_near, values[values != 0]))
        is_measured = any(read_label(own).quantity and not is_timed(own) for own in headings) or (
            is_frequency and not (runs and np.ptp(values) > 0.3)
        )
        if is_word or not is_measured:
            is_like = is_word or (runs and "time" in "".join(headings).lower())  # as unixtime is
            ranks[column] = is_like and may_run, runs, is_like
    best = max(ranks.values(), default=())
    return [column for column, rank in ranks.items() if rank == best]


def most_even(clocks: dict[int, tuple[str, Cells]]) -> int:
    """The first, unless another has clearly more even steps. Arrivals come in bursts."""
    order = sorted(clocks, key=lambda column: is_arrival(clocks[column][0]))
    unevenness = {column: _unevenness(*clocks[column]) for column in order}
    best = min(order, key=lambda column: np.nan_to_num(unevenness[column], nan=np.inf))
    return best if unevenness[best] < unevenness[order[0]] - UNEVENNESS else order[0]


def keeps_pace(column: tuple[str, Cells], arrivals: tuple[str, Cells]) -> bool:
    """Whether numbers run as a clock does, which a time error or a duration does not."""
    own_s, arrived_s = _seconds(*column), _seconds(*arrivals)
    if not (len(own_s) and len(arrived_s)) or own_s[0] >= UNIX_TIMES_S.start:
        return True
    steps_s = np.diff(own_s)
    runs = abs(np.sign(steps_s).sum()) >= 0.8 * np.count_nonzero(steps_s)
    # Many stations' rows may share a time, but then they arrive together too.
    least_s = min(len(own_s) * SHORTEST_STEP_S, np.ptp(arrived_s) / 2 - 0.1)
    return bool(runs and np.ptp(own_s) >= least_s)


def step_s(cells: Cells) -> float:
    """From the first of two times to the second. NaN if either cannot be read."""
    times_s = _seconds("", cells)
    return float(times_s[1] - times_s[0]) if len(times_s) == 2 else np.nan


def _seconds(heading: str, cells: Cells) -> Floats:
    try:
        times_s = TimeColumn(heading, own := pd.Series(cells), Hints()).readings(own)[0]
    except BadFile:
        return np.empty(0)
    return np.asarray(times_s[np.isfinite(times_s)])


def _unevenness(heading: str, cells: Cells) -> float:
    """NaN if the cells do not show the step."""
    steps_s = np.diff(np.unique(_seconds(heading, cells)))
    if len(steps_s) < 4 or np.median(steps_s) > 0.11:
        return np.nan
    return float(np.abs(steps_s - np.median(steps_s)).mean() / steps_s.mean())
