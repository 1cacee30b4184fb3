"""Prometheus metrics. A reading that is not current is left out, never repeated."""

from collections import Counter
from collections.abc import Iterator, Mapping
from itertools import product
from typing import Any, get_args

from aiohttp import web
from prometheus_client import ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from swingwatch.alarms.rules import MONITOR_KINDS, Kind, LevelName
from swingwatch.events.identity import name_of
from swingwatch.events.sightings import is_blind
from swingwatch.gateway.api.routes import Routes
from swingwatch.gateway.health import NOT_ANSWERING
from swingwatch.gateway.modes import known_modes
from swingwatch.gateway.service import Gateway
from swingwatch.phasor.delivery import MAX_NAME_CHARS

routes = Routes()

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
MODE_FIELDS = {
    "frequency_hz": "The mode's damped frequency.",
    "damping_pct": "The mode's damping ratio, in percent.",
    "standard_error_pct": "The standard error of that ratio, in points.",
    "amplitude_mhz": "The mode's amplitude.",
}
NOW_FIELDS = {
    "damping_low_pct": "The low end of the damping's interval or range.",
    "damping_high_pct": "Its high end.",
    "damping_pct": "The mode's damping ratio now, by either series, if it has a figure.",
    "frequency_hz": "Its frequency.",
    "warns": "1 if it has fallen, or may be poorly damped.",
    "age_seconds": "Since the newest sample behind that answer.",
}


class _Collected(list[Metric]):
    def collect(self) -> list[Metric]:
        return self


@routes.add("/metrics", CONTENT_TYPE)
async def metrics(gateway: Gateway) -> object:
    """Metrics for Prometheus."""
    process = ProcessCollector(registry=None).collect()
    is_behind = bool(await gateway.feed.unread_after(gateway.recent.newest_end))
    collected = _Collected([*process, *_feed(gateway), *_grid(gateway), *_answers(gateway)])
    collected += [*_alarms(gateway, is_behind), *_cluster(gateway)]
    return web.Response(body=generate_latest(collected), headers={"Content-Type": CONTENT_TYPE})


def _gauge(name: str, meaning: str, value: float | None) -> Metric:
    return GaugeMetricFamily(f"swingwatch_{name}", meaning, value)


def _gauges(name: str, meaning: str, values: Mapping[Any, float], *labels: str) -> Metric:
    family = GaugeMetricFamily(f"swingwatch_{name}", meaning, labels=labels)
    for label_values, value in values.items():
        family.add_metric(label_values, value)
    return family


def _feed(gateway: Gateway) -> Iterator[Metric]:
    feed, subscribers = gateway.feed, gateway.feed.subscribers
    yield _gauge("overdue", "1 while the newest window is late.", feed.overdue() is not None)
    sequence = feed.sequence if feed.started.is_set() else None
    yield _gauge("ledger_sequence", "The newest record's number.", sequence)
    yield _gauge("delay_seconds", "The last window's end to its record here.", feed.last_delay_s)
    yield _gauge("subscribers", "Clients of the stream.", len(subscribers.all))
    yield _gauge("fan_out_seconds", "Writing the last record.", subscribers.last_fan_out_s)
    yield CounterMetricFamily(
        "swingwatch_overdue_windows", "Windows announced as overdue.", feed.overdue_count
    )
    yield CounterMetricFamily(
        "swingwatch_dropped_subscribers", "Clients dropped as too slow.", subscribers.dropped
    )


def _grid(gateway: Gateway) -> Iterator[Metric]:
    window, alarms = gateway.current("window"), gateway.alarms
    blind = window is None or is_blind(window)
    yield _gauge("blind", "1 if the monitor, and not the grid, prevents an estimate.", blind)
    yield _gauge("hostile_budget", "Areas that may lie.", gateway.context.config.hostile_budget)
    states = ("contributing", "excluded", "silent")
    areas = {(state,): len(getattr(window, state)) for state in states if window}
    yield _gauges("areas", "Areas in the newest window.", areas, "state")
    modes = {
        (str(mode_id), name, record.series, mode.kind): mode
        for record in filter(None, (window, gateway.current("ambient")))
        for (mode_id, name), mode in zip(alarms.identify(record), record.modes, strict=True)
    }
    for field, meaning in MODE_FIELDS.items():
        values = {labels: getattr(mode, field) for labels, mode in modes.items()}
        yield _gauges(f"mode_{field}", meaning, values, "mode", "name", "series", "kind")


def _alarms(gateway: Gateway, is_behind: bool) -> Iterator[Metric]:
    """A gateway that is behind counts only the alarms that it is judging itself, with no zeros."""
    alarms = gateway.alarms
    up = [each for each in alarms.listed() if each.ended_at is None]
    if is_behind or not gateway.knows_alarms():
        apart = alarms.unrecorded.judged
        own = [each for each in up if each.kind == "no_records"]
        if apart and gateway.coordinators.unrecorded():
            own += (each for each in apart.book.active() if each.kind not in MONITOR_KINDS)
        if active := Counter((each.kind, each.level) for each in own):
            yield _gauges("alarms", "Active alarms.", active, "kind", "level")
        return
    active = Counter((each.kind, each.level) for each in up)
    counts = {labels: active[labels] for labels in product(get_args(Kind), get_args(LevelName))}
    yield _gauges("alarms", "Active alarms.", counts, "kind", "level")
    yield _gauge("webhook_backlog", "Alarm events not yet delivered.", len(alarms.log.book.owed))
    failing = {(each.name,): int(bool(each.trouble)) for each in alarms.call_outs.states()}
    yield _gauges("route_failing", "1 while a route is not taking alarms.", failing, "route")


def _answers(gateway: Gateway) -> Iterator[Metric]:
    rows = {}
    for mode in known_modes(gateway.recent, gateway.clock.now_s(), gateway.current):
        now, hz = mode.answer, mode.answer.frequency_hz
        if mode.is_current and mode.kind == "natural":
            name = name_of(mode.id, mode.kind, hz, gateway.settings.modes)
            row = *now.damping_range_pct, now.damping_pct, hz, now.warns, now.age_s
            rows[str(mode.id or f"{hz:.2f} Hz"), name] = row
    for place, (field, meaning) in enumerate(NOW_FIELDS.items()):
        values = {
            labels: value for labels, row in rows.items() if (value := row[place]) is not None
        }
        yield _gauges(f"mode_now_{field}", meaning, values, "mode", "name")


def _cluster(gateway: Gateway) -> Iterator[Metric]:
    health, heard = gateway.health, gateway.coordinators.statuses()
    leaders = sum(status.leading for status in heard.values())
    yield _gauge("coordinators", "Coordinators that are heard.", len(heard))
    yield _gauge("leading_coordinators", "Those that say they lead.", leaders)
    yield _gauge("ledger_reachable", "1 if a quorum answers.", health.ledger_reachable)
    answering = sum(state != NOT_ANSWERING for state in health.ledger_members.values())
    yield _gauge("ledger_members", "Members that answer.", answering)
    silent = len(health.ledger_members) - answering
    yield _gauge("ledger_members_silent", "Members that do not answer.", silent)
    expiry_s = gateway.expiry.timestamp()
    yield _gauge("certificate_expiry_seconds", "This machine's first, in Unix time.", expiry_s)
    acknowledging = health.archive.acknowledging if health.archive else None
    yield _gauge("archive_acknowledging", "1 if raw samples are being kept.", acknowledging)
    problems = len(health.archive.problems) if health.archive else None
    yield _gauge("archive_problems", "Problems with the raw-sample stores.", problems)
    areas, labels = gateway.coordinators.areas(), ("area", "stream")
    backlogs = {(str(area),): status.backlog for area, status in areas.items()}
    waiting_s = {key: each.waiting_s for key, each in backlogs.items()}
    yield _gauges("samples_waiting_seconds", "Samples overdue at the stores.", waiting_s, "area")
    dropped_s = {key: each.dropped_s for key, each in backlogs.items()}
    yield _gauges("samples_dropped_seconds", "Lost since the area started.", dropped_s, "area")
    streams = {(str(area), each.name): each for area in areas for each in areas[area].streams}
    # Prometheus keeps a series for each name, and a lying area could give new ones in every window.
    nodes = gateway.context.config.with_role("area", "standby")
    known = {(str(n.number), each.name[:MAX_NAME_CHARS]) for n in nodes for each in n.streams}
    streams = {key: each for key, each in streams.items() if key in known}
    ratios = {key: each.good_pct / 100 for key, each in streams.items()}
    yield _gauges("stream_good_ratio", "Good frames of those due, over 60 s.", ratios, *labels)
    delays_s = {key: s.latency_ms / 1000 for key, s in streams.items() if s.latency_ms is not None}
    yield _gauges("stream_latency_seconds", "From a stamp to its area.", delays_s, *labels)
