"""Reading a request's parameters, and writing answers, errors and downloads."""

import re
from collections.abc import Callable
from typing import TypeVar, cast, get_args

import msgspec
from aiohttp import web

from swingwatch.gateway.service import Gateway
from swingwatch.record import Series

GATEWAY = web.AppKey("gateway", Gateway)
STALLED_S = 30.0  # a client that takes nothing for this long is dropped
LARGEST_NUMBER = 10**11 - 1

Chosen = TypeVar("Chosen", bound=str)
Seconds = TypeVar("Seconds", int, float)


class Problem(Exception):
    """Answered as `{"error": message}`."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.status = status


def gateway_of(request: web.Request) -> Gateway:
    return request.app[GATEWAY]


def answer(content: object, status: int = 200) -> web.Response:
    body = content if isinstance(content, bytes) else msgspec.json.encode(content)
    return web.Response(body=body, status=status, content_type="application/json")


def whole_number(name: str, text: str, least: int = 0, most: int = LARGEST_NUMBER) -> int:
    if not re.fullmatch(r"[0-9]{1,18}", text) or not least <= int(text) <= most:
        raise Problem(400, f"{name} must be a whole number from {least} to {most}")
    return int(text)


def parameter(
    request: web.Request,
    name: str,
    default: int | None = None,
    least: int = 0,
    most: int = LARGEST_NUMBER,
) -> int:
    if name not in request.query and default is not None:
        return default
    return whole_number(name, request.query.get(name, ""), least, most)


def fractional_seconds(request: web.Request, name: str) -> float:
    text = request.query.get(name, "")
    if not re.fullmatch(r"[0-9]{1,11}(\.[0-9]{1,18})?", text):
        raise Problem(400, f"{name} must be Unix seconds, such as 1800000000 or 1800000000.25")
    return float(text)


def span_of(
    request: web.Request,
    read: Callable[[web.Request, str], Seconds],
    longest_s: int = LARGEST_NUMBER,
) -> tuple[Seconds, Seconds]:
    from_s, to_s = read(request, "from"), read(request, "to")
    if not 0 <= to_s - from_s <= longest_s:
        raise Problem(400, f"to must be from 0 to {longest_s} s after from")
    return from_s, to_s


def choice(request: web.Request, name: str, choices: tuple[Chosen, ...]) -> Chosen:
    """The first is the default."""
    chosen = request.query.get(name, choices[0])
    if chosen not in choices:
        raise Problem(400, f"{name} must be one of: {', '.join(choices)}")
    return chosen


def area_of(request: web.Request) -> int:
    return _known_area(request, request.match_info["area"])


def areas_of(request: web.Request) -> list[int]:
    texts = request.query.get("areas", "").split(",")
    return list(dict.fromkeys(_known_area(request, text) for text in texts))


def _known_area(request: web.Request, text: str) -> int:
    area = whole_number("the area", text)
    if area not in gateway_of(request).areas:
        raise Problem(404, f"the cluster has no area {area}")
    return area


def series_of(request: web.Request) -> Series:
    return cast(Series, choice(request, "series", get_args(Series)))
