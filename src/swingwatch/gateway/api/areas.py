"""Areas' raw samples."""

from collections.abc import AsyncGenerator
from contextlib import aclosing

from aiohttp import web

from swingwatch.archive.export import Format, stream_export
from swingwatch.gateway.api.common import (
    answer,
    area_of,
    choice,
    fractional_seconds,
    gateway_of,
    span_of,
)
from swingwatch.gateway.api.downloads import download

routes = web.RouteTableDef()

LONGEST_EXPORT_S = 24 * 3600
FORMATS: dict[Format, tuple[str, str]] = {  # suffix, content type
    "c37": ("c37", "application/octet-stream"),
    "csv": ("csv", "text/csv"),
    "comtrade": ("zip", "application/zip"),
}


@routes.get("/v1/areas/{area}/acknowledged")
async def acknowledged(request: web.Request) -> web.Response:
    area = area_of(request)
    return answer({"ranges": await gateway_of(request).archive.acknowledged(area)})


@routes.get("/v1/areas/{area}/samples", allow_head=False)
async def samples(request: web.Request) -> web.StreamResponse:
    archive, area = gateway_of(request).archive, area_of(request)
    from_s, to_s = span_of(request, fractional_seconds, LONGEST_EXPORT_S)
    form = choice(request, "format", tuple(FORMATS))
    suffix, content_type = FORMATS[form]

    async def whole_or_nothing() -> AsyncGenerator[bytes]:
        await archive.check(area, from_s, to_s)
        async with aclosing(stream_export(archive, area, from_s, to_s, form)) as chunks:
            async for chunk in chunks:
                yield chunk

    name = f"area-{area}-{from_s:.15g}-{to_s:.15g}.{suffix}"
    return await download(request, name, content_type, whole_or_nothing())
