"""Open bugs of the gateway and its clients."""

from support.known import xfail_live
from support.records import mode

from swingwatch.config import NamedMode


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
