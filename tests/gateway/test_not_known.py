"""What a gateway has not read, it does not know, and it never says that there is none."""

import re

import pytest
from support.records import mode

from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.gateway.api.app import ROUTES
from swingwatch.record import Exclusion

VALUES = {"area": 2, "id": "1-1", "areas": 1, "millihertz": 250}
SAYS_WHAT_IT_LACKS = {
    "/v1/areas": lambda said: {each["state"] for each in said["areas"]} == {"unknown"},
    "/v1/areas/{area}/exclusions": lambda said: said["lacking"],
    "/v1/baselines": lambda said: said["lacking"],
    "/v1/cluster": lambda said: not said["ledger"]["reachable"],
    "/v1/overview": lambda said: not said["knows_alarms"] and said["state"] == "blind",
    "/v1/swings": lambda said: said["state"] == "blind",
}
OWN_KNOWLEDGE = ("/v1/stream", "/v1/cluster/changes", "/metrics")


@pytest.fixture
async def cut_off(rig):
    """Gateway 0 starts with no ledger, stores or coordinator, during an emergency."""

    def refuse(*_, **__):
        raise ArchiveUnavailable("no store answers")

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


async def test_the_metrics_leave_out_what_is_not_known(cut_off):
    text = (await cut_off.get("/metrics")).body.decode()
    assert not re.findall(r"^swingwatch_(?:alarms|webhook_backlog|ledger_sequence).*", text, re.M)
    assert "swingwatch_blind 1" in text
