"""Columns that mark samples as bad: their codes, and which samples they rule out."""

import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Hashable

import numpy as np
import pandas as pd

from swingwatch.arrays import Flags, Floats
from swingwatch.phasor.readers.source import BadFile, shown
from swingwatch.phasor.readers.stamps import numbers
from swingwatch.phasor.validity import STAT_MODIFIED, filled_in, status_faults

BAD_FLAG = 0x8000  # what a word such as "Bad" becomes: invalid in a STAT word, and in any quality
OPC_GOOD, OPC_UNCERTAIN = 192, 64
SETTLED = 1 << 40  # added to a status whose spelling leaves no doubt about its base
_GOOD = re.compile(
    r"good.*|ok|normal|valid|nan|locked|online|healthy|in[ _]service|no[ _]error|trigger(?:ed)?"
    r"|(?:in[ _])?sync(?:ed|hroni[sz]ed)?|"
)
_TRUTHS = {"true": 1, "t": 1, "false": 0, "f": 0}
STAT_NAME = re.compile(r"(?i)stat(?![a-z])")
_ASKS_IF_GOOD = re.compile(r"(?i)(?<!not[ _])(?<!not)(?:good|(?<!in)valid)$")
_PREFIXED = re.compile(r"0x([0-9a-f]{0,8})[0-9a-f]*")
_THOUSANDS = re.compile(r"-?\d\d?[.,\s'\N{RIGHT SINGLE QUOTATION MARK}]\d{3}")
_BARE_HEX = re.compile(r"(?=.*\d)(?=.*[a-f])[0-9a-f]{1,8}|f{4,8}")


def word_code(cell: str, heading: str = "") -> float:
    """Of a flag that is no plain number. NaN is good in every code."""
    word = unicodedata.normalize("NFKC", cell).strip().lower()
    if word in ("yes", "y") and _ASKS_IF_GOOD.search(heading):
        return np.nan
    if match := _PREFIXED.fullmatch(word):
        return int(match[1] or "0", 16)
    return np.nan if _GOOD.fullmatch(word) else _TRUTHS.get(word, BAD_FLAG)


class StatusCells:
    """All of a sheet's status values. Only together do they show what 800 or 192 means."""

    def __init__(self) -> None:
        self._counts = Counter[float]()
        self._has_bare_hex = False
        self.kinds: dict[Hashable, set[float]] = defaultdict(set)  # by column: 0, 1 or else 2

    def read(self, cells: pd.DataFrame) -> Floats:
        places, distinct = pd.factorize(cells.to_numpy(object).ravel())
        words = [str(cell).strip().lower() for cell in distinct]
        codes = numbers(pd.Series(words, dtype=object)) if words else np.empty(0)
        has_no_decimals = any(map(str.isdigit, words))
        for at, word in enumerate(words):
            if _THOUSANDS.fullmatch(word) and (
                has_no_decimals or not word.endswith((".000", ",000"))
            ):
                codes[at] = int(word[:-4] + word[-3:])
            elif _BARE_HEX.fullmatch(word):
                codes[at], self._has_bare_hex = SETTLED + int(word, 16), True
            elif np.isnan(codes[at]):
                codes[at] = SETTLED + word_code(word)
        counts = np.bincount(places + 1, minlength=len(codes) + 1)[1:]
        for code, count in zip(codes.tolist(), counts.tolist(), strict=True):
            if np.isfinite(code) and (code in self._counts or len(self._counts) < 1 << 16):
                self._counts[code] += count
        values = np.asarray(np.append(codes, np.nan)[places].reshape(cells.shape))
        for kind, found in enumerate([values == 0, values == 1, (values < 0) | (values > 1)]):
            for column in cells.columns[found.any(axis=0)]:
                self.kinds[column].add(kind)
        return values

    def judge(self, name: str, told: str | None) -> tuple[str, list[str]]:
        """Their code, and a note of it for the source's summary."""
        code, values = told or self._code(name), np.array(list(self._counts))
        if not values.any():
            return code, []
        count = np.array(list(self._counts.values()))[ruled_out(code, values)].sum()
        meaning = "OPC qualities" if code == "opc" else f"STAT words in {code}"
        return code, [f"statuses read as {meaning} (--status), of which {count} are bad"]

    def _code(self, name: str) -> str:
        plain = np.array([code for code in self._counts if code < SETTLED])
        if self._has_bare_hex or (len(self._counts) and not len(plain)):
            return "hex"
        if OPC_GOOD in plain and all(c <= OPC_UNCERTAIN + 31 or OPC_GOOD <= c < 224 for c in plain):
            # As STAT these are all good samples, with a small error in their time.
            if STAT_NAME.search(name) or plain.min() >= OPC_GOOD:
                return "decimal"
            if 2 * sum(self._counts[c] for c in plain if c >= OPC_GOOD) > self._counts.total():
                return "opc"
            raise opc_in_doubt(name)
        doubtful = plain[ruled_out("hex", plain) != ruled_out("decimal", plain)]
        if not len(doubtful) or ((plain < 0) | ((plain > 9999) & (plain < 65536))).any():
            return "decimal"
        # A STAT word has few bits set: 800 has one in hexadecimal, and three in decimal.
        in_hex, in_decimal = (
            np.array([int(word).bit_count() for word in _words(code, plain)])
            for code in ("hex", "decimal")
        )
        is_hex = ((in_hex <= 2) & (in_decimal >= in_hex + 2)).any()
        if is_hex == ((in_decimal <= 2) & (in_hex >= in_decimal + 2)).any():
            raise BadFile(
                f"{shown(name)} has {doubtful[0]:.0f}, which may be hexadecimal or decimal:"
                " give --status hex or --status decimal"
            )
        return "hex" if is_hex else "decimal"


def opc_in_doubt(name: str) -> BadFile:
    return BadFile(
        f"{shown(name)} may hold OPC qualities or STAT words: give --status opc or --status decimal"
    )


def ruled_out(code: str, values: Floats) -> Flags:
    """`code` is one of STATUS_CODES, or says which quality is good: "zero" or "nonzero"."""
    words = _words(code, values)
    if code in ("hex", "decimal"):
        faulty = status_faults(words) != 0
        filled = filled_in(words & STAT_MODIFIED != 0, np.isfinite(values) & ~faulty)
        return np.asarray(faulty | filled)
    is_good = {"zero": values == 0, "nonzero": values != 0, "opc": words & OPC_GOOD == OPC_GOOD}
    return np.asarray((values == BAD_FLAG) | ~(is_good[code] | np.isnan(values)))


def _words(code: str, values: Floats) -> np.typing.NDArray[np.uint16]:
    values = np.nan_to_num(values)
    if code == "hex":  # its digits were read as a decimal number
        digits = sum(values // 10**place % 10 * 16**place for place in range(4))
        values = np.where(values < SETTLED, digits, values)
    return np.asarray(values % 65536).astype(np.uint16)
