"""The alarms do not stop, and a monitor that cannot see the grid says so."""

import pytest
from support.alarms import Shift, book, happenings
from support.gateway import until
from support.records import mode, notice, record

from swingwatch.alarms import evidence, wording
from swingwatch.gateway.alarms import silence

LATE_WORD = notice("oscillating", 1.5, areas=[3], confirmed=False)


@pytest.mark.parametrize("revised", [mode(damping=4.0), mode(damping=3.9)])
def test_a_revision_of_a_reading_that_newer_ones_have_overtaken_raises_nothing(revised):
    shift = Shift()
    shift.windows(3, mode(damping=4.0))
    older = shift.end
    assert shift.windows(3, mode(damping=0.2)) == ["escalated low_damping emergency"]
    assert shift.windows(25) == ["lapsed low_damping emergency"]
    assert shift.see(record(older, revised, LATE_WORD, version=2)) == []
    assert shift.windows(2, notice(hz=0.6, amplitude=50)) == ["raised growing emergency"]


def test_a_revision_that_only_repeats_a_reading_raises_no_second_alarm():
    shift = Shift()
    shift.windows(3, mode(damping=0.2))
    last = shift.end
    assert shift.windows(25) == ["lapsed low_damping emergency"]
    assert shift.see(record(last, mode(damping=0.2), LATE_WORD, version=2)) == []


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize(("module", "name"), [(evidence, "sightings_in"), (wording, "of_present")])
async def test_a_record_on_which_the_rules_fail_raises_an_alarm_and_stops_no_other(
    rig, monkeypatch, module, name, version
):
    sound = getattr(module, name)

    def failing(*arguments):
        if "1.777" in repr(arguments):
            raise ValueError("a fault in the rules")
        return sound(*arguments)

    monkeypatch.setattr(module, name, failing)
    await rig.start(0, 1)
    rig.publish(count=3)
    rig.end += 2 * (version == 1)
    rig.shared.append(record(rig.end, notice(hz=1.777), version=version))
    (alarm,) = await until(lambda: book(rig).active())
    assert "The alarm rules failed on a record" in alarm.text
    rig.publish(notice(hz=0.6, amplitude=50), count=20)
    await until(lambda: len(rig.gateways[0].alarms.log.history) >= 3)
    expected = [("raised", "blind"), ("raised", "growing"), ("cleared", "blind")]
    assert await happenings(rig) == expected


@pytest.mark.parametrize("tenth", ["overloaded", "quiet"])
def test_a_monitor_that_misses_nine_windows_in_ten_says_that_it_is_blind(tenth):
    shift, said = Shift(), []
    for _ in range(30):
        said += shift.windows(9, reason="missed_deadline") + shift.windows(1, reason=tenth)
    assert said == ["raised blind alert"]
    assert shift.windows(60) == ["cleared blind alert"]


async def test_a_gateway_that_gets_every_estimate_late_says_that_it_is_blind(rig, monkeypatch):
    for name in ("RAISE_AFTER_S", "TICK_S"):
        monkeypatch.setattr(silence, name, 0.02)
    rig.publish(mode())
    await rig.start(0)
    await rig.settled()
    rig.now_s = rig.end + 2 + 4.2
    rig.publish(mode())
    await rig.settled()
    assert (await rig.get("/v1/swings")).json["state"] == "blind"
    assert [alarm.kind for alarm in await until(lambda: book(rig).active())] == ["no_records"]
