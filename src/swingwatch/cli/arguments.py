"""What the commands' arguments have in common."""

import argparse
import math
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime
from typing import TypeVar

Number = TypeVar("Number", int, float)


def between(low: Number, high: Number) -> Callable[[str], Number]:
    """Whole numbers only, if the bounds are."""

    def convert(text: str) -> Number:
        with suppress(ValueError):
            if low <= (value := type(low)(text)) <= high:
                return value
        kind = "whole number" if isinstance(low, int) else "number"
        raise argparse.ArgumentTypeError(f"{text!r} is not a {kind} from {low:.10g} to {high:.10g}")

    return convert


def instant(text: str) -> float:
    """Unix seconds, or ISO 8601, which is in UTC unless it names an offset."""
    with suppress(ValueError):
        if math.isfinite(seconds := float(text)):
            return seconds
    with suppress(ValueError):
        parsed = datetime.fromisoformat(text)
        return parsed.replace(tzinfo=parsed.tzinfo or UTC).timestamp()
    raise argparse.ArgumentTypeError(f"{text!r} is neither Unix seconds nor an ISO 8601 time")
