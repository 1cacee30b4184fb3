"""The API's description in OpenAPI, with schemas taken from the types that are served."""

from functools import cache
from importlib.metadata import version

import msgspec
from aiohttp import web

from swingwatch.gateway.api.common import answer
from swingwatch.gateway.api.paths import PATHS, Json, Operation
from swingwatch.gateway.overdue import Overdue

routes = web.RouteTableDef()


class Error(msgspec.Struct):
    error: str


@routes.get("/openapi.json")
async def openapi(request: web.Request) -> web.Response:
    return answer(_description())


@cache
def _description() -> bytes:
    named: Json = {}  # the schemas that others refer to

    def schema_of(shape: object) -> Json:
        if isinstance(shape, list):
            return {"type": "array", "items": schema_of(shape[0])}
        if isinstance(shape, dict):
            properties = {name: schema_of(each) for name, each in shape.items()}
            return {"type": "object", "required": list(shape), "properties": properties}
        place = "#/components/schemas/{name}"
        (schema,), parts = msgspec.json.schema_components([shape], ref_template=place)
        named.update(parts)
        return schema

    def response(meaning: str, schema: Json) -> Json:
        return {"description": meaning, "content": {"application/json": {"schema": schema}}}

    def described(each: Operation) -> Json:
        responses = {"default": response("What went wrong.", schema_of(Error))}
        if isinstance(each.answer, str):
            responses["200"] = {"description": "The answer.", "content": {each.answer: {}}}
        else:
            responses["200"] = response("The answer.", schema_of(each.answer))
        if each.may_be_overdue:
            either = {"anyOf": [schema_of(Overdue), schema_of(Error)]}
            responses["503"] = response(
                "No record is current, or this gateway cannot know.", either
            )
        operation = {"summary": each.summary, "parameters": each.parameters, "responses": responses}
        return operation | ({"security": [{"token": []}]} if each.method == "post" else {})

    paths = {path: {each.method: described(each)} for path, each in PATHS.items()}
    token = {"type": "http", "scheme": "bearer"}
    return msgspec.json.encode(
        {
            "openapi": "3.1.0",
            "info": {"title": "swingwatch", "version": version("swingwatch")},
            "paths": paths,
            "security": [{}, {"token": []}],
            "components": {"schemas": named, "securitySchemes": {"token": token}},
        }
    )
