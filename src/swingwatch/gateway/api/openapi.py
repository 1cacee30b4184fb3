"""The API's description: paths.json, with schemas taken from the types that are served."""

from functools import cache
from importlib.metadata import version
from pathlib import Path

import msgspec
from aiohttp import web

from swingwatch.events import Event
from swingwatch.gateway.alarms.alarm import AlarmEvent
from swingwatch.gateway.alarms.book import Shelved, ShelvedBand
from swingwatch.gateway.alarms.grid import Grid
from swingwatch.gateway.api.baselines import Baselines
from swingwatch.gateway.api.common import answer
from swingwatch.gateway.history.node_changes import NodeChange
from swingwatch.gateway.overdue import Overdue
from swingwatch.gateway.recent import Row
from swingwatch.record import Record

routes = web.RouteTableDef()

SCHEMA_PLACE = "#/components/schemas/{name}"


class Error(msgspec.Struct):
    error: str


@routes.get("/openapi.json")
async def openapi(request: web.Request) -> web.Response:
    return answer(_description())


@cache
def _description() -> bytes:
    served = [Record, Overdue, AlarmEvent, Shelved, ShelvedBand, Grid, Event]
    served += [NodeChange, Row, Baselines, Error]
    _, schemas = msgspec.json.schema_components(served, ref_template=SCHEMA_PLACE)
    error = {"application/json": {"schema": {"$ref": SCHEMA_PLACE.format(name="Error")}}}
    return msgspec.json.encode(
        {
            "openapi": "3.1.0",
            "info": {"title": "swingwatch", "version": version("swingwatch")},
            "paths": msgspec.json.decode(Path(__file__).with_name("paths.json").read_bytes()),
            "security": [{}, {"token": []}],
            "components": {
                "schemas": schemas,
                "responses": {"Error": {"description": "What went wrong.", "content": error}},
                "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
            },
        }
    )
