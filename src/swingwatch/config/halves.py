"""An area's first machine and its standby are the two halves of a pair.

Where the two must be told apart, a half has a number. The first half's is the area's id, as is
that of an area with no standby. The other one of any `half` is `~half`: a standby's is negative.
"""

from typing import Literal

from swingwatch.config import Node
from swingwatch.record import Record

Side = Literal["first", "standby"]


def half_of(node: Node) -> int:
    return ~node.number if node.role == "standby" else node.number


def is_standby(half: int) -> bool:
    return half < 0


def area_of(half: int) -> int:
    return ~half if half < 0 else half


def standbys_in(record: Record) -> list[int]:
    """The areas whose report came from their standby."""
    return (record.solver and record.solver.standbys) or []


def name_of(half: int) -> str:
    return f"standby-{~half}" if is_standby(half) else f"area-{half}"
