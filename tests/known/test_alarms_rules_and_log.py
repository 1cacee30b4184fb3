"""Each swing should have one alarm, and the log should give each change as it was made."""

import msgspec
import pytest
from support.alarms import Shift, book, happenings
from support.estimates import swinging
from support.gateway import until
from support.known import xfail_always, xfail_live
from support.records import notice
from support.scenes import alarms_of, records_of
from support.tracks import AREAS, FAULT, HOSTILE, QUIET, STANDING, swing

from swingwatch.gateway.alarms import log
from swingwatch.ledger.events import LoggedEvent
from tests.gateway.test_alarm_restarts import receiver  # noqa: F401


def rises(said):
    return [each for each in said if each.startswith("raised") and "blind" not in each]


@xfail_always(reason="JE8: liars can hide an alarm that rests on a damping that few areas measure")
def test_je8_forged_votes_do_not_lower_the_alarm_of_a_regional_mode():
    def gravest(liars):
        honest = range(HOSTILE, 2 * HOSTILE + 1)
        true, forged = (swing(pct, lag_rad=STANDING) for pct in (3.5, 8.0))
        fits = {area: true[area] for area in honest} | {area: forged[area] for area in liars}
        records = records_of([QUIET, *FAULT, *[swinging(fits)] * 8], AREAS)
        return max((each.alarm.rank for each in alarms_of(records)), default=0)

    if not (owed := gravest([])):
        pytest.fail("the honest areas raise no alarm")
    assert gravest(range(HOSTILE)) >= owed


@xfail_always(reason="UW20: the harmonics of a square wave get alarms of their own")
def test_uw20_a_square_wave_has_one_alarm():
    tones = [notice("sustained", 0.4 * order, 60 / order) for order in (1, 3, 5)]
    assert len(rises(Shift().windows(20, *tones))) == 1


@xfail_always(reason="WB9: after a restart, an alarmed swing's harmonic can get its own alarm")
def test_wb9_a_harmonic_that_is_warned_of_first_after_a_gap_raises_nothing():
    shift, harmonic = Shift(), notice("sustained", 0.9, 8)
    said = shift.windows(10, notice("sustained", 0.45, 60), harmonic)
    said += shift.windows(15, reason="missed_deadline")
    said += shift.windows(5, notice("oscillating", 0.45, 60), harmonic)
    assert len(rises(said)) == 1


@xfail_live(reason="SX4: a gateway that starts leaves the compressed alarms out of its log")
async def test_sx4_the_log_has_the_alarms_that_the_ledger_has_compressed(rig, monkeypatch):
    async def whole():
        return stored

    monkeypatch.setattr(log, "SNAPSHOT_EVERY", 1)
    rig.publish(notice(amplitude=50), count=5)
    rig.publish(count=20)
    await rig.start(0)
    await rig.settled()
    stored, rig.links[1].events.whole = list(rig.shared.events), whole
    del rig.shared.events[:-1]
    await rig.start(1)
    await rig.settled()
    assert await happenings(rig, 1) == await happenings(rig, 0)


@xfail_live(reason="BK14: after an upgrade, a change is posted again with further fields")
async def test_bk14_a_change_is_posted_as_it_was_logged(rig, receiver):  # noqa: F811
    receiver.status_of = lambda _: 500
    rig.publish(notice(amplitude=50), count=2)
    await rig.start(0)
    await until(lambda: book(rig).owed)
    await rig.stop(0)
    entry = rig.shared.events.pop()
    page = msgspec.json.decode(entry.value)
    del page["change"]["alarm"]["recorded"]  # as an earlier release logged it
    rig.shared.events.append(LoggedEvent(entry.position, entry.key, msgspec.json.encode(page)))
    receiver.status_of = lambda _: 204
    await rig.start(0)
    assert (await until(lambda: receiver.taken))[0]["alarm"] == page["change"]["alarm"]


@xfail_always(reason="JE21: a swing whose frequency steps gets a second alarm")
def test_je21_a_swing_whose_frequency_steps_keeps_one_alarm():
    shift = Shift()
    said = shift.windows(10, notice("sustained", 1.0, 30))
    assert len(rises(said + shift.windows(10, notice("sustained", 1.07, 30)))) == 1
