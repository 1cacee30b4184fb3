"""Alarms, their log, acknowledgement and shelving."""

from typing import Annotated, Any

from aiohttp import web
from msgspec import Meta

from swingwatch.alarms.alarm import Alarm, AlarmEvent
from swingwatch.alarms.book import Shelved, ShelvedBand, ShelvedTone, Shelving
from swingwatch.alarms.guides import Advice, guides_for
from swingwatch.config.desk import Limit
from swingwatch.gateway.alarms.grid import Grid
from swingwatch.gateway.alarms.service import HasEscalated
from swingwatch.gateway.api.access import ACCESS
from swingwatch.gateway.api.routes import SHARING, AreaList, Problem, Routes, Whole, known_areas
from swingwatch.gateway.service import Gateway
from swingwatch.ledger.events import KEPT_EVENTS
from swingwatch.phasor.names import folded, shown

routes = Routes()

SHELVED = {"shelved": [Shelved], "shelved_bands": [ShelvedBand], "shelved_tones": [ShelvedTone]}
SHELVED_IF_KNOWN = {
    "shelved": list[Shelved] | None,
    "shelved_bands": list[ShelvedBand] | None,
    "shelved_tones": list[ShelvedTone] | None,
}
LISTED = {"alarms": [Alarm], "guides": dict[str, list[Advice]]}
WHAT_TO_SHELVE = (
    "give either areas, or a from_hz that is below to_hz, or one area, a terminal and both of those"
)
Hertz = Annotated[float, Meta(ge=0, lt=100)]
Reason = Annotated[str, Meta(max_length=500)]


@routes.add("/v1/alarms", LISTED | SHELVED_IF_KNOWN, at_once=SHARING)
async def alarms(gateway: Gateway) -> object:
    """The alarms that are active, or that have ended and are not acknowledged. `guides` has the
    site's own guides for them, by their ids."""
    # With no witness, no other gateway can answer either. The shelving is not known.
    if gateway.context.config.first_centre and gateway.alarms.unrecorded_alarms():
        return _listed(gateway) | dict.fromkeys(SHELVED)
    await gateway.alarms.refresh()
    return _listed(gateway) | gateway.alarms.shelved()


def _listed(gateway: Gateway) -> dict[str, object]:
    listed, site = gateway.alarms.listed(), (gateway.settings, gateway.names)
    guides = {each.id: own for each in listed if (own := guides_for(each, *site))}
    return {"alarms": listed, "guides": guides}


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
    gateway: Gateway,
    request: web.Request,
    id: str,
    escalations: Whole | None = None,
    reason: Reason = "",
) -> object:
    """Acknowledges an alarm, and is safe to repeat. `escalations` is their count as the operator
    saw it, and the answer is 409 if it has risen."""
    with request.app[ACCESS].operator(request, escalations=escalations) as operator:
        try:
            alarm = await gateway.alarms.acknowledge(id, operator, escalations, reason)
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
    terminal: str | None = None,
    seconds: Annotated[int, Meta(ge=0, le=7 * 24 * 3600)] = 8 * 3600,
    reason: Reason = "",
) -> object:
    """Stops these areas' unconfirmed notices, or all but large swings in a band, from raising
    alarms for a time. With one area, a terminal and a band, it shelves a tone at that terminal.
    0 seconds puts them back in service."""
    until = (now_s := round(gateway.clock.now_s())) + seconds
    asked = {"areas": areas and areas.split(","), "from_hz": from_hz, "to_hz": to_hz}
    change: Shelving | ShelvedBand | ShelvedTone
    with request.app[ACCESS].operator(
        request, **asked, terminal=terminal, seconds=seconds
    ) as operator:
        deed: dict[str, Any] = {"at": now_s, "until": until, "by": operator, "reason": reason}
        numbers = known_areas(gateway, areas.split(",") if areas else [])
        if numbers and from_hz is None and to_hz is None and not terminal:
            change = Shelving(areas=numbers, **deed)
        elif from_hz is None or to_hz is None or from_hz >= to_hz or len(numbers) != bool(terminal):
            raise Problem(400, WHAT_TO_SHELVE)
        elif terminal:
            name = _limited(gateway, numbers[0], terminal)
            change = ShelvedTone(
                area=numbers[0], terminal=name, from_hz=from_hz, to_hz=to_hz, **deed
            )
        else:
            change = ShelvedBand(from_hz=from_hz, to_hz=to_hz, **deed)
        await gateway.alarms.shelve(change)
    return gateway.alarms.shelved()


def _limited(gateway: Gateway, area: int, terminal: str) -> str:
    """Its name as its alarms have it."""
    known: list[Limit | ShelvedTone] = [*gateway.settings.limits, *gateway.alarms.log.book.tones]
    own = (a.terminal for a in known if (a.area, folded(a.terminal)) == (area, folded(terminal)))
    if (name := next(own, None)) is None:
        raise Problem(404, f"area {area} has no limit for a terminal {shown(terminal)}")
    return name
