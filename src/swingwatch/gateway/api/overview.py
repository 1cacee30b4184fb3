"""The state of the grid and the cluster as this gateway sees it. Every figure carries its window,
so these answer even with no ledger."""

from aiohttp import web
from msgspec.structs import asdict, replace

from swingwatch.archive.client import ArchiveHealth
from swingwatch.events.sightings import is_blind
from swingwatch.gateway.alarms.rules import is_danger, is_partly_unseen
from swingwatch.gateway.api.access import ACCESS
from swingwatch.gateway.api.common import answer, gateway_of, parameter
from swingwatch.gateway.history.node_changes import KEPT_CHANGES, newest_changes
from swingwatch.gateway.recent import KEPT_S, PublishedMode
from swingwatch.gateway.service import Gateway
from swingwatch.record import REFUSALS, Record

routes = web.RouteTableDef()

USUAL_TREND_S = 600
USUAL_CHANGES = 200


@routes.get("/v1/overview")
async def overview(request: web.Request) -> web.Response:
    gateway = gateway_of(request)
    holder = request.app[ACCESS].signed_in(request)
    settings, newest = gateway.settings, gateway.recent.newest.get("window")
    return answer(
        {
            "gateway": gateway.context.name,
            "time": gateway.clock.now_s(),
            "holder": holder and {"name": holder.name, "role": holder.role},
            "overdue": gateway.feed.overdue(),
            "window": _summary(gateway, gateway.current("window")),
            "ambient": _summary(gateway, gateway.current("ambient")),
            "modes": _modes(gateway),
            "alarms": gateway.alarms.listed(),
            "shelved": gateway.alarms.shelved(),
            "late_age_s": newest and gateway.feed.late_age_s(newest),
            "problems": gateway.problems(),
            "alert_below_pct": settings.alert_below_pct,
            "emergency_below_pct": settings.emergency_below_pct,
            "refusals": REFUSALS,
        }
    )


@routes.get("/v1/modes")
async def modes(request: web.Request) -> web.Response:
    gateway = gateway_of(request)
    due = gateway.feed.overdue()
    return answer(due, 503) if due else answer({"modes": _modes(gateway)})


@routes.get("/v1/trend")
async def trend(request: web.Request) -> web.Response:
    gateway = gateway_of(request)
    after_end = gateway.clock.now_s() - parameter(request, "seconds", USUAL_TREND_S, 1, KEPT_S)
    rows, late = list(gateway.recent.rows(after_end)), gateway.feed.late_windows.age_s
    late_ends = [row.end for row in rows if row.series == "window" and row.end in late]
    return answer({"rows": rows, "late": late_ends})


@routes.get("/v1/cluster")
async def cluster(request: web.Request) -> web.Response:
    gateway = gateway_of(request)
    feed, health, heard = gateway.feed, gateway.health, gateway.coordinators.statuses()
    config = gateway.context.config
    coordinators = [
        {"name": node.name, "machine": node.machine, "heard": node.name in heard}
        | (asdict(replace(heard[node.name], areas=None)) if node.name in heard else {})
        for node in config.with_role("coordinator")
    ]
    return answer(
        {
            "problems": gateway.problems(),
            "coordinators": coordinators,
            "ledger": {
                "reachable": health.ledger_reachable,
                "members": [
                    {"name": name, "state": state}
                    for name, state in sorted(health.ledger_members.items())
                ],
                "sequence": feed.sequence,
            },
            "archive": _archive(health.archive),
            "gateways": [
                {"name": name, "heard": state.is_up} for name, state in health.gateways.items()
            ],
            "gateway": {
                "name": gateway.context.name,
                "subscribers": len(feed.subscribers.all),
                "last_delay_s": feed.last_delay_s,
                "overdue_windows": feed.overdue_count,
            },
        }
    )


@routes.get("/v1/cluster/changes")
async def node_changes(request: web.Request) -> web.Response:
    limit = parameter(request, "limit", USUAL_CHANGES, 1, KEPT_CHANGES)
    return answer({"changes": await gateway_of(request).database.run(newest_changes, limit)})


@routes.get("/healthz")
async def healthz(request: web.Request) -> web.Response:
    """For a load balancer: is this gateway serving current records?"""
    due = gateway_of(request).feed.overdue()
    return answer(due, 503) if due else answer({"status": "ok"})


def _archive(health: ArchiveHealth | None) -> dict[str, object] | None:
    """Between nodes a store's status travels as a bare array."""
    if health is None:
        return None
    return asdict(health) | {"stores": [asdict(store) for store in health.stores]}


def _summary(gateway: Gateway, record: Record | None) -> dict[str, object] | None:
    if record is None:
        return None
    counts = {name: len(getattr(record, name)) for name in ("contributing", "excluded", "silent")}
    unseen = is_partly_unseen(record, gateway.settings)
    sight = {"blind": is_blind(record), "partly_unseen": unseen}
    notices = [asdict(n) | {"danger": is_danger(n, gateway.settings)} for n in record.notices]
    return asdict(record) | counts | sight | {"modes": len(record.modes), "notices": notices}


def _modes(gateway: Gateway) -> list[dict[str, object]]:
    tracks, recent = gateway.alarms.log.book.tracks, gateway.recent
    return [
        {"id": mode_id, "name": tracks.name(mode_id, gateway.settings.modes)}
        | {series: _reading(reading) for series, reading in by_series.items()}
        | {"sharpest": _reading(recent.sharpest.get(mode_id))}
        for mode_id, by_series in recent.readings().items()
    ]


def _reading(reading: PublishedMode | None) -> dict[str, object] | None:
    return reading and asdict(reading.mode) | {
        "window": reading.window,
        "excluded": reading.excluded,
    }
