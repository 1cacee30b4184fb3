"""A neighbour's token reads results, and nothing else, by any route."""

import re
from typing import get_args

import pytest
from support.records import mode, notice

from swingwatch.config.desk import Guide
from swingwatch.events.sightings import Kind
from swingwatch.gateway.api.access import OPEN_PATHS
from swingwatch.gateway.api.app import ROUTES
from swingwatch.gateway.api.neighbours import SHARED, _kept
from swingwatch.gateway.follow import open_session
from swingwatch.gateway.history.event_index import Query
from swingwatch.gateway.tokens import add_token
from swingwatch.record import Source
from tests.gateway.api.test_access import use_tls

SECRET = re.compile(r"secret", re.IGNORECASE)


@pytest.fixture
async def ask(rig):
    """An alarm with a source, a guide, a reason and a note. Each private text says "secret"."""
    use_tls(rig)
    roles = "viewer", "operator", "neighbour"
    tokens = {role: add_token(rig.root, f"secret {role}", role) for role in roles}
    source = Source(area=1, terminal="Secret/I1", margin=9, corroborated=True)
    named = {"source": source, "source_areas": [1]}
    rig.config.gateway.guides = [Guide(area=1, text="A secret plan", contact="A secret number")]
    await rig.start(0)
    swings = mode(damping=2.0, **named), notice("sustained", amplitude=30, **named)
    rig.publish(*swings, count=20, trusted_sources=["secret.example"])
    await rig.settled()
    event = (await rig.gateways[0].events.find(Query(0, rig.end, 1, get_args(Kind))))[0].id
    url = rig.urls[0].replace("http", "https")
    async with open_session(authority=rig.root / "certificates/cluster/authority.pem") as session:

        async def ask(role, path, method="GET", **query):
            path = path.replace("{id}", event).replace("{end}", str(rig.end))
            path = re.sub(r"\{\w+\}", "1", path)
            query = query or {"from": rig.end - 20, "to": rig.end}
            headers = {"Authorization": f"Bearer {tokens[role]}"}
            async with session.request(
                method, url + path, params=query, headers=headers
            ) as response:
                text = await response.text()
                return response.status, text, text and response.ok and await response.json()

        alarm = rig.gateways[0].alarms.listed()[0].id
        for deed, words in {
            "acknowledge": {"reason": "secret"},
            "note": {"text": "secret"},
        }.items():
            assert (await ask("operator", f"/v1/alarms/{alarm}/{deed}", "POST", **words))[0] == 200
        yield ask


async def test_every_route_that_is_not_listed_for_it_is_refused(ask):
    private = [route for route in ROUTES if route.path not in (*SHARED, *OPEN_PATHS)]
    ends = {route.path.rpartition("/")[2] for route in private}
    assert ends >= {"samples", "package", "report", "waveforms", "shape", "stream", "acknowledge"}
    for route in private:
        assert (route.path, (await ask("neighbour", route.path, route.method))[0]) == (
            route.path,
            403,
        )
    for path in "/v1/areas/", "/v1/areas/1/%73amples", "/v1/modes/x", "/v1/unknown":
        assert (await ask("neighbour", path))[0] == 403
    assert (await ask("neighbour", "/v1/alarms", "POST"))[0] == 403


async def test_the_listed_routes_give_no_terminal_host_person_note_or_guide(ask):
    assert set(SHARED) <= {route.path for route in ROUTES}
    for path in SHARED:
        status, text, _ = await ask("neighbour", path)
        assert (path, status, SECRET.search(text)) == (path, 200, None)
        assert path == "/v1/areas" or SECRET.search((await ask("viewer", path))[1])
    assert set((await ask("neighbour", "/v1/areas"))[2]["areas"][0]) == {"area", "label"}


async def test_it_gets_the_modes_the_alarms_and_the_sources_area(ask):
    [known] = (await ask("neighbour", "/v1/modes"))[2]["modes"]
    assert (known["now"]["damping_pct"], known["now"]["current"]) == (2.0, True)
    alarms = (await ask("neighbour", "/v1/alarms"))[2]["alarms"]
    sources = [alarm["source"] for alarm in alarms if alarm["source"]]
    assert sources[0] == {"area": 1, "terminal": "", "margin": 9, "corroborated": True}


def test_a_field_that_is_added_later_stays_private():
    answer = {"id": 1, "note": "new", "areas": [2, {"guide": "new"}]}
    assert _kept(answer, {"id": None, "areas": None}) == {"id": 1, "areas": [2, {}]}
