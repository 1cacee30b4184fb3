import csv
import io
import re
from pathlib import Path

import aiohttp
import pytest
from prometheus_client.parser import text_string_to_metric_families
from support.gateway import mode, record, until

from swingwatch.config import NamedMode, Stream
from swingwatch.gateway import feed
from swingwatch.gateway.api import metrics
from swingwatch.gateway.api.access import Access
from swingwatch.gateway.api.app import make_app
from swingwatch.gateway.health import NOT_ANSWERING
from swingwatch.phasor.delivery import Delivery
from swingwatch.protocol.status import AreaStatus
from swingwatch.record import Exclusion, Withheld


async def test_both_gateways_serve_the_ledgers_bytes_and_the_highest_version(rig):
    first = rig.publish()
    await rig.start(0)
    second = rig.shared.append(record(rig.end, mode(), version=2))
    await rig.start(1)
    for number in (0, 1):
        assert (await rig.get("/v1/windows/latest", number)).body == second.body
        assert (await rig.get(f"/v1/windows/{rig.end}", number)).body == second.body
        assert (await rig.get(f"/v1/windows/{rig.end}?version=1", number)).body == first.body
        assert (await rig.get(f"/v1/windows/{rig.end}?version=3", number)).status == 404
        assert (await rig.get(f"/v1/windows/{rig.end}?series=ambient", number)).status == 404


async def test_a_lagging_gateway_never_serves_an_old_record_as_the_latest(rig):
    await rig.start(0)
    rig.publish()
    await rig.settled()
    rig.links[0].lagging = True
    newest = rig.publish(mode())
    assert (await rig.get("/v1/windows/latest")).body == newest.body
    assert (await rig.get(f"/v1/windows/{rig.end}")).body == newest.body


async def test_a_lagging_gateway_does_not_hide_a_revision(rig):
    await rig.start(0)
    rig.publish()
    await rig.settled()
    rig.links[0].lagging = True
    revision = rig.shared.append(record(rig.end, mode(), version=2))
    assert (await rig.get(f"/v1/windows/{rig.end}")).body == revision.body


async def test_a_cut_off_gateway_answers_503_except_for_versions_that_it_holds(rig):
    await rig.start(0)
    held = rig.publish()
    await rig.settled()
    rig.links[0].cut = True
    rig.publish()
    latest = await rig.get("/v1/windows/latest")
    assert (latest.status, latest.json["reason"]) == (503, "ledger_unreachable")
    for path in (f"/{rig.end}", f"/{rig.end - 2}", "/1000", "?from=0&to=9"):
        assert (await rig.get(f"/v1/windows{path}")).status == 503
    assert (await rig.get(f"/v1/windows/{rig.end - 2}?version=1")).body == held.body


async def test_latest_turns_overdue_once_the_next_window_is_late(rig):
    rig.publish(mode())
    await rig.start(0)
    rig.now_s = rig.end + 5.4
    assert (await rig.get("/v1/windows/latest")).status == 200
    assert (await rig.get(f"/v1/windows/{rig.end + 2}")).status == 404
    rig.now_s = rig.end + 5.6
    for path in ("/v1/windows/latest", f"/v1/windows/{rig.end + 2}", "/healthz", "/v1/modes"):
        reply = await rig.get(path)
        assert (reply.status, reply.json["window"]["end"]) == (503, rig.end + 2)
        assert (reply.json["status"], reply.json["recorded"]) == ("no_trustworthy_estimate", False)
    assert b"swingwatch_mode_damping_pct{" not in (await rig.get("/metrics")).body


async def test_ambient_never_stands_in_for_a_window_and_goes_stale(rig):
    window = rig.publish()
    ambient = rig.shared.append(record(rig.end, mode(), series="ambient"))
    await rig.start(0)
    assert (await rig.get("/v1/windows/latest")).body == window.body
    assert (await rig.get("/v1/windows/latest?series=ambient")).body == ambient.body
    rig.publish(count=20)
    await rig.settled()
    assert (await rig.get("/v1/windows/latest?series=ambient")).status == 503


@pytest.mark.parametrize("limit", [1, 2, 3, 7, 500])
async def test_pages_give_every_version_once(rig, limit):
    first_end = rig.end + 2
    rig.publish(count=6)
    rig.shared.append(*(record(first_end + 4, mode(), version=n) for n in (2, 3)))
    await rig.start(0)
    seen, next_from = [], first_end
    while next_from is not None:
        page = (await rig.get(f"/v1/windows?from={next_from}&to={rig.end}&limit={limit}")).json
        seen += [(each["window"]["end"], each["version"]) for each in page["records"]]
        next_from = page["next_from"]
    assert seen == sorted(entry.slot[1:] for entry in rig.shared.entries)


async def test_bad_requests_get_a_reason(rig):
    rig.publish()
    await rig.start(0)
    expected = {
        "/v1/windows/soon": 400,
        "/v1/windows/-2": 400,
        "/v1/windows/" + "9" * 40: 400,
        "/v1/windows/٢": 400,
        "/v1/windows/2?version=0": 400,
        "/v1/windows/2?series=other": 400,
        "/v1/windows?from=5&to=4": 400,
        "/v1/windows?from=1&to=2&limit=501": 400,
        "/v1/export.csv?from=0&to=99999999": 400,
        "/v1/stream?after=x": 400,
        "/v1/stream?after=2": 409,
        "/v1/areas/99/acknowledged": 404,
        "/v1/areas/0/samples?from=nan&to=5": 400,
        "/v1/areas/0/samples?from=5.5&to=5.25": 400,
        "/v1/windows?from=0.5&to=2": 400,
        "/v2": 404,
    }
    for path, status in expected.items():
        reply = await rig.get(path)
        assert (path, reply.status) == (path, status)
        assert reply.json["error"]


async def test_the_export_has_the_standing_version_and_keeps_names_as_text(rig):
    rig.config.gateway.modes = [NamedMode(name='=1+1,"N-S"', from_hz=0.2, to_hz=0.3)]
    await rig.start(0)
    first_end = rig.end + 2
    rig.publish(count=2 * feed.READ_RECORDS)
    rig.shared.append(record(first_end, mode(damping=-1.5), version=2))
    rig.publish(withheld=[Withheld(frequency_hz=0.6, reason="too_uncertain")])
    await rig.settled()
    reply = await rig.get(f"/v1/export.csv?from={first_end}&to={rig.end}")
    rows = list(csv.DictReader(io.StringIO(reply.body.decode("utf-8-sig"))))
    assert [int(row["end"]) for row in rows] == list(range(first_end, rig.end + 1, 2))
    assert (rows[0]["mode_name"], rows[0]["damping_pct"]) == ('\'=1+1,"N-S"', "-1.5")
    assert (rows[-1]["kind"], rows[-1]["frequency_hz"]) == ("withheld", "0.6")


async def test_areas_and_metrics_describe_the_newest_window(rig):
    await rig.start(0)
    rig.publish(mode(), contributing=[0, 1], excluded=[Exclusion(2, "outlier")], silent=[3])
    await rig.settled()
    areas = (await rig.get("/v1/areas")).json["areas"]
    assert [(area["state"], area.get("reason")) for area in areas[1:]] == [
        ("contributing", None),
        ("excluded", "outlier"),
        ("silent", None),
    ]
    families = text_string_to_metric_families((await rig.get("/metrics")).body.decode())
    values = {family.name: [sample.value for sample in family.samples] for family in families}
    assert values["swingwatch_areas"] == [2, 1, 1]
    assert values["swingwatch_mode_damping_pct"] == [8.0]
    rig.now_s += 10
    await until(lambda: rig.gateways[0].feed.overdue_count)
    assert {area["state"] for area in (await rig.get("/v1/areas")).json["areas"]} == {"unknown"}


async def test_only_the_streams_of_the_description_become_series(rig):
    (area := rig.config.named("area-0")).streams = [Stream(host="pdc", port=4712, idcode=1)]
    await rig.start(0)
    told = [Delivery(name, 5, 100.0) for name in (area.streams[0].name, "invented")]
    rig.gateways[0].coordinators.areas = lambda: {0: AreaStatus(0, streams=told)}
    body = (await rig.get("/metrics")).body
    assert b'stream="pdc:4712/1"' in body and b"invented" not in body


async def test_the_description_lists_every_route(rig):
    await rig.start(0)
    gateway = rig.gateways[0]
    routes = make_app(gateway, Access(gateway.context)).router.resources()
    described = set((await rig.get("/openapi.json")).json["paths"])
    assert {route.canonical for route in routes} == described | {
        "/",
        "/console/{name}",
        "/openapi.json",
    }


async def test_the_example_alert_rules_use_only_metrics_that_exist(rig):
    rules = Path(__file__).parents[3] / "deploy/prometheus-alerts.yml"
    await rig.start(0)
    families = text_string_to_metric_families((await rig.get("/metrics")).body.decode())
    used = set(re.findall(r"swingwatch_\w+", rules.read_text()))
    assert set() < used <= {family.name for family in families}


def test_the_rule_for_dropped_samples_allows_for_a_total_that_restarts():
    """GO10. `delta` gives -70 for the totals 100, 0 and 30, and `increase` gives 30."""
    rules = (Path(__file__).parents[3] / "deploy/prometheus-alerts.yml").read_text()
    assert re.findall(r"(\w+)\(swingwatch_samples_dropped_seconds", rules) == ["increase"]


async def test_zl1_the_rule_for_a_degraded_ledger_sees_one_lost_member_of_four(rig):
    rules = (Path(__file__).parents[3] / "deploy/prometheus-alerts.yml").read_text()
    assert "min(swingwatch_ledger_members_silent) > 0" in rules
    await rig.start(0)
    health = rig.gateways[0].health
    for fourth, silent in (("following", 0), (NOT_ANSWERING, 1)):
        health.ledger_members = dict.fromkeys("abc", "following") | {"d": fourth}
        samples = {
            m.name: m.samples[0].value for m in metrics._cluster(rig.gateways[0]) if m.samples
        }
        assert samples["swingwatch_ledger_members_silent"] == silent


async def test_an_export_that_fails_part_way_never_looks_complete(rig, monkeypatch):
    monkeypatch.setattr(feed, "PATIENCE_S", 0.05)
    rig.publish(count=3 * feed.READ_RECORDS)
    await rig.start(0)
    link, between = rig.links[0], rig.links[0].between

    async def once(series, from_end, to_end, limit):
        entries = await between(series, from_end, to_end, limit)
        link.cut |= to_end == rig.end  # the baselines read too, and may come first
        return entries

    link.between = once
    with pytest.raises(aiohttp.ClientError):
        await rig.get(f"/v1/export.csv?from={rig.end - 6 * feed.READ_RECORDS}&to={rig.end}")
