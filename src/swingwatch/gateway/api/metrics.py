"""Prometheus metrics. A reading that is not current is left out, never repeated."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import TypeVar, get_args

from aiohttp import web
from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from swingwatch.events.sightings import is_blind
from swingwatch.gateway.alarms.rules import Kind, LevelName
from swingwatch.gateway.api.common import gateway_of
from swingwatch.gateway.health import NOT_ANSWERING
from swingwatch.gateway.service import Gateway

routes = web.RouteTableDef()

Labels = TypeVar("Labels", bound=tuple[str, ...])
CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
MODE_FIELDS = {
    "frequency_hz": "The mode's damped frequency.",
    "damping_pct": "The mode's damping ratio, in percent.",
    "standard_error_pct": "The standard error of that ratio, in points.",
    "amplitude_mhz": "The mode's amplitude.",
}


@routes.get("/metrics")
async def metrics(request: web.Request) -> web.Response:
    registry = CollectorRegistry()
    ProcessCollector(registry=registry)
    registry.register(_GatewayCollector(gateway_of(request)))
    return web.Response(body=generate_latest(registry), headers={"Content-Type": CONTENT_TYPE})


def _gauge(name: str, meaning: str, value: float | None) -> Metric:
    return _gauges(name, meaning, (), {} if value is None else {(): value})


def _gauges(
    name: str, meaning: str, labels: Sequence[str], values: Mapping[Labels, float]
) -> Metric:
    family = GaugeMetricFamily(f"swingwatch_{name}", meaning, labels=labels)
    for label_values, value in values.items():
        family.add_metric(label_values, value)
    return family


class _GatewayCollector(Collector):
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway

    def collect(self) -> list[Metric]:
        return [
            *self._feed(),
            *self._grid(),
            *self._modes(),
            *self._alarms(),
            *self._cluster(),
            *self._streams(),
        ]

    def _feed(self) -> Iterator[Metric]:
        feed = self._gateway.feed
        subscribers = feed.subscribers
        yield _gauge("overdue", "1 while the newest window is late.", feed.overdue() is not None)
        yield _gauge("ledger_sequence", "The newest record's number.", feed.sequence)
        yield _gauge(
            "delay_seconds", "The last window's end to its record here.", feed.last_delay_s
        )
        yield _gauge("subscribers", "Clients of the stream.", len(subscribers.all))
        yield _gauge("fan_out_seconds", "Writing the last record.", subscribers.last_fan_out_s)
        yield CounterMetricFamily(
            "swingwatch_overdue_windows", "Windows announced as overdue.", feed.overdue_count
        )
        yield CounterMetricFamily(
            "swingwatch_dropped_subscribers", "Clients dropped as too slow.", subscribers.dropped
        )

    def _grid(self) -> Iterator[Metric]:
        record = self._gateway.current("window")
        blind = record is None or is_blind(record)
        yield _gauge("blind", "1 if the monitor, and not the grid, prevents an estimate.", blind)
        yield _gauge(
            "hostile_budget", "Areas that may lie.", self._gateway.context.config.hostile_budget
        )
        states = ("contributing", "excluded", "silent")
        counts = {(state,): len(getattr(record, state)) for state in states} if record else {}
        yield _gauges("areas", "Areas in the newest window.", ["state"], counts)

    def _modes(self) -> Iterator[Metric]:
        gateway = self._gateway
        records = filter(None, (gateway.current("window"), gateway.current("ambient")))
        modes = {
            (str(mode_id), name, record.series, mode.kind): mode
            for record in records
            for (mode_id, name), mode in zip(
                gateway.alarms.identify(record), record.modes, strict=True
            )
        }
        for field, meaning in MODE_FIELDS.items():
            values = {labels: getattr(mode, field) for labels, mode in modes.items()}
            yield _gauges(f"mode_{field}", meaning, ["mode", "name", "series", "kind"], values)

    def _alarms(self) -> Iterator[Metric]:
        alarms = self._gateway.alarms
        active = Counter((a.kind, a.level) for a in alarms.listed() if a.ended_at is None)
        counts = {
            (kind, level): active[kind, level]
            for kind in get_args(Kind)
            for level in get_args(LevelName)
        }
        yield _gauges("alarms", "Active alarms.", ["kind", "level"], counts)
        yield _gauge(
            "webhook_backlog", "Alarm events not yet delivered.", len(alarms.log.book.owed)
        )

    def _streams(self) -> Iterator[Metric]:
        streams = {
            (str(area), stream.name): stream
            for area, status in self._gateway.coordinators.areas().items()
            for stream in status.streams
        }
        ratios = {labels: stream.good_pct / 100 for labels, stream in streams.items()}
        latencies_s = {
            labels: stream.latency_ms / 1000
            for labels, stream in streams.items()
            if stream.latency_ms is not None
        }
        labels = "area", "stream"
        yield _gauges("stream_good_ratio", "Good frames of those due, over 60 s.", labels, ratios)
        yield _gauges("stream_latency_seconds", "From a stamp to its area.", labels, latencies_s)

    def _cluster(self) -> Iterator[Metric]:
        health, heard = self._gateway.health, self._gateway.coordinators.statuses()
        leaders = sum(status.leading for status in heard.values())
        problems = len(health.archive.problems) if health.archive else None
        yield _gauge("coordinators", "Coordinators that are heard.", len(heard))
        yield _gauge("leading_coordinators", "Those that say they lead.", leaders)
        yield _gauge("ledger_reachable", "1 if a quorum answers.", health.ledger_reachable)
        answering = sum(state != NOT_ANSWERING for state in health.ledger_members.values())
        yield _gauge("ledger_members", "Members that answer.", answering)
        acknowledging = health.archive.acknowledging if health.archive else None
        yield _gauge("archive_acknowledging", "1 if raw samples are being kept.", acknowledging)
        yield _gauge("archive_problems", "Problems with the raw-sample stores.", problems)
