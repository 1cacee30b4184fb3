"""Columns that mark samples as bad: which of their values are good, and what they rule out."""

import re
import unicodedata
from collections.abc import Sequence

import numpy as np
import pandas as pd

from swingwatch.arrays import Flags, Floats, Ints
from swingwatch.phasor.readers.stamps import numbers
from swingwatch.phasor.validity import STAT_MODIFIED, filled_in, status_faults

CODES = {"decimal": "STAT", "hex": "STAT hex", "opc": "OPC"}  # by --status, and in a map
IN_HEX = 1 << 40  # added to a value whose spelling shows its base
BAD = -IN_HEX  # what a word such as "Bad" becomes. One such as "Good" becomes NaN
INVALID, OPC_GOOD = 0x8000, 192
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
_THOUSANDS = re.compile(r"-?\d\d?[.,\s'\N{RIGHT SINGLE QUOTATION MARK}]\d{3}")


def is_status(heading: str) -> bool:
    return bool(_STATUS.search(heading))


def flag_values(cells: pd.Series, heading: str, good: str) -> Floats:
    """`good` is the map's cell, which may list words."""
    places, distinct = pd.factorize(cells.to_numpy(object))
    words = [unicodedata.normalize("NFKC", str(cell)).strip().lower() for cell in distinct]
    values = numbers(pd.Series([*words, ""], dtype=object))
    has_no_decimals = any(map(str.isdigit, words))
    for at, word in enumerate(words):
        if _THOUSANDS.fullmatch(word) and (has_no_decimals or not word.endswith("000")):
            values[at] = int(word[:-4] + word[-3:])
        elif match := _HEX.fullmatch(word):
            values[at] = IN_HEX + int(match[1] or match[2], 16)
        elif not np.isnan(values[at]) or f" {word} " in f" {good.lower()} ":
            continue
        elif word in _TRUTHS and re.search("(?i)flags?$", heading):  # raised for good or for bad
            values[at] = _TRUTHS[word]
        elif word in _TRUTHS:
            values[at] = BAD if _TRUTHS[word] == bool(_SAYS_BAD.search(heading)) else np.nan
        elif not _GOOD.fullmatch(word):
            values[at] = BAD
    return np.asarray(values[places])


def good_values(heading: str, columns: Sequence[set[float]]) -> tuple[str, str]:
    """For the flags under one heading, from all that each holds. Or ?, and the two readings."""
    values = set[float]().union(*columns) - {BAD}
    plain = np.array(sorted(value for value in values if value < IN_HEX))
    if re.search("(?i)time[ _]?qual", heading):
        return "0 1 2 3 4 5 6 7 8", ""  # C37.118's codes for a clock within 10 ms
    if values <= {0, 1} and (_SAYS_BAD.search(heading) or _SAYS_GOOD.search(heading)):
        return "0" if _SAYS_BAD.search(heading) else "1", ""
    is_opc = OPC_GOOD in values and all(0 <= v < 96 or OPC_GOOD <= v < 224 for v in values)
    if not is_status(heading):
        if is_opc or len(usual := values - {INVALID}) < 2:  # a recording has some good samples
            return "OPC" if is_opc else " ".join(f"{v % IN_HEX:g}" for v in usual) or "0", ""
        return "?", f"has {min(usual):g} and {max(usual) % IN_HEX:g}, and either may mean good"
    if re.search("(?i)stat$", heading) is None:
        if values == {0, 1}:
            return "?", "has only 0 and 1, and either may mean good (or give --status decimal)"
        # In STAT, 0 says that a device gives no time quality, so none sends both 0 and 192.
        if is_opc and any({0, OPC_GOOD} <= own for own in columns):
            return "OPC", ""
        if is_opc and min(values) < OPC_GOOD:
            return "?", "may hold OPC qualities or STAT words (--status opc or --status decimal)"
    if len(plain) < len(values):
        return "STAT hex", ""
    doubtful = plain[
        ruled_out("STAT hex", np.r_[plain, 0])[:-1] != ruled_out("STAT", np.r_[plain, 0])[:-1]
    ]
    if not len(doubtful) or ((plain < 0) | (plain > 9999)).any():
        return "STAT", ""
    if len(sound := [c for c in ("STAT", "STAT hex") if _are_sound(_words(c, plain))]) == 1:
        return sound[0], ""
    return "?", f"has {doubtful[0]:.0f}, in hex or not (--status hex or --status decimal)"


def _are_sound(words: Ints) -> bool:
    """A trigger's reason needs the trigger's bit, and an unlocked time needs a fault's."""
    has_stray_reason = (words & 0x000F != 0) & (words & 0x0800 == 0)
    return not (has_stray_reason | ((words & 0x0030 != 0) & (words & 0xE000 == 0))).any()


def ruled_out(good: str, values: Floats) -> Flags:
    if (code := good.lower()) in ("stat", "stat hex"):
        words = _words(good, values).astype(np.uint16)
        is_bad = status_faults(words) != 0
        is_bad |= filled_in(words & STAT_MODIFIED != 0, np.isfinite(values) & ~is_bad)
    elif code == "opc":
        is_bad = _words(good, values) & OPC_GOOD != OPC_GOOD
    else:
        is_bad = ~np.isin(values % IN_HEX, numbers(pd.Series(good.split())))
    return np.asarray((values == BAD) | (is_bad & ~np.isnan(values)))


def _words(good: str, values: Floats) -> Ints:
    values = np.nan_to_num(values)
    if good.lower() == "stat hex":  # its digits were read as a decimal number
        digits = sum(values // 10**place % 10 * 16**place for place in range(4))
        values = np.where(values < IN_HEX, digits, values)
    return np.asarray(values % 65536).astype(np.int64)
