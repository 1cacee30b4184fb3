"""A swing that is too late for its own windows' records still raises an alarm."""

import random

import pytest
from support.alarms import Shift, happenings
from support.gateway import until
from support.records import notice, record

from swingwatch.alarms import earlier
from swingwatch.alarms.book import ShelvedBand, Shelving
from swingwatch.alarms.wording import BY_PEAKS
from swingwatch.record import Claim, EarlierSwing, LateWindow
from tests.gateway.alarms.test_restarts import one_by_one, receiver

__all__ = ["receiver"]  # a fixture

ALERT, ADVISORY = "raised unconfirmed alert", "raised unconfirmed advisory"
CLEARED, UPDATED = "cleared unconfirmed alert", "updated unconfirmed alert"
ESCALATED = "escalated unconfirmed alert"


def entry(area=7, first=9000, last=9030, kind="sustained", hz=1.13, mhz=200.0):
    figures = {"kind": kind, "frequency_hz": hz, "amplitude_mhz": mhz}
    return EarlierSwing(area=area, first_end=first, last_end=last, **figures)


def listing(shift, *entries, swings=(), hostile=1):
    return shift.windows(1, *swings, earlier_swings=list(entries), hostile_budget=hostile)


def present(hz=1.13, mhz=200, areas=(7,)):
    return notice("sustained", hz, mhz, areas, confirmed=len(areas) > 1)


def test_it_raises_one_alarm_that_gives_its_own_time_and_waits_to_be_acknowledged():
    shift = Shift()
    assert listing(shift, entry()) == [ALERT]
    (alarm,) = shift.book.active()
    assert (alarm.title, alarm.earlier_ends, alarm.age_s) == ("Earlier swing", (9000, 9030), 972)
    assert alarm.text == (
        "Known 972 s late. Earlier, and unconfirmed, from Hydro North. Sustained oscillation in"
        " Hydro North between 9000 s and 9030 s: 1.13 Hz,"
        " up to 200.0 mHz."
    )
    assert shift.windows(59, silent=[7], hostile_budget=1) == []
    assert shift.windows(1, silent=[7], hostile_budget=1) == [CLEARED]
    assert shift.see(record(10_002, earlier_swings=[entry()], version=2)) == []
    assert shift.windows(100) == [] and list(shift.book.alarms) == [alarm.id]


@pytest.mark.parametrize("kind", ["oscillating", "poorly_damped", "sustained", "growing"])
@pytest.mark.parametrize("hz", [0.05, 0.7, 3.0])
@pytest.mark.parametrize("mhz", [1, 3, 8, 30, 200])
@pytest.mark.parametrize("windows", [3, 4, 5])
def test_it_raises_what_the_same_reports_would_on_time(kind, hz, mhz, windows):
    on_time = Shift().windows(windows, notice(kind, hz, mhz, [7], False), hostile_budget=1)
    assert listing(Shift(), entry(7, 9002, 9000 + 2 * windows, kind, hz, mhz)) == on_time


def test_a_long_swing_that_is_listed_window_by_window_is_one_alarm():
    shift = Shift()
    said = [listing(shift, entry(first=end, last=end)) for end in range(9000, 9600, 2)]
    assert said[4] == [ALERT] and not any(said[:4] + said[5:])
    assert shift.windows(100) == [CLEARED]


def test_its_alarm_follows_the_size_of_later_entries():
    shift = Shift()
    said = [listing(shift, entry(mhz=mhz)) for mhz in (8, 25, 30, 8, 200)]
    assert said == [[ADVISORY], ["escalated unconfirmed alert"], [], [], [UPDATED]]
    assert shift.book.active()[0].amplitude_mhz == 200


@pytest.mark.parametrize("sizes", [(36, 63), (63, 36), (63, 8)], ids=str)
@pytest.mark.parametrize("firsts", [(9000, 9160), (9160, 9000)], ids=str)
def test_al39_a_second_swing_at_one_frequency_calls_again(sizes, firsts):
    shift = Shift()
    one, other = (entry(7, at, at + 20, mhz=mhz) for at, mhz in zip(firsts, sizes, strict=True))
    assert listing(shift, one) == [ALERT]
    shift.acknowledge()
    assert listing(shift, other) == [ESCALATED]
    (alarm,) = shift.book.active()
    assert (alarm.earlier_ends, alarm.amplitude_mhz) == ((9000, 9180), 63)
    assert alarm.acknowledged_at is None and shift.windows(100) == [CLEARED]


def test_al39_an_alarm_gives_the_largest_size_in_its_span():
    shift = Shift()
    assert listing(shift, entry(last=9004, mhz=32)) == []
    assert listing(shift, entry(first=9140, last=9160, mhz=24)) == [ALERT]
    (alarm,) = shift.book.active()
    assert (alarm.earlier_ends, alarm.amplitude_mhz) == ((9000, 9160), 32)


def test_al39_further_swings_are_told_every_two_minutes_and_none_is_left_out():
    shift, said = Shift(), []
    for first in range(0, 9000, 60):  # for five minutes
        said += listing(shift, entry(first=first, last=first + 10))
    assert said + shift.windows(200) == [ALERT, *[ESCALATED] * 4, CLEARED]
    assert [alarm.earlier_ends for alarm in shift.book.alarms.values()] == [(0, 8950)]


def test_al39_a_liar_does_not_use_up_another_areas_turn():
    shift = Shift()
    listing(shift, entry(), entry(area=1, mhz=300), hostile=2)
    assert listing(shift, entry(area=1, first=8000, last=8030), hostile=2) == [ESCALATED]
    assert listing(shift, entry(first=9200, last=9230), hostile=2) == [ESCALATED]
    assert shift.book.active()[0].earlier_ends == (8000, 9230)


def test_areas_share_an_alarm():
    shift = Shift()
    assert listing(shift, *map(entry, range(20)), hostile=40) == [ALERT]
    shift.acknowledge()
    assert listing(shift, *map(entry, range(20, 40)), hostile=40) == [ESCALATED]
    (alarm,) = shift.book.active()
    assert sorted(alarm.areas) == list(range(40)) and alarm.acknowledged_at is None


def test_pc7_more_areas_than_may_lie_confirm_it_in_the_same_alarm():
    shift = Shift()
    assert listing(shift, entry(1, mhz=90), entry(2, 9004, 9040, mhz=60), hostile=2) == [ALERT]
    assert listing(shift, entry(3, 9002, 9028, mhz=50), hostile=2) == [
        "escalated sustained emergency"
    ]
    assert listing(shift, *(entry(area, mhz=80) for area in range(4, 24)), hostile=2) == []
    (alarm,) = shift.book.active()
    assert alarm.text.endswith(
        "Earlier, and confirmed by area 1, area 2, area 3. Sustained oscillation in area 1, area 2,"
        " area 3 between 9004 s and 9028 s: 1.13 Hz, at least 50.0 mHz. " + BY_PEAKS
    )
    assert shift.windows(100) == ["cleared sustained emergency"]


@pytest.mark.parametrize("is_first_on_time", [False, True])
def test_pc7_its_witnesses_may_come_hours_apart(is_first_on_time):
    shift = Shift()
    shift.windows(10, *[present()] * is_first_on_time, hostile_budget=1)
    span = {"first": shift.end - 18, "last": shift.end}
    listing(shift, *[entry(**span)] * (not is_first_on_time))
    shift.windows(100)
    shift.end += 3 * 3600
    assert listing(shift, entry(8, **span)) == ["raised sustained emergency"]


@pytest.mark.parametrize(
    "honest", [entry(first=5000, last=5030), entry(hz=0.5), entry(mhz=1), entry(last=9002)], ids=str
)
def test_liars_confirm_no_earlier_swing_that_an_honest_area_does_not_back(honest):
    shift = Shift()
    listing(shift, honest, *(entry(area, kind="growing") for area in range(3)), hostile=3)
    assert not any(alarm.confirmed for alarm in shift.book.active())


@pytest.mark.parametrize(("honest_mhz", "lie_mhz"), [(8, 900), (200, 6)])
def test_liars_neither_inflate_an_earlier_swing_nor_hide_it_by_an_echo(honest_mhz, lie_mhz):
    shift, lies = Shift(), [entry(area, 0, 9900, "growing", mhz=lie_mhz) for area in range(3)]
    listing(shift, entry(mhz=honest_mhz), *lies, hostile=3)
    sure, claimed = shift.book.active()
    told = sure.kind, sure.amplitude_mhz, sure.earlier_ends
    assert sure.level == "alert"  # that of its confirmed kind and size, as on time
    assert told == ("sustained", min(honest_mhz, lie_mhz), (9000, 9030))
    assert (claimed.level, claimed.amplitude_mhz) == ("alert", max(honest_mhz, lie_mhz))


def test_a_confirmed_earlier_swing_does_not_stand_for_a_present_one():
    shift = Shift()
    listing(shift, entry(1), entry(2))
    shift.acknowledge()
    assert shift.windows(9, present(areas=[1, 2]), hostile_budget=1) == [
        "raised sustained emergency"
    ]


def test_a_third_swing_of_an_area_waits_for_room():
    shift = Shift()
    assert [listing(shift, entry(hz=hz)) for hz in (0.4, 0.8, 1.2)] == [[ALERT], [ALERT], []]
    assert shift.windows(200).count(ALERT) == 1


@pytest.mark.parametrize(
    ("areas", "rises"), [([7], ALERT), ([7, 8], "raised sustained emergency")], ids=str
)
def test_neither_an_earlier_nor_a_present_swing_stands_for_the_other(areas, rises):
    shift = Shift()
    listing(shift, entry())
    shift.acknowledge()
    assert shift.windows(10, present(areas=areas), hostile_budget=1) == [rises]
    shift = Shift()
    shift.windows(10, present(areas=areas), hostile_budget=1)
    assert listing(shift, entry(), swings=[present(areas=areas)]) == [ALERT]
    assert shift.windows(30, present(areas=areas), hostile_budget=1) == []


def test_present_swings_take_the_room_of_earlier_ones():
    shift = Shift()
    for hz, mhz in (0.3, 8), (0.5, 8), (0.7, 50), (0.9, 50):
        assert listing(shift, entry(hz=hz, mhz=mhz)) in ([ADVISORY], [ALERT])
    said = shift.windows(10, present(1.5), hostile_budget=1)
    assert said == [ALERT, "cleared unconfirmed advisory"]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_liars_fill_neither_the_list_nor_the_log_and_hide_no_other_area(seed):
    shift, rng, said, liars = Shift(), random.Random(seed), [], range(3)

    def lie(area):
        first, hz = rng.choice([0, 9000]), rng.choice([0, 1e6, *(0.2 * n for n in range(1, 12))])
        kind = rng.choice(["split", "sustained", "growing"])
        return entry(area, first, shift.end, kind, hz, rng.choice([8, 25, 1e6]))

    for window in range(300):
        said += listing(shift, *map(lie, liars), *[entry(hz=1.0)] * (window == 200), hostile=4)
        up = shift.book.active()
        assert len(up) <= 4 * len(liars) + 1 and not any(each.confirmed for each in up)
        assert any(7 in each.areas for each in up) or not 200 <= window < 260
    assert not any("emergency" in each for each in said)
    assert len(said) < 5 * 4 * len(liars) * 3  # for each place, three changes in two minutes


def test_nl2_the_work_for_an_entry_does_not_grow_with_the_time_between_its_windows(monkeypatch):
    spans, lasting_level = iter(range(20)), earlier.lasting_level

    def counted(*arguments):
        assert next(spans, None) is not None, "two windows made too many spans"
        return lasting_level(*arguments)

    monkeypatch.setattr(earlier, "lasting_level", counted)
    shift, ends = Shift(), (2, 1_800_000_000)
    shift.end, lie = ends[1] + 900, entry(7, *ends, hz=0.4, mhz=30)
    lie.windows = tuple(LateWindow(end, Claim(7, 0.4, 30, over_ambient=30)) for end in ends)
    assert listing(shift, lie) == []


def test_a_band_silences_only_the_small_swings_of_its_own_time():
    band = {"from_hz": 1.0, "to_hz": 1.2, "until": 20_000, "by": "day"}
    for at, mhz, said in (8000, 8, []), (8000, 50, [ALERT]), (9020, 8, [ADVISORY]):
        shift = Shift()
        shift.book.apply(ShelvedBand(at=at, **band))
        assert listing(shift, entry(mhz=mhz)) + shift.windows(5) == said


def test_a_liar_cannot_escape_its_shelving_by_an_earlier_date():
    shift = Shift()
    listing(shift, entry())
    shift.book.apply(Shelving(areas=[7], at=shift.end, until=20_000, by="day"))
    assert listing(shift, entry(hz=0.5)) + shift.windows(100) == ["shelved unconfirmed alert"]


async def test_two_gateways_tell_it_once_across_restarts_and_not_as_a_present_swing(rig, receiver):
    await rig.start(0, 1)
    await one_by_one(rig, 3)
    await rig.stop(0, 1)
    await one_by_one(rig, 1, earlier_swings=[entry(area=1)], hostile_budget=1)
    await one_by_one(rig, 3)
    await rig.start(0, 1)
    await until(lambda: receiver.taken)
    await rig.stop(0)
    await rig.start(0)
    await one_by_one(rig, 3)
    for number in 0, 1:
        assert await happenings(rig, number) == [("raised", "unconfirmed")]
        grid = (await rig.get("/v1/swings", number)).json
        assert grid["swings"] == [] and grid["state"] != "alert"
    assert {each["alarm"]["title"] for each in receiver.taken} == {"Earlier swing"}
