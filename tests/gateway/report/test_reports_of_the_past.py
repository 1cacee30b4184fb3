"""Reports and packages should tell of the areas and the samples as they were."""

import io
import zipfile

import numpy as np
import pytest
from support import pmu
from support.gateway import gateway_rig, tone
from support.records import mode

from swingwatch.gateway.api import events
from swingwatch.gateway.history import looks
from swingwatch.gateway.history.digest import PERIOD_S
from swingwatch.gateway.report import reporter
from tests.gateway.history.test_survey import NOON, surveyed  # noqa: F401


async def event_from_before_area_0_was_removed(rig):
    """Areas 0 and 1 swung against 2 and 3."""
    rig.publish(mode(shape=bytes([255, 0, 200, 0, 200, 128, 100, 128])), count=5)
    rig.publish(count=20, contributing=rig.config.area_ids()[1:])
    rig.config.nodes.remove(rig.config.with_role("area")[0])
    await rig.start(0)
    await rig.settled()
    (event,) = (await rig.get("/v1/events")).json["events"]
    return event


async def test_uw21_a_report_gives_the_shape_to_the_areas_of_its_time(tmp_path, monkeypatch):
    async def drawn(material):
        shapes.append(material.shape)
        return b""

    shapes = []
    monkeypatch.setattr(reporter, "drawn", drawn)
    async with gateway_rig(tmp_path, areas=5) as rig:
        event = await event_from_before_area_0_was_removed(rig)
        await rig.get(f"/v1/events/{event['id']}/report")
    assert [area for area, phasor in shapes[0].items() if phasor.real < 0] == [2, 3]


async def test_uw22_a_package_has_an_area_that_was_removed_since(rig, monkeypatch):
    async def drawn(_):
        return b""

    async def pack(context, manifest, files):
        manifests.append(manifest)
        yield b"packed"

    manifests, rig.stores.runs_of = [], tone
    monkeypatch.setattr(reporter, "drawn", drawn)
    monkeypatch.setattr(events, "pack", pack)
    event = await event_from_before_area_0_was_removed(rig)
    await rig.get(f"/v1/events/{event['id']}/package")
    assert [each.area for each in manifests[0].areas] == [0, 1, 2, 3]


async def test_uw22_a_removed_areas_samples_can_be_had_while_the_stores_keep_them(rig):
    rig.stores.runs_of = tone
    event = await event_from_before_area_0_was_removed(rig)
    span = f"from={event['start']}&to={event['start'] + 2}"
    for route in (f"samples?{span}", f"waveforms?{span}", "acknowledged"):
        assert (await rig.get(f"/v1/areas/0/{route}")).status == 200
        assert (await rig.get(f"/v1/areas/9/{route}")).status == 404
    everything = zipfile.ZipFile(io.BytesIO((await rig.get(f"/v1/samples?{span}")).body))
    assert sum(name.endswith(".c37") for name in everything.namelist()) == 4


async def shares_of_the_first_period(rig):
    """Those of area 0's PMUs, once all that is due has been surveyed."""
    while await rig.gateways[0].survey.catch_up():
        pass
    folder = rig.gateways[0].context.data_dir / looks.FOLDER
    return looks.availability(folder, NOON, NOON + PERIOD_S)[0][0]


@pytest.mark.slow
async def test_ls5_samples_that_waited_in_a_spool_count_as_available(surveyed):  # noqa: F811
    runs_of, surveyed.stores.runs_of = surveyed.stores.runs_of, lambda *_: []
    await shares_of_the_first_period(surveyed)
    surveyed.stores.runs_of = runs_of
    surveyed.stores.acknowledged_spans = [(NOON, NOON + PERIOD_S)]
    surveyed.publish(count=PERIOD_S // 2)
    await surveyed.settled()
    assert (await shares_of_the_first_period(surveyed)).get("PMU 0") == pytest.approx(1)


@pytest.mark.slow
async def test_uw25_a_pmu_that_is_too_noisy_to_use_is_not_fully_available(surveyed):  # noqa: F811
    def runs_of(area, from_s, to_s):
        noise = np.random.default_rng(from_s).standard_normal((3, 30 * (to_s - from_s)))
        hz, config = 60 + noise * [[0.0005], [0.05], [0.0005]], pmu.configuration()
        return [pmu.run_of(config, pmu.frames(config, from_s, to_s, 0, frequency_hz=hz))]

    surveyed.stores.runs_of = runs_of
    shares = await shares_of_the_first_period(surveyed)
    assert shares["PMU 1"] < 0.5 < shares["PMU 0"]
