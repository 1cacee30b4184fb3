"""Open bugs of the gateway and its clients."""

from support import pmu
from support.known import xfail_live
from support.records import mode

from swingwatch.config import NamedMode
from swingwatch.phasor.codec.configuration import Configuration, Station


@xfail_live(reason="GW21: modes get the wrong name and number")
async def test_gw21_an_export_names_each_mode_by_the_band_that_it_was_in(rig):
    rig.config.gateway.modes = [
        NamedMode(name="North-South", from_hz=0.20, to_hz=0.30),
        NamedMode(name="East-West", from_hz=0.30, to_hz=0.40),
    ]
    await rig.start(0)
    first_end = rig.publish(mode(hz=0.27)).slot.end
    for step in range(60):
        rig.publish(mode(hz=0.27 + 0.001 * step))
    await rig.settled()
    row = (await rig.get(f"/v1/export.csv?from={first_end}&to={first_end}")).body.splitlines()[1]
    assert b"North-South" in row, row


@xfail_live(reason="GW21: modes get the wrong name and number")
async def test_gw21_a_steady_mode_keeps_its_number_while_others_come_and_go(rig):
    await rig.start(0)
    first_end = rig.publish(mode(hz=0.25)).slot.end
    for step in range(32):
        kind = "forced" if step % 2 else "natural"
        rig.publish(mode(hz=0.25), mode(hz=0.4 * 1.09 ** (step // 2), kind=kind))
    rig.publish(mode(hz=0.25))
    await rig.settled()
    rows = (await rig.get("/v1/trend")).json["rows"]
    assert rows[0]["end"] == first_end
    assert {row["modes"][0]["id"] for row in rows} == {1}


@xfail_live(reason="CL14: waveforms joins stations of one name")
async def test_cl14_each_trace_holds_the_samples_of_one_station(rig):
    """Three PMUs have their maker's name. They read 60.01, 60.02 and 60.03 Hz, and one stops."""
    start_s = pmu.ORIGIN_S

    def runs_of(area, from_s, to_s):
        for number in (1, 2, 3):
            config = Configuration(number, (Station("STATION A", number),), 30)
            span = from_s - start_s, min(to_s - start_s, 25 if number == 1 else 99)
            if span[0] < span[1]:
                frames = pmu.frames(config, *span, frequency_hz=60 + number / 100)
                yield pmu.run_of(config, frames, stream=str(number))

    rig.stores.runs_of = runs_of
    await rig.start(0)
    read = (await rig.get(f"/v1/areas/0/waveforms?from={start_s}&to={start_s + 45}")).json
    sources = [{round(hz, 2) for hz in each["frequency_hz"] if hz} for each in read["stations"]]
    assert sorted(map(sorted, sources)) == [[60.01], [60.02], [60.03]]
