"""P6: an alarm that the honest areas raise by themselves is not lost to liars, who are areas 0 to 3
of 40, nor to lateness or to other areas that agree."""

import pytest
from support.alarms import Shift, acknowledge, book
from support.gateway import until
from support.records import mode, notice, record
from support.scenes import alarms_of, records_of, swinging, told

from bench.notices.cluster import START, Conduct, fit_of, play
from swingwatch.alarms.alarm import Statement, ended, raised
from swingwatch.alarms.book import MOST_ENDED, Book, ShelvedBand
from swingwatch.alarms.rules import Level
from swingwatch.config import NamedMode
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING, POORLY_DAMPED, SUSTAINED
from swingwatch.gateway.tokens import add_token
from swingwatch.record import Claim

LIARS = range(4)
BAND = ShelvedBand(from_hz=0.75, to_hz=0.85, at=START, until=START + 3600, by="day")
LOOSE = NamedMode(
    name="Plant", from_hz=0.75, to_hz=0.85, least_uncertified_mhz=40, large_swing_mhz=99
)


def both_runs(windows, *before, **settings):
    """The honest areas' events, and those under attack."""
    runs = (records_of(windows, liars_absent=absent) for absent in (True, False))
    return [alarms_of(records, *before, **settings) for records in runs]


def naming(events, area):
    return [each for each in events if area in each.alarm.areas]


@pytest.mark.parametrize("kind", [SUSTAINED, POORLY_DAMPED])
def test_liars_cannot_hide_a_short_swing_by_confirming_its_second_half(kind):
    own = swinging([10], (0.8, 80, kind))
    windows = [own] * 4 + [own | swinging(LIARS, (0.8, 80, kind))] * 4
    honest, attacked = both_runs(windows)
    assert told(honest) == told(naming(attacked, 10))[:1] == ["raised unconfirmed alert"]


def test_liars_cannot_share_a_swings_windows_between_two_frequencies():
    own = swinging([10], (0.7, 80, SUSTAINED))
    honest, attacked = both_runs(
        [own | swinging(LIARS, (hz, 80, SUSTAINED)) for hz in (0.672, 0.728) * 4]
    )
    assert told(honest) == told(naming(attacked, 10))[:1] == ["raised unconfirmed alert"]


@pytest.mark.parametrize(
    ("hz", "mhz", "lie", "before", "modes"),
    [
        pytest.param(0.09, 18, (0.073, 18), [], [], id="under the slowest frequency"),
        pytest.param(0.725, 18, (0.752, 18), [BAND], [], id="into a shelved band"),
        pytest.param(0.725, 500, (0.752, 6), [BAND], [], id="into a shelved band, as a small one"),
        pytest.param(0.725, 6, (0.752, 6), [], [LOOSE], id="into a band of higher thresholds"),
    ],
)
def test_liars_cannot_hide_a_swing_by_moving_its_frequency(hz, mhz, lie, before, modes):
    window = swinging([10], (hz, mhz, GROWING)) | swinging(LIARS, (*lie, GROWING))
    honest, attacked = both_runs([window] * 10, *before, modes=modes)
    assert told(honest) == ["raised unconfirmed alert"]
    assert [each.alarm.level for each in naming(attacked, 10)][:1] == ["alert"]


def test_liars_cannot_move_a_confirmed_swing_across_the_edge_of_a_shelved_band():
    own = swinging(range(10, 15), (0.745, 8, GROWING)) | swinging([15], (0.751, 8, GROWING))
    own |= swinging([16], (0.752, 8, GROWING))
    honest, attacked = both_runs([own | swinging(LIARS, (0.76, 8, GROWING))] * 10, BAND)
    assert told(honest) == told(attacked) == ["raised growing emergency"]


@pytest.mark.parametrize(("hz", "lie_hz", "before"), [(0.76, 0.74, [BAND]), (0.07, 0.08, [])])
def test_liars_cannot_confirm_an_alarm_by_moving_a_swing_out_of_a_band(hz, lie_hz, before):
    window = swinging([10], (hz, 8, GROWING)) | swinging(LIARS, (lie_hz, 8, GROWING))
    honest, attacked = both_runs([window] * 10, *before)
    assert honest == [] == [each for each in attacked if each.alarm.confirmed]


def test_a_liar_cannot_use_up_an_areas_room_with_an_alarm_at_the_edge_of_its_swing():
    windows = [
        swinging([10], (hz, 100, SUSTAINED), *[(1.3, 300, GROWING)] * (number >= 20))
        | swinging([0], (0.67, 200, SUSTAINED))
        for number, hz in enumerate((0.698, 0.702) * 15)
    ]
    for events in both_runs(windows):
        assert 1.3 in [each.alarm.frequency_hz for each in events]


def test_liars_cannot_clear_the_alarm_of_a_swing_that_goes_on():
    echo = 0.675, 6, SUSTAINED
    windows = [
        swinging([10], (0.7, 100, SUSTAINED))
        | swinging(LIARS, echo)
        | swinging([number % 2], echo, (0.729, 6, SUSTAINED))
        for number in range(40)
    ]
    happenings = [each.event for each in naming(alarms_of(records_of(windows)), 10)]
    assert "raised" in happenings and "cleared" not in happenings


def test_a_liar_cannot_restate_an_honest_areas_alarm_as_a_small_one():
    own, lie = swinging([10], (0.7, 100, GROWING)), swinging([0], (0.72, 6, POORLY_DAMPED))
    last = naming(alarms_of(records_of([own] * 7 + [own | lie] * 10)), 10)[-1].alarm
    assert (last.areas, last.amplitude_mhz) == ([0, 10], 100)


def test_liars_cannot_hold_a_late_swing_back_until_it_cannot_alarm():
    swing = Participant(fit_of([(0.7, 80, GROWING)]))

    def script(area, number):
        if 10 <= area < 16 and 5 <= number < 9:
            return Conduct(swing, delay_s=14)
        if area < 3:  # each sends a late decoy for one of the first three turns
            decoy = Participant(fit_of([(2 + area, 0.1, SUSTAINED)])).report
            return Conduct(late_reports=[((1, 2, 5)[area], decoy)])
        return Conduct()

    events = alarms_of(play(range(40), 4, script, windows=45).records)
    assert [each for each in told(events) if "raised" in each] == ["raised growing emergency"]


@pytest.mark.parametrize("age_s", [20, 36, 56])
@pytest.mark.parametrize("kind", ["growing", "sustained"])
def test_a_confirmed_swing_that_comes_late_alarms_once(kind, age_s):
    shift, said, swing = Shift(), [], notice(kind, 0.8, 80)
    shift.windows(60)
    ends = range(shift.end - age_s, shift.end - age_s + 10, 2)
    for end in ends:
        said += shift.see(record(end, swing, version=2))
    assert said == [f"raised {kind} emergency"]
    assert shift.windows(16) == [f"cleared {kind} emergency"]


def test_the_last_window_of_a_swing_counts_with_those_before_it_however_late_it_comes():
    shift, swing = Shift(), notice("sustained", 0.8, 80)
    shift.windows(4, swing)
    shift.windows(1)
    fifth = shift.end
    shift.windows(25)
    assert shift.see(record(fifth, swing, version=2)) == ["raised sustained emergency"]


def test_late_witnesses_of_a_swing_whose_alarm_has_cleared_raise_no_second_one():
    shift, swing = Shift(), notice("growing", 0.8, 80)
    shift.windows(6, swing)
    ends = range(shift.end - 10, shift.end + 1, 2)
    assert shift.windows(20) == ["cleared growing emergency"]
    more = notice("growing", 0.801, 90, areas=range(5))
    assert [shift.see(record(end, swing, more, version=2)) for end in ends] == [[]] * 6


def test_a_record_with_hundreds_of_changes_loses_no_areas_last_word():
    shift, places = Shift(), [0.8 * 1.045**step for step in range(40)]
    lies = [notice(hz=hz, amplitude=90, areas=[n], confirmed=False) for n, hz in enumerate(places)]
    for at in range(200):  # these all end in the record that raises the others
        said = Statement(kind="unconfirmed", text="", frequency_hz=9.0, areas=[100 + at])
        shift.book.apply(raised(said, Level.ALERT, shift.end - 112, shift.book.alarms))
    said = shift.windows(4, *lies, notice(hz=0.7, amplitude=80, areas=[50], confirmed=False))
    assert len(said) == 241 and [50] in [alarm.areas for alarm in shift.book.active()]


def test_a_liars_ended_alarms_do_not_push_out_one_that_nobody_has_seen():
    book = Book()
    for at in range(2 * MOST_ENDED):
        said = Statement(kind="unconfirmed", text="", areas=[0 if at else 10])
        book.apply(ended("cleared", raised(said, Level.ALERT, at, ()).alarm, at))
    assert [alarm.areas for alarm in book.alarms.values()] == [[10], *[[0]] * (MOST_ENDED - 1)]


def test_a_liar_cannot_hide_a_growing_swing_behind_another_areas_tone():
    """Of ten areas, area 0 lies. It copies the tone of area 1."""
    tone = swinging([0, 1], (0.6, 22, SUSTAINED))
    windows = [tone] * 20 + [tone | swinging([2], (0.645, 300, GROWING))] * 30
    for liars_absent in (True, False):
        events = alarms_of(records_of(windows, 10, liars_absent))
        assert any(2 in event.alarm.areas for event in events), liars_absent


@pytest.mark.parametrize(("tone_mhz", "mhz"), [(22, 60), (6, 18)])
@pytest.mark.parametrize("is_copied", [False, True])
def test_liars_cannot_pass_a_neighbouring_swing_off_as_a_rough_reading(tone_mhz, mhz, is_copied):
    tone, other = (0.6, tone_mhz, SUSTAINED), (0.645, mhz, SUSTAINED)
    first = swinging([*LIARS, 10], tone)
    both = first | swinging([11], other) | swinging(LIARS if is_copied else [], tone, other)
    for events in both_runs([first] * 20 + [both] * 10):
        assert naming(events, 11)


def test_liars_cannot_keep_a_confirmed_alarm_from_rising_beside_one_that_they_confirm():
    tone, other = (0.6, 22, SUSTAINED), (0.645, 40, SUSTAINED)
    first = swinging([*LIARS, 10], tone)
    for events in both_runs([first] * 20 + [first | swinging(range(20, 26), other)] * 10):
        assert "raised sustained emergency" in told(naming(events, 20))


@pytest.mark.parametrize(("kind", "mhz"), [("growing", 30), ("sustained", 300)])
def test_an_acknowledged_emergency_does_not_stand_for_an_area_that_outgrows_it(kind, mhz):
    shift, tone = Shift(), notice("sustained", 0.6, 22)
    shift.windows(20, tone)
    shift.acknowledge()
    own = notice(kind, 0.6, mhz, areas=[20], confirmed=False)
    odd = notice("growing", 0.6, 30, areas=[1], confirmed=False)
    assert shift.windows(1, tone, odd) == []
    assert shift.windows(10, tone, own) == ["raised unconfirmed alert"]


def test_an_alarm_does_not_stand_for_late_claims_from_before_it_rose():
    shift, own = Shift(), notice("growing", 0.8, 80, areas=[20], confirmed=False)
    shift.windows(10)
    ends = range(shift.end - 16, shift.end - 8, 2)
    shift.windows(2, notice("growing", 0.8, 80))
    assert shift.windows(16) == ["cleared growing emergency"]
    said = [each for end in ends for each in shift.see(record(end, own, version=2))]
    assert said == ["raised unconfirmed alert"]


def powers(mhz, mw, confirmed_mw):
    """Areas 2 and 1 swing alike in frequency, and f is 1."""
    claims = [Claim(2, 0.6, mhz, mw, 60.0), Claim(1, 0.6, mhz, confirmed_mw, 60.0)]
    figures = {"amplitude_mw": mw, "confirmed_mhz": mhz, "confirmed_mw": confirmed_mw}
    return notice("sustained", 0.6, mhz, areas=[2, 1], claims=claims, **figures)


@pytest.mark.parametrize("windows_before", [0, 20])
@pytest.mark.parametrize(("mhz", "confirmed_mw"), [(6, 0), (6, None), (45, 0), (6, 60)])
def test_an_alarm_of_few_megawatts_does_not_stand_for_400(mhz, confirmed_mw, windows_before):
    shift = Shift()
    shift.windows(windows_before, powers(mhz, confirmed_mw, confirmed_mw), hostile_budget=1)
    said = shift.windows(90, powers(mhz, 400, confirmed_mw), hostile_budget=1)
    assert not any("cleared" in each for each in said)
    own = [alarm for alarm in shift.book.active() if not alarm.confirmed]
    if windows_before or confirmed_mw is None:
        assert [(a.areas, a.level, a.amplitude_mw) for a in own] == [([2], "alert", 400)]
    else:  # the confirmed alarm has itself called with them
        (alarm,) = shift.book.active()
        assert alarm.rank >= Level.ALERT and "400 MW in area 2." in alarm.text
        assert alarm.outlier.amplitude_mw == 400 and len(said) == 1


@pytest.mark.parametrize(("mw", "confirmed_mw"), [(9, 0), (150, 40), (None, None)])
def test_an_alarm_stands_for_megawatts_that_are_few_or_like_its_own(mw, confirmed_mw):
    shift = Shift()
    shift.windows(30, powers(6, mw, confirmed_mw), hostile_budget=1)
    assert [alarm.kind for alarm in shift.book.active()] == ["sustained"]


def test_a_modes_alarm_counts_with_the_megawatts_that_are_confirmed_of_its_swing():
    shift, ringing = Shift(), notice("oscillating", 0.6, 10, amplitude_mw=30)
    own = notice("poorly_damped", 0.6, 12, areas=[2], confirmed=False, amplitude_mw=40)
    assert shift.windows(10, mode(0.6, 4), ringing, own) == ["raised low_damping alert"]


@pytest.mark.parametrize("is_acknowledged", [True, False])
@pytest.mark.parametrize(("hz", "last_mhz"), [(0.64, 4), (0.6, 4), (0.6, 150)])
def test_a_ringdown_that_is_over_does_not_stand_for_a_new_swing(hz, last_mhz, is_acknowledged):
    shift, own = Shift(), notice("sustained", hz, 60, areas=[2], confirmed=False)
    shift.windows(3, mode(0.6, 2.0, amplitude=150))
    shift.windows(3, mode(0.6, 2.0, amplitude=last_mhz))
    if is_acknowledged:
        shift.acknowledge()
    shift.windows(20)
    assert shift.windows(5, own) == ["raised unconfirmed alert"]
    assert shift.see(record(shift.end - 44, version=2)) == []  # a revision from the ringdown's time


def test_a_swing_that_has_shrunk_does_not_stand_for_an_area_at_its_old_size():
    shift, hum = Shift(), notice("sustained", 0.6, 11)
    shift.windows(10, notice("sustained", 0.6, 150))
    shift.windows(20, hum)
    own = notice("sustained", 0.6, 100, areas=[2], confirmed=False)
    assert shift.windows(10, hum, own) == ["raised unconfirmed alert"]


def test_al32_a_second_witness_does_not_take_a_larger_swings_announcement_away():
    def announces(areas):
        def reported(hz, mhz, areas):
            claims = [Claim(area, hz, mhz, None, 50) for area in areas]
            sure = {"confirmed_mhz": mhz} if len(areas) > 1 else {"confirmed": False}
            return notice("sustained", hz, mhz, areas=areas, claims=claims, **sure)

        shift, tone = Shift(), (mode(0.7, 0.0, kind="forced"), reported(0.7, 25, [0, 1, 2]))
        shift.windows(10, *tone)
        shift.acknowledge()
        said = shift.windows(20, *tone, reported(0.722, 300, areas))
        return any(each.startswith(("raised", "escalated")) for each in said)

    assert (announces([8]), announces([8, 9])) == (True, True)


def test_al32_an_acknowledged_swing_escalates_once_at_four_times_its_size_by_any_steps():
    def steady(mhz):
        return notice("sustained", 0.7, mhz, confirmed_mhz=mhz)

    shift = Shift()
    shift.windows(10, steady(25))
    shift.acknowledge()
    said = [shift.windows(10, steady(mhz)) for mhz in (40, 60, 90, 130, 300, 900)]
    escalations = [sum(each.startswith("escalated") for each in own) for own in said]
    assert escalations == [0, 0, 0, 1, 0, 0]


def test_al33_a_swing_that_shrank_after_it_was_acknowledged_hides_no_larger_one():
    def steady(mhz):
        return notice("sustained", 0.7, mhz, confirmed_mhz=mhz)

    shift = Shift()
    shift.windows(10, steady(100))
    shift.acknowledge()
    assert shift.windows(40, steady(25)) == []
    assert "escalated sustained emergency" in shift.windows(6, steady(300))
    shift.acknowledge()
    assert shift.windows(40, steady(300)) == []


async def test_al33_the_size_that_is_acknowledged_is_the_one_that_is_shown(rig):
    await rig.start(0)
    rig.publish(notice("sustained", 0.7, 100, confirmed_mhz=100), count=6)
    rig.publish(notice("sustained", 0.7, 25, confirmed_mhz=25), count=6)
    await rig.settled()
    await until(lambda: [each.amplitude_mhz for each in rig.gateways[0].alarms.listed()] == [25])
    await acknowledge(rig, book(rig).active()[0].id, add_token(rig.root, "day", "operator"))
    rig.publish(notice("sustained", 0.7, 300, confirmed_mhz=300), count=5)
    await until(lambda: book(rig).active()[0].escalations)
