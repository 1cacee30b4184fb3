"""What each path of the API takes and gives. Bounds and defaults come from its handler's module.

An answer's shape is a type, a list that holds a shape, a dict of shapes, or a content type.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple, get_args

from swingwatch.events import Event
from swingwatch.gateway.alarms.alarm import Alarm, AlarmEvent
from swingwatch.gateway.alarms.book import Shelved, ShelvedBand
from swingwatch.gateway.alarms.grid import Grid
from swingwatch.gateway.api import alarms, areas, baselines, events, overview, roster, windows
from swingwatch.gateway.history.baselines import STEP_S_BY_DAYS
from swingwatch.gateway.history.node_changes import KEPT_CHANGES, NodeChange
from swingwatch.gateway.recent import KEPT_S, Row
from swingwatch.gateway.waveforms import MOST_TRACES
from swingwatch.ledger.events import KEPT_EVENTS
from swingwatch.record import Record, Series, Window

Json = dict[str, Any]
TEXT, WHOLE, NUMBER = {"type": "string"}, {"type": "integer", "minimum": 0}, {"type": "number"}
INSTANT = NUMBER | {"minimum": 0}


class Operation(NamedTuple):
    summary: str
    answer: object
    parameters: Iterable[Json] = ()
    may_be_overdue: bool = False
    method: str = "get"  # a post needs an operator's token


def _given(name: str, meaning: str, schema: Json = WHOLE, place: str = "query") -> Json:
    return {"name": name, "in": place, "required": True, "description": meaning, "schema": schema}


def _optional(name: str, meaning: str, schema: Json = WHOLE, place: str = "query") -> Json:
    return _given(name, meaning, schema, place) | {"required": False}


def _count(name: str, default: int, most: int, least: int = 1) -> Json:
    return _optional(name, f"Default: {default}.", WHOLE | {"minimum": least, "maximum": most})


def _choice(name: str, *choices: object) -> Json:
    return _optional(name, f"Default: {choices[0]}.", {"enum": choices})


def _span(schema: Json = WHOLE) -> list[Json]:
    return [_given(name, "Unix seconds.", schema) for name in ("from", "to")]


AREA = _given("area", "The area's number.", place="path")
EVENT = _given("id", "The event's id.", TEXT, "path")
SERIES, DAYS = _choice("series", *get_args(Series)), _choice("days", *STEP_S_BY_DAYS)
SHELVED = {"shelved": [Shelved], "shelved_bands": [ShelvedBand]}
SAMPLES = [float | None]

PATHS = {
    "/v1/stream": Operation(
        "Server-sent events: `record` (a Record, with its sequence as id), `late` (the same, for an"
        " estimate that missed its deadline and is not current) and `overdue` (an Overdue).",
        "text/event-stream",
        [
            _optional("Last-Event-ID", "Resume after this record.", place="header"),
            _optional("after", "The same, as a parameter."),
        ],
    ),
    "/v1/windows/latest": Operation(
        "The newest window's record, confirmed with the ledger.",
        Record,
        [SERIES],
        may_be_overdue=True,
    ),
    "/v1/windows/{end}": Operation(
        "One window's record. 404 only if the ledger confirms that there is none. An estimate that"
        " came late has its age in the header Late-Age.",
        Record,
        [
            _given("end", "Unix seconds.", place="path"),
            SERIES,
            _optional("version", "Default: the highest.", WHOLE | {"minimum": 1}),
        ],
        may_be_overdue=True,
    ),
    "/v1/windows": Operation(
        "Every version of the windows that end from `from` to `to`, inclusive. `late` has late"
        " estimates' ages in seconds, by their windows' ends.",
        {"records": [Record], "next_from": int | None, "late": dict[str, float]},
        [*_span(), SERIES, _count("limit", windows.USUAL_PAGE, windows.LARGEST_PAGE)],
    ),
    "/v1/export.csv": Operation(
        "The highest version of each window, one row for each mode, withheld mode and notice. At"
        " most 31 days.",
        "text/csv",
        [*_span(), SERIES],
    ),
    "/v1/modes": Operation(
        "Each mode of the last hour, with its identity, name and newest reading in each series.",
        {"modes": [dict]},
        may_be_overdue=True,
    ),
    "/v1/trend": Operation(
        "Recent windows in brief, with mode identities.",
        {"rows": [Row], "late": [int]},
        [_count("seconds", overview.USUAL_TREND_S, KEPT_S)],
    ),
    "/v1/overview": Operation("What the console's first screen shows.", dict),
    "/v1/areas": Operation(
        "Every area's state in the newest window, since when and why, with its name, place, weight,"
        " clock offset and sensors.",
        {"window": Window | None, "areas": [dict]},
    ),
    "/v1/areas/{area}/acknowledged": Operation(
        "The half-open spans of raw samples that are promised for 24 h.",
        {"ranges": [[float]]},
        [AREA],
    ),
    "/v1/areas/{area}/samples": Operation(
        "Raw samples in [from, to): C37.118 frames, CSV, or COMTRADE in a zip file. At most 24 h.",
        "application/octet-stream",
        [AREA, *_span(INSTANT), _choice("format", *areas.FORMATS)],
    ),
    "/v1/events": Operation(
        "The events that overlap a span, in order of their starts. The same from every gateway.",
        {"events": [Event], "next_after": str | None},
        [
            _optional("from", "Unix seconds. Default: the beginning.", INSTANT),
            _optional("to", "Unix seconds. Default: no end.", INSTANT),
            _optional("kinds", "With commas between. Default: all.", TEXT),
            _choice("only", "any", "confirmed"),
            _choice("order", "oldest", "newest"),
            _count("limit", events.LARGEST_PAGE, events.LARGEST_PAGE),
            _optional("after", "The `next_after` of the page before.", TEXT),
        ],
    ),
    "/v1/events/{id}": Operation(
        "One event, and all that happened to its alarms.",
        {"event": Event, "alarms": [AlarmEvent]},
        [EVENT],
    ),
    "/v1/events/{id}/report": Operation("A page to print or mail.", "text/html", [EVENT]),
    "/v1/baselines": Operation(
        "Each mode's damping, frequency and amplitude over the last days, with its usual band.",
        baselines.Baselines,
        [DAYS],
    ),
    "/v1/baselines.csv": Operation(
        "The same, with one row for each mode, series and step. 404 if there is none, and 503 while"
        " this gateway lacks part of the span.",
        "text/csv",
        [DAYS],
    ),
    "/v1/areas/{area}/exclusions": Operation(
        f"When and why an area was excluded in the last 30 days: the newest {roster.MOST_SPELLS}"
        " spells, and the spans that this gateway has yet to read.",
        {"exclusions": [dict], "lacking": [[int]]},
        [AREA],
    ),
    "/v1/areas/{area}/waveforms": Operation(
        "An area's frequency and line flows in [from, to), from its raw samples, with null where"
        " there is no good one. At most 600 s.",
        {
            "start": int,
            "rate_hz": int,
            "whole": bool,
            "frequency_hz": SAMPLES,
            "stations": [{"name": str, "frequency_hz": SAMPLES}],
            "lines": [{"name": str, "mw": SAMPLES}],
            "station_names": [str],
            "line_names": [str],
        },
        [
            AREA,
            *_span(),
            _optional("first_station", "The place in station_names to begin at. Default: 0."),
            _optional("first_line", "The place in line_names to begin at. Default: 0."),
            *(_count(name, MOST_TRACES, MOST_TRACES, least=0) for name in ("lines", "stations")),
        ],
    ),
    "/v1/areas/{area}/sensors": Operation(
        "Each sensor's state, by the area's own word. The ailing ones come first.",
        {"sensors": [{"name": str, "usable": bool, "state": str}]},
        [AREA],
    ),
    "/v1/shape": Operation(
        "A swing's amplitude and phase in up to 16 areas, from raw samples. Not certified.",
        {"areas": [{"area": int, "amplitude_mhz": float, "phase_rad": float}]},
        [
            _given("millihertz", "Its frequency.", WHOLE | {"minimum": 1, "maximum": 15_000}),
            _given("end", "The window's."),
            _given("areas", "Up to 8 that must be among them, with commas between.", TEXT),
        ],
    ),
    "/v1/alarms": Operation(
        "Alarms that are active, or ended but unacknowledged.", {"alarms": [Alarm]} | SHELVED
    ),
    "/v1/swings": Operation(
        "The grid's state, a headline, and one entry for each live swing, the most pressing first.",
        Grid,
    ),
    "/v1/alarms/log": Operation(
        "The newest alarm events, oldest first.",
        {"events": [AlarmEvent]},
        [_count("limit", alarms.USUAL_EVENTS, KEPT_EVENTS)],
    ),
    "/v1/alarms/log.csv": Operation("The whole alarm log.", "text/csv"),
    "/v1/alarms/{id}/acknowledge": Operation(
        "Acknowledges an alarm. Needs an operator's token. Safe to repeat.",
        Alarm,
        [
            _given("id", "The alarm's id.", TEXT, "path"),
            _optional("escalations", "Their count as the operator saw it. 409 if it has risen."),
        ],
        method="post",
    ),
    "/v1/alarms/shelve": Operation(
        "Stops these areas' unconfirmed notices, or all but large swings in a band, from raising"
        " alarms for a time. 0 seconds puts them back in service. Needs an operator's token.",
        SHELVED,
        [
            _optional("areas", "Their numbers, with commas between.", TEXT),
            _optional("from_hz", "With to_hz, a band in place of areas.", NUMBER),
            _optional("to_hz", "The band's upper edge.", NUMBER),
            _count("seconds", alarms.USUAL_SHELVING_S, alarms.LONGEST_SHELVING_S, least=0),
        ],
        method="post",
    ),
    "/v1/cluster": Operation("Coordinators, ledger members, stores and gateways.", dict),
    "/v1/cluster/changes": Operation(
        "Nodes that were lost, came back, restarted or took the lead, as this gateway saw it."
        " Newest first.",
        {"changes": [NodeChange]},
        [_count("limit", overview.USUAL_CHANGES, KEPT_CHANGES)],
    ),
    "/metrics": Operation("Prometheus metrics.", "text/plain"),
    "/healthz": Operation(
        "Whether this gateway is serving current records.", dict, may_be_overdue=True
    ),
}
