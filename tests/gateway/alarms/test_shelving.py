"""A shelved band silences only small swings, and only while it is shelved."""

import pytest
from support.alarms import Shift, acknowledge, book, happenings, post
from support.records import mode, notice, record

from swingwatch.alarms.book import Book, ShelvedBand, Shelving
from swingwatch.gateway.tokens import add_token
from swingwatch.record import Claim

BAND = "/v1/alarms/shelve?from_hz=0.7&to_hz=0.9"
POOR = mode(0.8, 1.0, amplitude=12)


def confirmed(kind, mhz, mw=None):
    return notice(kind, 0.8, mhz, amplitude_mw=mw, confirmed_mhz=mhz, confirmed_mw=mw)


def band(from_hz, to_hz, at):
    return ShelvedBand(from_hz=from_hz, to_hz=to_hz, at=at, until=at + 3600, by="day")


@pytest.fixture
def shift():
    shift = Shift()
    shift.book.apply(band(0.77, 0.83, shift.end))
    return shift


@pytest.mark.parametrize(
    ("swings", "level"),
    [
        ([confirmed("poorly_damped", 12, mw=200), POOR], "emergency"),
        ([confirmed("oscillating", 12, mw=200), POOR], "emergency"),
        ([confirmed("sustained", 80), confirmed("growing", 3)], "emergency"),
        ([notice("growing", 0.8, 500, confirmed_mhz=6, claims=[Claim(0, 0.8, 500)])], "alert"),
    ],
)
def test_a_large_swing_alarms_whatever_else_is_known_of_it(shift, swings, level):
    said = shift.windows(60, *swings, hostile_budget=1)
    assert [alarm.level for alarm in shift.book.active()] == [level]
    assert not any(each.startswith("shelved") for each in said)


def test_an_emergency_is_not_shelved_when_its_damping_is_certified(shift):
    large = confirmed("poorly_damped", 12, mw=200)
    assert shift.windows(10, large) == ["raised poorly_damped emergency"]
    assert shift.windows(30, large, POOR) == ["updated low_damping emergency"]


def test_a_small_mode_beside_a_large_one_does_not_make_an_alarm_come_and_go(shift):
    said = shift.windows(30, mode(0.79, 4.0, amplitude=25), mode(0.815, 1.0, amplitude=3))
    assert len(said) <= 2 and shift.book.active()


def test_a_small_swing_and_its_damping_stay_silent(shift):
    assert shift.windows(60, confirmed("growing", 12, mw=30), POOR) == []


def test_a_shelving_by_a_clock_that_is_ahead_ends_no_other():
    book = Book()
    for area, at in enumerate([1000, 90_000]):
        book.apply(band(area, area + 1, at))
        book.apply(Shelving(areas=[area], at=at, until=at + 3600, by="day"))
    assert 0 in book.shelved_at(1010) and band(0, 1, 1000) in book.bands_at(1010)


async def test_a_restart_raises_no_alarm_for_what_was_shelved_at_the_time(rig):
    token = add_token(rig.root, "day", "operator")
    await rig.start(0)
    await post(rig, BAND, token)
    rig.publish(notice("growing", 0.8, 8), count=30)
    rig.publish(count=100)
    await rig.settled()
    await post(rig, f"{BAND}&seconds=0", token)
    await rig.start(1)
    await rig.settled()
    assert await happenings(rig) == []


async def test_shelving_does_not_hide_a_swing_that_came_before_it(rig):
    token = add_token(rig.root, "day", "operator")
    await rig.start(0)
    rig.links[0].lagging = True
    rig.publish(notice("growing", 0.8, 8), count=30)
    rig.publish(count=100)
    await post(rig, BAND, token)
    rig.links[0].lagging = False
    await rig.settled()
    assert ("raised", "growing") in await happenings(rig)


def shelve_band(shift):
    until_s = shift.end + 3600
    shift.book.apply(ShelvedBand(from_hz=0.77, to_hz=0.83, at=shift.end, until=until_s, by="day"))


def test_an_emergency_in_a_shelved_band_stays_listed_until_it_is_acknowledged():
    shelve_band(shift := Shift())
    assert shift.windows(30, confirmed("sustained", 8)) == []
    shift.windows(15, confirmed("sustained", 45))
    assert [alarm.level for alarm in shift.book.active()] == ["emergency"]
    said = shift.windows(60, confirmed("sustained", 8))
    assert shift.book.alarms, said


def test_shelving_hides_no_earlier_swing_that_comes_late():
    def alarms(is_shelved):
        shift = Shift()
        shift.windows(40)
        ends = range(shift.end - 34, shift.end - 12, 2)
        if is_shelved:
            shelve_band(shift)
        shift.windows(2)
        swing = confirmed("sustained", 15)
        return [said for end in ends for said in shift.see(record(end, swing, version=2))]

    assert alarms(is_shelved=False)
    assert alarms(is_shelved=True)


def test_a_band_that_is_shelved_again_during_an_outage_stays_silent():
    shelve_band(shift := Shift())
    assert shift.windows(30, confirmed("sustained", 8)) == []
    shift.end += 24
    shelve_band(shift)
    shift.end -= 24
    assert shift.windows(30, confirmed("sustained", 8)) == []


def lone(mhz):
    return notice("sustained", 0.8, mhz, areas=[3], confirmed=False)


def shelve_area(shift):
    shift.book.apply(Shelving(areas=[3], at=shift.end, until=shift.end + 3600, by="day"))


def test_one_areas_large_swing_in_a_shelved_band_stays_listed_too():
    shelve_band(shift := Shift())
    said = shift.windows(15, lone(45)) + shift.windows(60, lone(8))
    assert said == ["raised unconfirmed alert", "shelved unconfirmed alert"]
    assert shift.book.alarms


@pytest.mark.parametrize("shelve", [shelve_area, shelve_band])
@pytest.mark.parametrize("was_told", [False, True])
def test_one_areas_late_swing_from_before_its_shelving_is_told_once(shelve, was_told):
    shift = Shift()
    said = shift.windows(20, *[lone(14)] * was_told)
    ends = range(shift.end - 34, shift.end - 12, 2)
    shelve(shift)
    for end in ends:
        said += shift.windows(1) + shift.see(record(end, lone(15), version=2))
    assert said == ["raised unconfirmed advisory", "shelved unconfirmed advisory"]
    assert bool(shift.book.alarms) != was_told


def test_an_area_that_is_shelved_again_during_an_outage_stays_silent():
    shelve_area(shift := Shift())
    shift.windows(30, lone(30))
    shift.end += 24
    shelve_area(shift)
    shift.end -= 24
    assert shift.windows(30, lone(30)) == []


def end_shelving(shift):
    shift.book.apply(ShelvedBand(from_hz=0.77, to_hz=0.83, at=shift.end, until=shift.end, by="day"))


def test_an_alarm_that_is_shelved_and_returns_within_one_window_gets_a_new_id():
    shift = Shift()
    while not shift.windows(1, confirmed("sustained", 8)):
        assert shift.end < 10_100
    (first,) = shift.book.active()
    for change in shelve_band, end_shelving:
        change(shift)
        while event := shift.judge.next_event(shift.book):
            shift.book.apply(event)
    (second,) = shift.book.active()
    assert second.raised_at == first.raised_at and second.id != first.id


def test_a_cleared_damping_does_not_return_when_a_later_shelving_ends():
    shift = Shift()
    assert shift.windows(20, mode(0.8, 3.5, amplitude=12)) == ["raised low_damping alert"]
    shift.windows(20)
    assert shift.windows(3, mode(0.8, 8.0, amplitude=12)) == ["cleared low_damping alert"]
    shift.see(record(shift.end, reason="too_uncertain", version=2))
    shelve_band(shift)
    shift.windows(40)
    end_shelving(shift)
    assert shift.windows(5) == []


def test_a_damping_that_was_read_during_a_shelving_rises_with_its_age(shift):
    shift.windows(20, mode(0.8, 3.5, amplitude=12))
    shift.windows(100)
    end_shelving(shift)
    assert shift.windows(1) == ["raised low_damping alert"]
    assert shift.book.active()[0].text.startswith("Not measured for 20")


async def test_an_acknowledgement_that_crosses_a_shelving_is_logged(rig):
    token = add_token(rig.root, "day", "operator")
    await rig.start(0)
    rig.publish(notice("growing", 0.8, 8), count=30)
    await rig.settled()
    (alarm,) = book(rig).active()
    await post(rig, BAND, token)
    rig.publish(notice("growing", 0.8, 8), count=20)
    await rig.settled()
    assert not book(rig).alarms
    status, answer = await acknowledge(rig, alarm.id, token)
    assert (status, answer["acknowledged_by"]) == (200, "day")
    assert (await happenings(rig))[-1] == ("acknowledged", "growing")
