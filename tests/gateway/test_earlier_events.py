import pytest

from swingwatch.record import EarlierSwing


@pytest.mark.slow
async def test_an_earlier_swing_is_listed_and_has_a_report(rig):
    await rig.start(0)
    rig.publish(count=3)
    first, last = rig.end - 3000, rig.end - 2960
    figures = {"kind": "growing", "frequency_hz": 0.7, "amplitude_mhz": 50}
    entries = [EarlierSwing(area=n, first_end=first, last_end=last, **figures) for n in (0, 1)]
    rig.publish(earlier_swings=entries, hostile_budget=1)
    await rig.settled()
    (event,) = (await rig.get(f"/v1/events?from={first}&to={last}")).json["events"]
    assert (event["start"], event["end"], event["confirmed"]) == (first, last, True)
    assert (await rig.get(f"/v1/events/{event['id']}")).json["event"] == event
    assert (await rig.get(f"/v1/events/{event['id']}/report")).status == 200
