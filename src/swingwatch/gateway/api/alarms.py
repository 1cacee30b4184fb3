"""Alarms, their log, acknowledgement and shelving."""

from typing import Annotated

from aiohttp import web
from msgspec import Meta

from swingwatch.alarms.alarm import Alarm, AlarmEvent
from swingwatch.alarms.book import Shelved, ShelvedBand, Shelving
from swingwatch.gateway.alarms.grid import Grid
from swingwatch.gateway.alarms.service import HasEscalated
from swingwatch.gateway.api.access import ACCESS
from swingwatch.gateway.api.routes import SHARING, AreaList, Problem, Routes, Whole, known_areas
from swingwatch.gateway.service import Gateway
from swingwatch.ledger.events import KEPT_EVENTS

routes = Routes()

SHELVED = {"shelved": [Shelved], "shelved_bands": [ShelvedBand]}
SHELVED_IF_KNOWN = {"shelved": list[Shelved] | None, "shelved_bands": list[ShelvedBand] | None}
Hertz = Annotated[float, Meta(ge=0, lt=100)]


@routes.add("/v1/alarms", {"alarms": [Alarm]} | SHELVED_IF_KNOWN, at_once=SHARING)
async def alarms(gateway: Gateway) -> object:
    """The alarms that are active, or that have ended and are not acknowledged."""
    # With no witness, no other gateway can answer either. The shelving is not known.
    if gateway.context.config.first_centre and gateway.alarms.unrecorded_alarms():
        return {"alarms": gateway.alarms.listed()} | dict.fromkeys(SHELVED)
    await gateway.alarms.refresh()
    return {"alarms": gateway.alarms.listed()} | gateway.alarms.shelved()


@routes.add("/v1/swings", Grid)
async def swings(gateway: Gateway) -> object:
    """The grid's state, a headline, and one entry for each live swing, the most pressing first."""
    return gateway.alarms.grid()


@routes.add("/v1/alarms/log", {"events": [AlarmEvent]})
async def alarm_log(
    gateway: Gateway, limit: Annotated[int, Meta(ge=1, le=KEPT_EVENTS)] = 200
) -> object:
    """The newest alarm events, oldest first."""
    await gateway.alarms.ahead.write()
    return {"events": await gateway.alarms.log.newest(limit)}


@routes.add("/v1/alarms/{id}/acknowledge", Alarm, "POST")
async def acknowledge(
    gateway: Gateway, request: web.Request, id: str, escalations: Whole | None = None
) -> object:
    """Acknowledges an alarm, and is safe to repeat. `escalations` is their count as the operator
    saw it, and the answer is 409 if it has risen."""
    with request.app[ACCESS].operator(request, escalations=escalations) as operator:
        try:
            alarm = await gateway.alarms.acknowledge(id, operator, escalations)
        except HasEscalated:
            raise Problem(409, "it has escalated since you saw it, so read it again") from None
        if alarm is None:
            raise Problem(404, "there is no such alarm")
    return alarm


@routes.add("/v1/alarms/shelve", SHELVED, "POST")
async def shelve(
    gateway: Gateway,
    request: web.Request,
    areas: AreaList | None = None,
    from_hz: Hertz | None = None,
    to_hz: Hertz | None = None,
    seconds: Annotated[int, Meta(ge=0, le=7 * 24 * 3600)] = 8 * 3600,
) -> object:
    """Stops these areas' unconfirmed notices, or all but large swings in a band, from raising
    alarms for a time. 0 seconds puts them back in service."""
    until = (now_s := round(gateway.clock.now_s())) + seconds
    asked = {"areas": areas and areas.split(","), "from_hz": from_hz, "to_hz": to_hz}
    change: Shelving | ShelvedBand
    with request.app[ACCESS].operator(request, **asked, seconds=seconds) as operator:
        if areas and from_hz is None and to_hz is None:
            numbers = known_areas(gateway, areas.split(","))
            change = Shelving(areas=numbers, at=now_s, until=until, by=operator)
        elif not areas and from_hz is not None and to_hz is not None and from_hz < to_hz:
            change = ShelvedBand(from_hz=from_hz, to_hz=to_hz, at=now_s, until=until, by=operator)
        else:
            raise Problem(400, "give either areas, or a from_hz that is below to_hz")
        await gateway.alarms.shelve(change)
    return gateway.alarms.shelved()
