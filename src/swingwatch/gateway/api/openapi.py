"""The API's description in OpenAPI, worked out from the routes."""

import inspect
from collections.abc import Iterable
from importlib.metadata import version
from typing import Any

import msgspec

from swingwatch.gateway.api.routes import Route
from swingwatch.gateway.overdue import Overdue

Json = dict[str, Any]


class Error(msgspec.Struct):
    error: str


def describe(routes: Iterable[Route]) -> Json:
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

    def operation(route: Route) -> Json:
        taken = msgspec.json.schema(route.parameters)["$defs"]["Parameters"]
        parameters = [
            {"name": name, "required": name in taken["required"], "schema": schema}
            | {"in": "path" if f"{{{name}}}" in route.path else "query"}
            for name, schema in taken["properties"].items()
        ]
        unknown = {"anyOf": [schema_of(Overdue), schema_of(Error)]}
        responses = {
            "200": {"description": "The answer.", "content": {route.gives: {}}}
            if isinstance(route.gives, str)
            else response("The answer.", schema_of(route.gives)),
            "503": response("No record is current, or this gateway cannot know.", unknown),
            "default": response("What went wrong.", schema_of(Error)),
        }
        summary = " ".join((inspect.getdoc(route.handler) or "").split())
        security: Json = {"security": [{"token": []}]} if route.method == "POST" else {}
        return {"summary": summary, "parameters": parameters, "responses": responses} | security

    token = {"type": "http", "scheme": "bearer"}
    return {
        "openapi": "3.1.0",
        "info": {"title": "swingwatch", "version": version("swingwatch")},
        "paths": {route.path: {route.method.lower(): operation(route)} for route in routes},
        "security": [{}, {"token": []}],
        "components": {"schemas": named, "securitySchemes": {"token": token}},
    }
