"""What a gateway has not read, it does not know, and it never says that there is none."""

import asyncio
import re
from datetime import UTC, datetime

import pytest
from support.gateway import tone, until
from support.records import mode

from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.remarks import Remarks
from swingwatch.config.control_room import FlowPath, PathTerminal
from swingwatch.config.desk import Limit
from swingwatch.gateway.api.app import ROUTES
from swingwatch.gateway.recent import Recent
from swingwatch.ledger.chain import Unavailable
from swingwatch.record import Exclusion

VALUES = {"area": 2, "id": "1-1", "areas": 1, "millihertz": 250, "path": "Tie", "redirect_uri": "x"}
VALUES["terminal"] = "I"
SAYS_WHAT_IT_LACKS = {
    "/v1/areas": lambda said: {each["state"] for each in said["areas"]} == {"unknown"},
    "/v1/areas/{area}/exclusions": lambda said: said["lacking"],
    "/v1/baselines": lambda said: said["lacking"],
    "/v1/cluster": lambda said: not said["ledger"]["reachable"],
    "/v1/limits": lambda said: said["limits"][0]["state"] == "unwatched",
    "/v1/limits/trend": lambda said: said["limits"][0]["state"] == "unwatched",
    "/v1/overview": lambda said: not said["knows_alarms"] and said["state"] == "blind",
    "/v1/swings": lambda said: said["state"] == "blind",
}
CSV_ROUTES = ("/v1/export.csv", "/v1/alarms/log.csv", "/v1/baselines.csv", "/v1/shift.csv")
OWN_KNOWLEDGE = ("/v1/stream", "/v1/cluster/changes", "/metrics", "/v1/sign-in", "/authority.pem")
OWN_KNOWLEDGE += "/v1/guides", "/v1/limits/trend.csv"  # its settings, and what it has watched


@pytest.fixture(autouse=True)
def path(rig):
    rig.config.gateway.paths = [
        FlowPath(name="Tie", terminals=[PathTerminal(area=2, terminal="I")])
    ]
    rig.config.gateway.limits = [Limit(area=2, terminal="I", from_hz=1, to_hz=5, alert=10)]


@pytest.fixture
async def cut_off(rig):
    """Gateway 0 starts with no ledger, stores or coordinator, during an emergency."""

    def refuse(*_, **__):
        raise ArchiveUnavailable("no store answers")
        return Remarks()

    excluded = {"contributing": [0, 1, 3], "excluded": [Exclusion(2, "outlying_pull")]}
    rig.publish(mode(damping=1.0), count=40, **excluded)
    await rig.start(1)
    await rig.settled()
    assert rig.gateways[1].alarms.log.book.active()
    rig.links[0].cut = True
    rig.stores.runs_of = rig.stores.check = rig.stores.acknowledged = refuse
    await rig.start(0)
    return rig


async def test_no_route_says_that_there_is_nothing(cut_off):
    values = VALUES | {"end": cut_off.end, "from": cut_off.end - 20, "to": cut_off.end}
    query = "&".join(f"{name}={value}" for name, value in values.items())
    untrue = []
    for route in ROUTES:
        if route.method == "GET" and route.path not in OWN_KNOWLEDGE:
            answer = await cut_off.get(f"{route.path.format(**values)}?{query}")
            is_marked = SAYS_WHAT_IT_LACKS.get(route.path, lambda _: False)
            if not (answer.status == 503 or (answer.status == 200 and is_marked(answer.json))):
                untrue.append((route.path, answer.status))
    assert untrue == []


@pytest.mark.slow
@pytest.mark.parametrize("lost", ["ledger", "stores", "coordinators"])
async def test_no_route_gives_a_stale_figure_or_a_false_none_after_a_loss(rig, lost):
    """The gateway saw an emergency. With no ledger or no coordinator, the records then stop."""

    async def check(*_):
        if lost == "stores":
            raise ArchiveUnavailable("no store answers")
        return Remarks()

    async def ranges(*_):
        await check()
        return [(0, rig.end)]

    def runs_of(*span):
        if lost == "stores":
            raise ArchiveUnavailable("no store answers")
        return tone(*span)

    rig.stores.runs_of, rig.stores.check, rig.stores.acknowledged = runs_of, check, ranges
    excluded = {"contributing": [0, 1, 3], "excluded": [Exclusion(2, "outlying_pull")]}
    rig.end -= 80
    rig.publish(count=40)  # so that a look at the flows is due
    rig.publish(mode(damping=1.0), count=20, **excluded)
    await rig.start(0)
    await rig.settled()
    event = (await rig.get("/v1/events")).json["events"][0]["id"]
    alarm = (await rig.get("/v1/alarms")).json["alarms"][0]["id"]
    rig.links[0].cut, is_live = lost == "ledger", lost == "stores"
    rig.now_s += 0 if is_live else 60

    def is_dated(said):
        says_so = re.search(r"ago\)\W+The monitor cannot see the grid now$", said["headline"])
        is_old = says_so and said["swings"][0]["figures_age_s"]
        return said["state"] == "emergency" and bool(is_old) != is_live

    def has(key):
        return lambda said: said[key]

    authority = rig.root / "certificates/cluster/authority.pem"
    is_true = {
        "/healthz": lambda _: is_live,
        "/v1/windows/latest": lambda _: is_live,
        "/v1/modes": lambda said: is_live and said["modes"],
        "/v1/swings": is_dated,
        "/v1/overview": lambda said: is_dated(said) and bool(said["window"]) == is_live,
        "/v1/areas": lambda said: (
            said["areas"][2]["state"] == ("excluded" if is_live else "unknown")
        ),
        "/metrics": lambda text: bool(re.search(rb"^swingwatch_mode_", text, re.M)) == is_live,
        "/v1/cluster": has("problems"),
        "/v1/cluster/changes": lambda _: True,  # its own knowledge
        "/authority.pem": lambda text: text == authority.read_bytes(),
        "/v1/windows/{end}": has("modes"),
        "/v1/windows": has("records"),
        "/v1/trend": has("rows"),
        "/v1/alarms": has("alarms"),
        "/v1/alarms/log": has("events"),
        "/v1/alarms/{id}/notes": lambda said: said["deeds"] == [],
        "/v1/events/{id}/notes": lambda said: said["deeds"] == [],
        "/v1/shift": has("alarms"),
        "/v1/shift/report": lambda page: b"Emergency" in page,
        "/v1/guides": lambda said: said["guides"] == [],
        "/v1/routes": lambda said: said["routes"] == [],
        "/v1/limits": SAYS_WHAT_IT_LACKS["/v1/limits"],
        "/v1/limits/trend": SAYS_WHAT_IT_LACKS["/v1/limits/trend"],
        "/v1/limits/trend.csv": lambda text: len(text.splitlines()) == 1,
        "/v1/events": has("events"),
        "/v1/events/{id}": has("alarms"),
        "/v1/events/{id}/report": lambda page: b"emergency" in page.lower(),
        "/v1/baselines": lambda said: said["modes"] or said["lacking"],
        "/v1/events/{id}/package": len,
        "/v1/report": lambda page: b"<td>emergency" in page,
        "/v1/flows": lambda said: said["modes"] or said["unread"],
        "/v1/associations": lambda said: all(
            each["finding"] == "not_enough_history" for each in said["modes"]
        ),
        "/v1/shape": has("areas"),
        "/v1/areas/{area}/exclusions": lambda said: said["exclusions"] or said["lacking"],
        "/v1/areas/{area}/acknowledged": has("ranges"),
        "/v1/areas/{area}/sensors": has("sensors"),
        "/v1/areas/{area}/waveforms": lambda said: any(said["frequency_hz"]) or not said["whole"],
        "/v1/areas/{area}/samples": len,
        "/v1/samples": len,
    } | dict.fromkeys(CSV_ROUTES, lambda text: len(text.splitlines()) > 1)
    values = VALUES | {"id": event, "end": rig.end, "from": rig.end - 20, "to": rig.end}
    values["day"] = datetime.fromtimestamp(rig.now_s, UTC).date()
    query = "&".join(f"{name}={value}" for name, value in values.items())
    untrue = []
    for path, methods in (await rig.get("/openapi.json")).json["paths"].items():
        if "get" in methods and path not in ("/v1/stream", "/v1/sign-in"):
            own = values | {"id": alarm} if path.startswith("/v1/alarms/") else values
            answer = await rig.get(f"{path.format(**own)}?{query}")
            said = answer.body if answer.json is None else answer.json
            if not (answer.status == 503 or (answer.status == 200 and is_true[path](said))):
                untrue.append((path, answer.status, answer.body[:200]))
    assert untrue == []


async def test_the_metrics_leave_out_what_is_not_known(cut_off):
    text = (await cut_off.get("/metrics")).body.decode()
    assert not re.findall(r"^swingwatch_(?:alarms|webhook_backlog|ledger_sequence).*", text, re.M)
    assert "swingwatch_blind 1" in text


@pytest.mark.parametrize("is_cut", [False, True])
async def test_ot2_ot4_what_a_gateway_once_knew_stands_only_while_the_ledger_agrees(rig, is_cut):
    rig.publish(mode(damping=1.0), count=10)
    await rig.start(0)
    await rig.settled()
    await until(lambda: rig.gateways[0].digest._read_sequence == 10)
    rig.links[0].cut = is_cut
    rig.now_s += 8
    unread = [[rig.end, rig.end + 9]] * is_cut
    for path in ("/v1/trend", "/v1/baselines", "/v1/areas/2/exclusions"):
        assert (await rig.get(path)).json["lacking"] == unread
    assert (await rig.get("/v1/baselines.csv")).status == (503 if is_cut else 200)
    text = (await rig.get("/metrics")).body.decode()
    assert bool(re.search(r"^swingwatch_alarms.*emergency", text, re.M)) != is_cut


async def test_ot5_a_gateway_that_is_reading_again_does_not_say_that_there_is_no_mode(rig):
    await rig.start(0)
    rig.publish(mode(), count=10)
    await rig.settled()
    rig.gateways[0].alarms.recent = Recent(rig.config.gateway)  # as after a change of settings
    assert (await rig.get("/v1/modes")).status == 503
    assert (await rig.get("/v1/trend")).status == 503


@pytest.mark.parametrize("path", ["/v1/baselines", "/v1/trend", "/v1/areas/0/exclusions"])
async def test_vg6_every_history_names_the_span_that_a_restore_lost(rig, path):
    await rig.start(0)
    rig.publish(mode(), count=3)
    lost_from = rig.end
    rig.end += 58
    rig.publish(mode(), gap_after=lost_from)
    await rig.settled()
    await until(lambda: rig.gateways[0].events.lacking(0, rig.end))
    lacking = (await rig.get(path)).json["lacking"]
    assert any(start <= lost_from + 30 <= end for start, end in lacking)


async def test_no_route_forgets_an_emergency_while_the_gateway_reads_again(rig):
    async def answers():
        values = VALUES | {"end": rig.end, "from": rig.end - 20, "to": rig.end}
        query = "&".join(f"{name}={value}" for name, value in values.items())
        routes = (each for each in ROUTES if each.method == "GET")
        paths = (each.path for each in routes if not each.path.endswith(("stream", "report")))
        return {path: await rig.get(f"{path.format(**values)}?{query}") for path in paths}

    await rig.start(0)
    rig.publish(mode(0.4375, damping=1.0), count=40)
    await rig.settled()
    before = await answers()
    rig.gateways[0].alarms.recent = Recent(rig.config.gateway)
    after = await answers()
    assert b"swingwatch_blind 1" in after["/metrics"].body  # so they may leave the mode out
    del before["/metrics"]
    for word in (b"0.4375", b"emergency"):
        knew = [path for path, answer in before.items() if word in answer.body]
        assert knew
        assert [p for p in knew if after[p].status != 503 and word not in after[p].body] == []


async def test_the_survey_does_not_wait_out_an_outage_for_the_first_record(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.gateway.history.survey.FIRST_RECORD_S", 0.05)
    rig.publish(count=3)
    await rig.start(0)
    await rig.settled()
    rig.links[0].cut = True
    rig.gateways[0].feed._older.clear()  # as it is after 4 s
    with pytest.raises(Unavailable):
        await asyncio.wait_for(rig.gateways[0].survey.lacking(), 30)
