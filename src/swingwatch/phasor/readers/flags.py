"""Columns that mark samples as bad: which of their values are good, and what they rule out."""

import math
import re
import unicodedata
from collections import defaultdict
from collections.abc import Sequence

import numpy as np
import pandas as pd

from swingwatch.arrays import Flags, Floats, Ints
from swingwatch.phasor.codec.data import STAT_TIME_ERROR
from swingwatch.phasor.readers.labels import MAINS
from swingwatch.phasor.readers.source import Hints, block_rows
from swingwatch.phasor.readers.survey import Column
from swingwatch.phasor.readers.timeline import Series
from swingwatch.phasor.signal_map import UNCLEAR
from swingwatch.phasor.validity import GOOD_BITS, STAT_MODIFIED, filled_in, status_faults

CODES = {"decimal": "STAT", "hex": "STAT hex", "opc": "OPC"}  # by --status, and in a map
IN_HEX = 1 << 40  # added to a value whose spelling shows its base
BAD = -IN_HEX  # what a word such as "Bad" becomes. One such as "Good" becomes NaN
INVALID, OPC_GOOD = 0x8000, 192
UA_UNCERTAIN = 1 << 30  # OPC UA's codes have 32 bits, and from this one on they are not good
MAX_VALUES = 4096  # that are kept of one flag
_GOOD = re.compile(
    r"good.*|ok|normal|valid|nan|locked|online|healthy|in[ _]service|no[ _]error|trigger(?:ed)?"
    r"|(?:in[ _])?sync(?:ed|hroni[sz]ed)?|"
)
_TRUTHS = {"true": True, "t": True, "yes": True, "y": True}
_TRUTHS |= {"false": False, "f": False, "no": False, "n": False}
_STATUS = re.compile(r"(?i)(?<!quality.)(?:stat(?:us)?|flags?|word|(?<![a-z])sf?)$|^stat|^flag")
_SAYS_BAD = re.compile(r"(?i)(?:invalid|questionable|not[ _]?(?:good|valid))$")
_SAYS_GOOD = re.compile(r"(?i)(?<!data)(?<!data[ _.-])(?:good|valid)$")  # C37.118's own is 0 if so
_HEX = re.compile(r"0x([0-9a-f]{1,8})|((?=.*\d)(?=.*[a-f])[0-9a-f]{1,8}|f{4,8})")
_NUMBER = re.compile(r"[-+]?\d{1,12}(?:[.,]\d+)?(?:e[-+]\d\d?)?", re.ASCII)
_THOUSANDS = re.compile(r"-?\d\d?[.,\s'\N{RIGHT SINGLE QUOTATION MARK}]\d{3}")


def flag_values(cells: pd.Series, heading: str, good: str) -> Floats:
    """`good` is the map's cell, which may list words."""
    places, distinct = pd.factorize(cells.to_numpy(object))
    words = [unicodedata.normalize("NFKC", str(cell)).strip().lower() for cell in distinct]
    has_no_decimals = any(map(str.isdigit, words))

    def value_of(word: str) -> float:
        if _THOUSANDS.fullmatch(word) and (has_no_decimals or not word.endswith("000")):
            return int(word[:-4] + word[-3:])
        if re.fullmatch("[01]{16}", word):
            return IN_HEX + int(word, 2)
        if match := _HEX.fullmatch(word):
            return IN_HEX + int(match[1] or match[2], 16)
        if _NUMBER.fullmatch(word):
            return float(word.replace(",", "."))
        if _GOOD.fullmatch(word) or f" {word} " in f" {good.lower()} ":
            return math.nan
        if word in _TRUTHS and re.search("(?i)flags?$", heading):  # raised for good or for bad
            return _TRUTHS[word]
        is_good = _TRUTHS.get(word) == (not _SAYS_BAD.search(heading))
        return math.nan if is_good else BAD

    return np.asarray(np.array([*map(value_of, words), math.nan])[places])


def set_flags(columns: list[Column], hints: Hints) -> None:
    """A flag covers the columns of its station or line, or all if it names none."""
    owned: dict[str, list[Column]] = defaultdict(list)
    for flag in (column for column in columns if column.quantity == "flag"):
        owned[flag.signal.station].append(flag)
    for column in (column for column in columns if column.quantity not in ("flag", "unused")):
        owners = {"", column.label.name, column.label.station, column.signal.station}
        column.flags = [flag for owner in owners for flag in owned.get(owner, [])]
    values = _values_of({flag for column in columns for flag in column.flags})
    by_name = {(column.series, column.label.name): column for column in columns}
    for flag in values:
        name = flag.label.name.removesuffix("Status") + GOOD_BITS
        if bits := by_name.get((flag.series, name)):
            flag.good_bits, own = bits, np.array([*values[flag]])
            values[flag] = set(heeded(own, np.full_like(own, bits.typical)).tolist())
    of_mains = {flag for column in columns if column.quantity in MAINS for flag in column.flags}
    replayed = {c.label.name.removesuffix("VoltageAng (deg)") + "Status" for c in columns}
    alike: dict[str, list[Column]] = defaultdict(list)
    for flag in (column for column in columns if column.quantity == "flag"):
        heading = (flag.label.type or flag.label.stem).replace(flag.label.station, "", 1)
        is_replayed = flag.label.name in replayed
        alike["stat" if is_replayed else heading.strip(" _.:/-").lower()].append(flag)
    for heading, flags in alike.items():
        good, note = _good(heading, [values[f] for f in flags if f in values and not f.said.good])
        if is_status := bool(_STATUS.search(heading)):
            good = CODES.get(hints.status or "", good)
        for flag in flags:
            flag.settle(good=flag.said.good or good)
            if flag not in values or (
                flag.signal.good == UNCLEAR and is_status and flag not in of_mains
            ):
                flag.settle(quantity="unused", good="")  # it is a line's, or a breaker's
            elif flag.signal.good == UNCLEAR:
                flag.settle(note=note)
    used = [flag for flag in values if flag.quantity == "flag" and flag.signal.good != UNCLEAR]
    if all(ruled_out(flag.signal.good, np.array([*values[flag]])).all() for flag in used):
        for flag in (flag for flag in used if flag.said.good or values[flag] == {BAD}):
            flag.settle(good=UNCLEAR, note="has no value or word that is known to mean good")
        for flag in (flag for flag in used if flag.signal.good.startswith("STAT")):
            words = _words(flag.signal.good, np.array([*values[flag]]))
            if (words & STAT_TIME_ERROR == STAT_TIME_ERROR).all():
                flag.settle(good=UNCLEAR, note="always has a time error over 10 ms, or unknown")
    for column in columns:
        column.flags = [flag for flag in column.flags if flag.quantity == "flag"]


def _values_of(flags: set[Column]) -> dict[Column, set[float]]:
    """From every row, since one value may show the code."""
    found: dict[Column, set[float]] = {flag: set() for flag in flags}
    by_series: dict[Series, list[Column]] = defaultdict(list)
    for flag in flags:
        by_series[flag.series].append(flag)
    for series, own in by_series.items():
        places, step = np.array([[flag.place] for flag in own]), block_rows(series.matrix.shape[1])
        for first in range(0, len(series.rows), step):
            block = series.matrix.mapped(first)[series.rows[first : first + step], places]
            for flag, values in zip(own, block, strict=True):
                distinct = np.unique(values)[: max(MAX_VALUES - len(found[flag]), 0)].tolist()
                found[flag].update(math.nan if math.isnan(value) else value for value in distinct)
    return found


def _good(heading: str, columns: Sequence[set[float]]) -> tuple[str, str]:
    """For the flags under one heading, from all that each holds. Or ?, and the two readings."""
    values = set[float]().union(*columns) - {BAD, math.nan}
    plain = np.array(sorted(value for value in values if value < IN_HEX))
    if re.search("(?i)time[ _]?qual", heading):
        return "0 1 2 3 4 5 6 7 8", ""  # C37.118's codes for a clock within 10 ms
    if values <= {0, 1} and (_SAYS_BAD.search(heading) or _SAYS_GOOD.search(heading)):
        return "0" if _SAYS_BAD.search(heading) else "1", ""
    is_opc = OPC_GOOD in values and all(0 <= v < 96 or OPC_GOOD <= v < 224 for v in values)
    if not _STATUS.search(heading):
        if is_opc or len(usual := values - {INVALID}) < 2:  # a recording has some good samples
            return "OPC" if is_opc else " ".join(
                f"{math.fmod(v, IN_HEX):.12g}" for v in usual
            ) or "0", ""
        return UNCLEAR, f"has {min(usual):g} and {max(usual) % IN_HEX:g}, and either may mean good"
    if re.search("(?i)stat$", heading) is None:
        if values == {0, 1}:
            return UNCLEAR, "has only 0 and 1, and either may mean good (or give --status decimal)"
        # In STAT, 0 says that a device gives no time quality, so none sends both 0 and 192.
        if is_opc and any({0, OPC_GOOD} <= own for own in columns):
            return "OPC", ""
        if is_opc and min(values) < OPC_GOOD:
            return (
                UNCLEAR,
                "may hold OPC qualities or STAT words (--status opc or --status decimal)",
            )
    if len(plain) < len(values):
        return "STAT hex", ""
    doubtful = plain[
        ruled_out("STAT hex", np.r_[plain, 0])[:-1] != ruled_out("STAT", np.r_[plain, 0])[:-1]
    ]
    if not len(doubtful) or ((plain < 0) | (plain > 9999)).any():
        return "STAT", ""
    if len(sound := [c for c in ("STAT", "STAT hex") if _are_sound(_words(c, plain))]) == 1:
        return sound[0], ""
    return UNCLEAR, f"has {doubtful[0]:.0f}, in hex or not (--status hex or --status decimal)"


def _are_sound(words: Ints) -> bool:
    """A trigger's reason needs the trigger's bit, and an unlocked time needs a fault's."""
    has_stray_reason = (words & 0x000F != 0) & (words & 0x0800 == 0)
    return not (has_stray_reason | ((words & 0x0030 != 0) & (words & 0xE000 == 0))).any()


def heeded(words: Floats, good_bits: Floats) -> Floats:
    """Status words without the bits that the area's map called good."""
    whole = (np.nan_to_num(each).clip(0, 0xFFFF).astype(np.uint16) for each in (words, good_bits))
    return np.asarray(words - np.bitwise_and(*whole))


def ruled_out(good: str, values: Floats) -> Flags:
    if (code := good.lower()) in ("stat", "stat hex"):
        words = _words(good, values).astype(np.uint16)
        is_bad = status_faults(words) != 0
        is_bad |= filled_in(words & STAT_MODIFIED != 0, np.isfinite(values) & ~is_bad)
    elif code == "opc":
        is_bad = _words(good, values) & OPC_GOOD != OPC_GOOD
    else:
        listed = [float(word) for word in re.split("[ ,]", good) if _NUMBER.fullmatch(word)]
        listed += [int(word, 16) for word in re.split("[ ,]", code) if _HEX.fullmatch(word)]
        is_bad = ~np.isin(np.where(values < IN_HEX, values, values - IN_HEX), listed)
    return np.asarray((values == BAD) | (is_bad & ~np.isnan(values)))


def _words(good: str, values: Floats) -> Ints:
    values = np.nan_to_num(values)
    if good.lower() == "stat hex":  # its digits were read as a decimal number
        digits = sum(values // 10**place % 10 * 16**place for place in range(4))
        values = np.where(values < IN_HEX, digits, values)
    is_doubted = values % (1 << 32) >= UA_UNCERTAIN
    return np.asarray(values % 65536).astype(np.int64) | INVALID * is_doubted
