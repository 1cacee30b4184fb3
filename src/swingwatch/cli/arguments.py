"""What the commands' arguments have in common."""

import argparse
import math
import os
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

TOKEN_VARIABLE = "SWINGWATCH_TOKEN"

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


def gateway_url(text: str) -> str:
    try:
        url = urlsplit(text)
        if url.scheme in ("http", "https") and url.hostname and url.port != 0:
            return text
    except ValueError:
        pass
    raise argparse.ArgumentTypeError(f"{text!r} is not a URL such as http://127.0.0.1:8640")


def gateway_token() -> str:
    return os.environ.get(TOKEN_VARIABLE, "").strip()


def gateway_options() -> argparse.ArgumentParser:
    """The parent of the parsers of tasks that ask one gateway."""
    shared = argparse.ArgumentParser(add_help=False)
    add = shared.add_argument
    add("--url", required=True, type=gateway_url, help=f"a gateway; {TOKEN_VARIABLE} has any token")
    add("--ca", type=Path, metavar="PEM", help="the authority to trust for https")
    return shared
