"""The Python client, against a real gateway."""

from asyncio import to_thread
from types import SimpleNamespace

import pandas as pd
import pytest
from support.gateway import tone
from support.records import mode, notice, record, withheld

import swingwatch
from swingwatch import client
from swingwatch.gateway.tokens import add_token
from swingwatch.record import Source
from swingwatch.study import tables
from tests.gateway.api.test_access import use_tls

SOURCE = Source(area=1, terminal="Ash/I1", margin=9, corroborated=True)


async def swinging(rig):
    await rig.start(0)
    rig.publish(mode(damping=2.0, source=SOURCE, source_areas=[1]), count=10)
    await rig.settled()


async def test_modes_are_of_each_windows_highest_version_across_pages(rig, monkeypatch):
    monkeypatch.setattr(client, "PAGE_RECORDS", 3)
    await swinging(rig)
    rig.shared.append(record(rig.end - 14, mode(damping=2.5), version=2))
    rig.shared.append(record(rig.end, withheld(backed=(1, 4)), series="ambient"))
    rig.publish()
    await rig.settled()
    cluster = await to_thread(swingwatch.connect, rig.urls[0])
    start = pd.Timestamp(rig.end - 20, unit="s", tz="UTC").tz_convert("Asia/Tokyo")
    table = await to_thread(cluster.modes, start, rig.end)
    assert list(table) == list(tables.MODE) and table.end.iloc[0] == start
    assert table.damping_pct.tolist()[:10] == [2, 2, 2.5, *[2] * 7]
    assert table.iloc[10][["series", "certified", "damping_high_pct"]].tolist() == [
        "ambient",
        False,
        4,
    ]


@pytest.mark.parametrize("role", ["viewer", "neighbour"])
async def test_a_token_gets_events_alarms_and_a_models_pairs(rig, role, tmp_path):
    use_tls(rig)
    token, ca = add_token(rig.root, "analyst", role), "certificates/cluster/authority.pem"
    await swinging(rig)
    url = rig.urls[0].replace("http", "https")
    cluster = await to_thread(swingwatch.connect, url, token, rig.root / ca)
    events, alarms = await to_thread(cluster.events), await to_thread(cluster.alarms)
    assert (list(events), list(alarms)) == (list(tables.EVENT), list(tables.ALARM))
    assert alarms[["level", "event"]].values.tolist() == [["emergency", events.id[0]]]
    assert ("Ash/I1" in alarms.source[0]) == (role == "viewer")
    assert (await to_thread(cluster.alarms, end=rig.end - 60)).empty
    (model := tmp_path / "model.csv").write_text("frequency_hz,damping_pct\n0.26,7\n")
    pairs = await to_thread(cluster.compare, model, end=rig.end)
    assert pairs[["difference_pct", "finding"]].values.tolist() == [[5, "too much damping"]]
    with pytest.raises(swingwatch.UserError, match="needs a valid token"):
        await to_thread(swingwatch.connect, url, "wrong", rig.root / ca)


@pytest.mark.slow
async def test_samples_come_by_time_and_what_they_lack_is_said(rig):
    rig.stores.runs_of = lambda area, from_s, to_s: tone(area, int(from_s), int(to_s))
    await swinging(rig)
    cluster = await to_thread(swingwatch.connect, rig.urls[0])
    table = await to_thread(cluster.samples, cluster.areas[1], rig.end - 4, rig.end)
    assert len(table) == 120 and table.index[30] == pd.Timestamp(rig.end - 3, unit="s", tz="UTC")
    assert table.filter(like="(Hz)").mean().round().tolist() == [60, 60, 60]

    async def check(*_):
        return SimpleNamespace(doubted=["east"], lines=list)

    rig.stores.check = check
    with pytest.warns(client.Incomplete, match="east"):
        await to_thread(cluster.samples, 1, rig.end - 4, rig.end)


async def test_a_gateway_that_cannot_know_gives_an_error_and_no_empty_table(rig):
    await swinging(rig)
    cluster = await to_thread(swingwatch.connect, rig.urls[0])
    rig.links[0].cut = True
    with pytest.raises(swingwatch.UserError, match="cannot"):
        await to_thread(cluster.alarms)
    await rig.stop(0)
    with pytest.raises(swingwatch.UserError, match="no whole answer"):
        cluster.events()  # also from a thread that runs a loop, as in a notebook


@pytest.mark.parametrize("method", ["modes", "events", "alarms"])
@pytest.mark.parametrize("span", [(200, 100), (float("nan"), 100), (100, float("inf"))])
async def test_a_span_that_is_reversed_or_not_finite_is_refused(rig, method, span):
    rig.publish()
    await rig.start(0)
    cluster = await to_thread(swingwatch.connect, rig.urls[0])
    with pytest.raises(swingwatch.UserError):
        await to_thread(getattr(cluster, method), *span)


async def test_every_table_can_be_read_once_an_area_has_had_an_alarm_of_its_own(rig):
    await swinging(rig)
    rig.publish(notice("sustained", 0.9, 50, areas=(2,), confirmed=False), count=10)
    await rig.settled()
    cluster = await to_thread(swingwatch.connect, rig.urls[0])
    assert "unconfirmed" in (await to_thread(cluster.alarms)).kind.tolist()
    assert len(await to_thread(cluster.events)) == 2
    assert len(list(await to_thread(list, cluster.records(rig.end - 18, rig.end)))) == 10
