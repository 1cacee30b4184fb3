import pytest
from support.gateway import until
from support.records import notice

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


async def test_an_event_that_was_stored_takes_in_a_late_witness(rig):
    await rig.start(0)
    first = rig.end + 2
    rig.publish(notice("sustained", 0.7, 20), count=10, hostile_budget=1)
    rig.publish(count=400)
    await rig.settled()
    path = f"/v1/events?from={first}&to={first + 20}"
    (before,) = (await rig.get(path)).json["events"]
    figures = {"kind": "sustained", "frequency_hz": 0.7, "amplitude_mhz": 50}
    late = EarlierSwing(area=3, first_end=first, last_end=first + 18, **figures)
    rig.publish(earlier_swings=[late], hostile_budget=1)
    for count in 1, 400:  # after which it is stored again
        rig.publish(count=count)
        await until(lambda: rig.gateways[0].events._state.sequence == len(rig.shared.entries))
        assert (await rig.get(path)).json["events"] == [after := before | {"peak_mhz": 50}]
        assert (await rig.get(f"/v1/events/{before['id']}")).json["event"] == after
