"""Names that come from devices and files: how they are compared, and how they are shown."""

import unicodedata
from collections import Counter
from collections.abc import Sequence

FORMULA_STARTS = ("=", "+", "-", "@", "\t", "\r", "\n")


def folded(name: str) -> str:
    """The same for the spellings of one name that typing and saving produce."""
    return " ".join(unicodedata.normalize("NFKC", name).casefold().split()).removesuffix(".")


def printable(text: str) -> str:
    """Text from outside must not steer a terminal."""
    return "".join(filter(str.isprintable, " ".join(text.split())))


def spreadsheet_text(name: str) -> str:
    """A spreadsheet would run a name that begins like a formula."""
    return f"'{name}" if name.lstrip(" ").startswith(FORMULA_STARTS) else name


def shown(text: str) -> str:
    """A piece of a user's file, fit for a one-line message."""
    return repr(text if len(text) <= 40 else text[:40] + "...")


def some_of(names: Sequence[str], most: int = 3) -> str:
    return ", ".join([*map(shown, names[:most]), *["..."] * (len(names) > most)])


def numbered(names: Sequence[str]) -> list[str]:
    """A name that has come before gets its count, as in `V1 #2`."""
    seen, found = Counter[str](), []
    for name in names:
        seen[key := folded(name)] += 1
        found.append(name if seen[key] == 1 else f"{name} #{seen[key]}")
    return found
