"""Alarms, their log, and acknowledgement."""

import logging
import re

from aiohttp import web

from swingwatch.gateway.alarms.service import AlarmService, HasEscalated
from swingwatch.gateway.api.access import ACCESS
from swingwatch.gateway.api.common import Problem, answer, areas_of, gateway_of, parameter
from swingwatch.ledger.events import KEPT_EVENTS

log = logging.getLogger(__name__)
routes = web.RouteTableDef()

USUAL_EVENTS = 200
USUAL_SHELVING_S, LONGEST_SHELVING_S = 8 * 3600, 7 * 24 * 3600


@routes.get("/v1/alarms")
async def alarms(request: web.Request) -> web.Response:
    service = gateway_of(request).alarms
    await service.log.refresh()
    return answer({"alarms": service.listed()} | _shelved(service))


@routes.get("/v1/swings")
async def swings(request: web.Request) -> web.Response:
    return answer(gateway_of(request).alarms.grid())


@routes.get("/v1/alarms/log")
async def alarm_log(request: web.Request) -> web.Response:
    limit = parameter(request, "limit", USUAL_EVENTS, 1, KEPT_EVENTS)
    service = gateway_of(request).alarms
    await service.log.refresh()
    return answer({"events": list(service.log.history)[-limit:]})


@routes.post("/v1/alarms/{id}/acknowledge")
async def acknowledge(request: web.Request) -> web.Response:
    alarm_id = request.match_info["id"]
    operator = _operator(request, f"acknowledge {alarm_id!r:.80}")
    seen = parameter(request, "escalations") if "escalations" in request.query else None
    try:
        alarm = await gateway_of(request).alarms.acknowledge(alarm_id, operator, seen)
    except HasEscalated:
        raise Problem(409, "it has escalated since you saw it, so read it again") from None
    if alarm is None:
        raise Problem(404, "there is no such alarm")
    return answer(alarm)


@routes.post("/v1/alarms/shelve")
async def shelve(request: web.Request) -> web.Response:
    service = gateway_of(request).alarms
    seconds = parameter(request, "seconds", USUAL_SHELVING_S, 0, LONGEST_SHELVING_S)
    if request.query.keys() & {"from_hz", "to_hz"}:
        from_hz, to_hz = _hertz(request, "from_hz"), _hertz(request, "to_hz")
        if from_hz >= to_hz or "areas" in request.query:
            raise Problem(400, "give either areas, or a from_hz that is below to_hz")
        operator = _operator(request, f"shelve {from_hz} to {to_hz} Hz for {seconds} s")
        await service.shelve_band(from_hz, to_hz, seconds, operator)
    else:
        areas = areas_of(request)
        operator = _operator(request, f"shelve areas {areas!r:.80} for {seconds} s")
        await service.shelve(areas, seconds, operator)
    return answer(_shelved(service))


def _shelved(service: AlarmService) -> dict[str, object]:
    return {"shelved": service.shelved(), "shelved_bands": service.shelved_bands()}


def _hertz(request: web.Request, name: str) -> float:
    text = request.query.get(name, "")
    if not re.fullmatch(r"[0-9]{1,2}(\.[0-9]{1,6})?", text):
        raise Problem(400, f"{name} must be a frequency, such as 0.75")
    return float(text)


def _operator(request: web.Request, action: str) -> str:
    """Every attempt goes into the gateway's log."""
    try:
        operator = request.app[ACCESS].operator(request)
    except Problem as problem:
        log.warning("refused to %s for %s: %s", action, request.remote, problem)
        raise
    log.info("%r at %s asks to %s", operator, request.remote, action)
    return operator
