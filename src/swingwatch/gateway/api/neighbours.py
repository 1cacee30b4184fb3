"""What a neighbour's token may read: results, and no samples, terminals, hosts or people's words.

A route that is not listed here is refused, and a field that is not listed is left out. So whatever
is added to the API stays private until it is added here too.
"""

from typing import Any

import msgspec
from aiohttp import web

from swingwatch.gateway.api.routes import Problem

BLANK = object()  # a text that every client expects, and that may name a terminal
NUMBERS = object()  # a table of them, with any keys
Shape = dict[str, Any]  # for each field: None if it is plain, BLANK, NUMBERS, or its objects' shape


def _fields(plain: str, **others: object) -> Shape:
    return {**dict.fromkeys(plain.split()), **others}


WINDOW = _fields("start end")
SWING = _fields(
    "kind series frequency_hz image_hz harmonics_hz damping_pct damping_range_pct describes_until"
    " amplitude_mhz amplitude_mw amplitude_mvar amplitude_voltage_pct confirmed areas source_areas",
    source=_fields("area margin corroborated", terminal=BLANK),
)
MODE = SWING | _fields(
    "damping_interval_pct standard_error_pct witnesses span_s shape side_confidence fell_from_pct"
    " reason may_be_poorly_damped steady warns current age_s lag_s",
    window=WINDOW,
)
EARLIER = SWING | _fields("area first_end last_end listed_in")
RECORD = _fields(
    "format series version status reason recorded hostile_budget contributing silent missed_from"
    " gap_after unwatched_areas",
    window=WINDOW,
    modes=MODE,
    withheld=MODE,
    notices=SWING | _fields("witnesses confirmed_mhz offset_mhz"),
    earlier_swings=EARLIER,
    excluded=_fields("area", reason=BLANK),
    watched=_fields("from_hz up_to_hz least_mhz least_mw least_voltage_pct except_areas"),
)
EVENT = SWING | _fields(
    "id start end cut_short withdrawn peak_at peak_mhz peak_mw peak_mvar peak_voltage_pct"
    " confirmed_mhz offset_mhz"
)
ALARM = SWING | _fields(
    "id level title event recorded seen_at earlier_ends raised_at changed_at ended_at", text=BLANK
)
LIVE = SWING | _fields(
    "id event alarm level title name recorded start end figures_age_s source_age_s"
)
# Any of them may also give an error, or say that a window is overdue.
ANY = _fields("error series status reason recorded", window=WINDOW)
SHARED: dict[str, Shape] = {
    "/v1/alarms": _fields("", alarms=ALARM),
    "/v1/alarms/log": _fields("", events=_fields("type id event at", alarm=ALARM)),
    "/v1/areas": _fields("", areas=_fields("area label")),
    "/v1/events": _fields("next_after lacking", events=EVENT),
    "/v1/modes": _fields("", modes=_fields("id name kind", now=MODE, window=MODE, ambient=MODE)),
    "/v1/swings": _fields("state current", swings=LIVE),
    "/v1/windows": _fields("next_from", records=RECORD, listed_later=EARLIER, late=NUMBERS),
    "/v1/windows/latest": RECORD,
}


def shape_for(request: web.Request) -> Shape:
    """Raises Problem, unless the route is one for neighbours."""
    resource = request.match_info.route.resource
    if request.method != "GET" or resource is None or resource.canonical not in SHARED:
        raise Problem(403, f"a neighbour's token reads only {', '.join(SHARED)}")
    return ANY | SHARED[resource.canonical]


def reduced(response: web.StreamResponse, shape: Shape) -> web.Response:
    """A new answer, so that no header of the old one is passed on."""
    assert isinstance(response, web.Response) and isinstance(response.body, bytes)
    body = msgspec.json.encode(_kept(msgspec.json.decode(response.body), shape))
    return web.Response(body=body, status=response.status, content_type="application/json")


def _kept(value: object, shape: Any) -> object:
    if shape is BLANK:
        return ""
    if shape is NUMBERS:
        return value
    if isinstance(value, list):
        return [_kept(each, shape) if isinstance(each, dict | list) else each for each in value]
    if isinstance(value, dict):
        listed = shape or {}
        return {name: _kept(each, listed[name]) for name, each in value.items() if name in listed}
    return value
