"""A route is declared once, by its handler. The handler's signature says which parameters it takes,
and its docstring says what it gives. The checks of a request and /openapi.json follow from those.
"""

import asyncio
import inspect
import re
from collections.abc import Awaitable, Callable, Container, Iterable, Mapping, Sequence
from contextlib import nullcontext
from typing import Annotated, Any, NamedTuple

import msgspec
from aiohttp import web
from msgspec import Meta, Struct
from msgspec.structs import asdict

from swingwatch.gateway.disk import in_request
from swingwatch.gateway.overdue import Overdue
from swingwatch.gateway.service import Gateway

GATEWAY = web.AppKey("gateway", Gateway)
AT_ONCE = 8  # requests to one route, so that no crowd of clients can hold up the stream
SHARING = 1024  # or to a route whose requests are cheap, and wait for one shared read
LONGEST_WAIT_S = 10.0  # for a turn
LARGEST_NUMBER = 10**11 - 1
UNITS = (86_400, "days"), (3600, "hours"), (60, "minutes"), (1, "seconds")

Whole = Annotated[int, Meta(ge=0, le=LARGEST_NUMBER)]
Second = Annotated[Whole, Meta(description="Unix seconds.")]
Instant = Annotated[float, Meta(ge=0, le=LARGEST_NUMBER, description="Unix seconds.")]
AreaList = Annotated[str, Meta(pattern=r"^[0-9]{1,9}(,[0-9]{1,9})*$")]

Handler = Callable[..., Awaitable[object]]


class Problem(Exception):
    """It is answered as `{"error": message}`."""

    def __init__(self, status: int, message: str, person: str | None = None) -> None:
        super().__init__(message)
        self.status, self.person = status, person  # who is refused, if no token says


class Route(NamedTuple):
    method: str  # a POST needs an operator's token
    path: str
    handler: Handler
    parameters: type[Struct]
    # A content type, or the shape of the JSON: a type, a list that holds a shape, or a dict of
    # shapes. A handler that returns an Overdue in its place answers 503.
    gives: object
    at_once: int | None  # None for a route that has its own bound


class Routes(list[Route]):
    def add(
        self, path: str, gives: object, method: str = "GET", at_once: int | None = AT_ONCE
    ) -> Callable[[Handler], Handler]:
        """A handler takes the gateway, the request if it needs that, and then its parameters."""

        def register(handler: Handler) -> Handler:
            fields = [
                (p.name, p.annotation, msgspec.NODEFAULT if p.default is p.empty else p.default)
                for p in inspect.signature(handler).parameters.values()
                if p.annotation not in (Gateway, web.Request)
            ]
            rename = {"from_": "from"}
            is_strict = method == "POST"  # or an operator's words would be dropped unseen
            parameters = msgspec.defstruct(
                "Parameters", fields, kw_only=True, rename=rename, forbid_unknown_fields=is_strict
            )
            self.append(Route(method, path, handler, parameters, gives, at_once))
            return handler

        return register


class Turns:
    """One route's queue. The limit on connections bounds its length."""

    def __init__(self, at_once: int) -> None:
        self._free = asyncio.Semaphore(at_once)

    async def __aenter__(self) -> None:
        try:
            async with asyncio.timeout(LONGEST_WAIT_S):
                await self._free.acquire()
        except TimeoutError:
            raise Problem(503, "too many such requests are waiting") from None

    async def __aexit__(self, *_: object) -> None:
        # Not at once: a handler that never waits would let the whole queue run before the stream.
        asyncio.get_running_loop().call_soon(self._free.release)


async def handle(route: Route, turns: Turns | None, request: web.Request) -> web.StreamResponse:
    gateway = request.app[GATEWAY]
    in_request.set(True)
    try:
        form = await _body_of(request)
    except (ValueError, LookupError, RecursionError) as error:
        raise Problem(400, f"the form cannot be read: {error}") from None
    given = asdict(parsed({**request.query, **form, **request.match_info}, route.parameters))
    if "request" in route.handler.__annotations__:
        given["request"] = request
    async with turns or nullcontext():
        result = await route.handler(gateway, **given)
        if isinstance(result, web.StreamResponse):
            return result
        return answer(result, 503 if isinstance(result, Overdue) else 200)


async def _body_of(request: web.Request) -> Mapping[str, object]:
    """A form, or a JSON object."""
    if (form := await request.post()) or not (request.method == "POST" and request.body_exists):
        return form
    return msgspec.json.decode((await request.read()).strip() or b"{}", type=dict[str, object])


def parsed(text: object, wanted: Any) -> Any:
    try:
        return msgspec.convert(text, wanted, strict=False)
    except msgspec.ValidationError as error:
        if "regex" in str(error) and "$.areas" in str(error):
            raise Problem(400, "give the areas by their numbers, such as 0,3") from None
        if long := re.fullmatch(r"Expected `str` of length <= (\d+) - at `\$\.(\w+)`", str(error)):
            raise Problem(400, f"the {long[2]} can have at most {long[1]} characters") from None
        raise Problem(400, f"{error}. /openapi.json says what each parameter takes") from None


def answer(content: object, status: int = 200) -> web.Response:
    body = content if isinstance(content, bytes) else msgspec.json.encode(content)
    return web.Response(body=body, status=status, content_type="application/json")


def check_span(from_s: float, to_s: float, longest_s: int = LARGEST_NUMBER) -> None:
    if to_s < from_s:
        raise Problem(400, "the span must not end before it starts")
    if to_s - from_s > longest_s:
        unit_s, unit = next(each for each in UNITS if longest_s >= 2 * each[0])
        raise Problem(400, f"the span can be at most {longest_s / unit_s:g} {unit} long")


def known_areas(gateway: Gateway, numbers: Iterable[int | str]) -> list[int]:
    return _among(gateway.areas, numbers)


async def stored_areas(gateway: Gateway, numbers: Sequence[int | str]) -> list[int]:
    """An area that has left the cluster can be read for as long as the stores keep its samples."""
    are_present = all(int(each) in gateway.areas for each in numbers)
    return _among(gateway.areas if are_present else await gateway.archive.areas(), numbers)


def _among(known: Container[int], numbers: Iterable[int | str]) -> list[int]:
    areas = list(dict.fromkeys(map(int, numbers)))
    if unknown := [area for area in areas if area not in known]:
        raise Problem(404, f"the cluster has no area {unknown[0]}")
    return areas
