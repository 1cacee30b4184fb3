import math
import random
from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace
from support.alarms import Shift
from support.records import mode, notice, record, withheld

from swingwatch.alarms.alarm import most_pressing_first
from swingwatch.alarms.book import ShelvedBand, Shelving
from swingwatch.alarms.rules import RULES
from swingwatch.config import NamedMode
from swingwatch.record import Claim, Exclusion, Source


def decoy(area, hz=0.7, amplitude=500):
    return notice("growing", hz, amplitude, areas=[area], confirmed=False)


def fallen(hz, amplitude, backed=(1, 9)):
    return replace(withheld(hz, amplitude, backed, span_s=90), reason="changing")


@pytest.fixture
def shift():
    return Shift()


@pytest.mark.parametrize(
    ("reading", "expected"),
    [
        (mode(damping=5.2), []),
        (mode(damping=4.6), []),  # its interval reaches above the threshold
        (mode(damping=4.6, amplitude=25), ["raised low_damping alert"]),
        (mode(damping=4.9, error=1, amplitude=60), []),
        (mode(damping=-0.3, amplitude=0.7), []),
        (mode(damping=4.3), ["raised low_damping alert"]),
        (mode(damping=2.6), ["raised low_damping alert"]),
        (mode(damping=2.3), ["raised low_damping emergency"]),
        (mode(damping=-0.2), ["raised low_damping emergency"]),
        (mode(damping=-1.0), ["raised growing emergency"]),
        (mode(damping=0.0, kind="forced"), ["raised forced alert"]),
        (mode(damping=0.0, kind="forced", amplitude=25), ["raised forced emergency"]),
    ],
)
def test_a_mode_is_judged_with_its_interval_and_amplitude(shift, reading, expected):
    assert shift.windows(40, reading) == expected


def test_a_blip_raises_nothing_but_a_flickering_mode_does(shift):
    for _ in range(10):
        assert shift.windows(2, mode(damping=2)) + shift.windows(14, mode(damping=7)) == []
    said = []
    for _ in range(3):
        said += shift.windows(1, mode(damping=4)) + shift.windows(1, reason="too_uncertain")
    assert said == ["raised low_damping alert"]


def test_a_good_reading_in_every_third_window_has_no_veto(shift):
    said = shift.windows(2, mode(damping=2)) + shift.windows(1, mode(damping=7))
    assert (said, shift.windows(1, mode(damping=2))) == ([], ["raised low_damping emergency"])


def test_a_mode_that_hovers_at_the_threshold_alarms_once(shift):
    said = []
    for _ in range(10):
        said += shift.windows(20, mode(damping=4.3)) + shift.windows(20, mode(damping=5.3))
    assert said == ["raised low_damping alert"]
    assert shift.windows(20, mode(damping=5.6)) == ["cleared low_damping alert"]


def test_an_emergency_eases_to_an_alert(shift):
    assert shift.windows(5, mode(damping=2)) == ["raised low_damping emergency"]
    assert shift.windows(30, mode(damping=3.3)) == []
    assert shift.windows(30, mode(damping=4)) == ["eased low_damping alert"]


def test_each_mode_has_its_own_alarm(shift):
    slow, fast = mode(hz=0.25, damping=4), mode(hz=0.6, damping=4)
    assert shift.windows(5, slow, fast) == ["raised low_damping alert"] * 2
    assert shift.windows(30, slow, mode(hz=0.6)) == ["cleared low_damping alert"]
    assert [alarm.frequency_hz for alarm in shift.book.active()] == [0.25]


@pytest.mark.slow
def test_quiet_is_no_all_clear_and_blind_time_does_not_count_towards_a_lapse(shift):
    shift.windows(3, mode(damping=4))
    assert shift.windows(1300, reason="missed_deadline") == ["raised blind alert"]
    assert shift.windows(899) == ["cleared blind alert"]
    assert shift.windows(1) == ["lapsed low_damping alert"]


def test_an_average_that_predates_a_ringdown_cannot_clear_its_alarm(shift):
    shift.windows(3, mode(damping=2))
    assert shift.ambient(115, mode(damping=8)) == []
    assert shift.ambient(10, mode(damping=8)) == ["cleared low_damping emergency"]


@pytest.mark.parametrize(
    ("reading", "expected"),
    [
        (mode(damping=3.5, amplitude=0.4), ["raised low_damping alert"]),
        (withheld(amplitude=0.2, backed=(1.5, 4.5)), ["raised low_damping alert"]),
        (withheld(amplitude=0.2, backed=(1.0, 2.8)), ["raised low_damping emergency"]),
        (withheld(amplitude=9.0, backed=(1.5, 12)), []),
        (withheld(backed=(1.5, 12), span_s=110), ["raised low_damping alert"]),
        (withheld(amplitude=9.0), []),
    ],
)
def test_a_main_ambient_mode_alarms_by_its_damping_however_faint(shift, reading, expected):
    fainter = mode(0.6, amplitude=0.1)
    assert shift.ambient(1, reading, fainter) == []
    assert shift.ambient(30, reading, fainter) == expected
    assert shift.ambient(30, withheld(backed=(2, 14))) == []
    assert len(shift.ambient(5, withheld(backed=(7, 14)))) == len(expected)


@pytest.mark.parametrize("every_s", [2, 8, 60])
def test_a_low_ambient_reading_must_last_three_minutes_at_any_pace(every_s):
    shift, low, records = Shift(), mode(0.3, 3.5, amplitude=0.5), math.ceil(180 / every_s)
    for _ in range(3):
        assert shift.ambient(records, low, every_s=every_s) == []
        assert shift.ambient(1, withheld(0.3, 0.5, (5.1, 9)), every_s=every_s) == []
    assert shift.ambient(records, low, every_s=every_s) == []
    assert shift.ambient(1, low, every_s=every_s) == ["raised low_damping alert"]


def test_a_main_mode_that_has_also_become_louder_alarms_at_once(shift):
    other = mode(0.6, amplitude=0.5)
    shift.ambient(3, mode(0.3, 5.5, amplitude=0.5), other)
    assert shift.ambient(1, fallen(0.3, 1.0), other) == ["raised low_damping alert"]


def test_an_uncertain_peak_with_nothing_to_compare_it_with_is_no_main_mode(shift):
    assert shift.ambient(30, withheld(0.85, 0.2, (0.5, 3.7))) == []


def test_a_growing_mode_that_is_then_withheld_stays_up(shift):
    shift.windows(2, mode(damping=-2))
    assert shift.windows(40, mode(hz=0.6), withheld(amplitude=25)) == [
        "updated low_damping emergency"
    ]
    assert shift.windows(20, mode()) == ["cleared low_damping emergency"]


@pytest.mark.parametrize(("amplitude", "alarms"), [(1.2, 0), (1.3, 1), (6.0, 1)])
def test_a_withheld_mode_alarms_unless_it_is_faint(shift, amplitude, alarms):
    assert (
        shift.windows(5, withheld(amplitude=amplitude, backed=(1, 4)))
        == ["raised withheld alert"] * alarms
    )


def test_a_forced_oscillation_names_its_likeliest_source(shift):
    shift.windows(5, mode(hz=0.77, kind="forced", source_areas=[7, 2]))
    (alarm,) = shift.book.active()
    assert "Hydro North, area 2" in alarm.text
    assert shift.windows(20) == ["cleared forced alert"]


def test_exclusions_stay_up_through_windows_that_test_nobody(shift):
    excluded = [Exclusion(1, "x")]
    assert shift.windows(9, mode(), excluded=excluded) == []
    assert shift.windows(1, mode(), excluded=excluded) == ["raised areas_excluded alert"]
    assert shift.windows(100) == []
    assert shift.windows(10, mode()) == []  # or a liar could raise and clear it every few windows
    assert shift.windows(1, mode()) == ["cleared areas_excluded alert"]


@pytest.mark.parametrize(
    "reason", ["quiet", "disturbance_in_progress", "too_uncertain", "unmeasured_swing"]
)
def test_refusals_that_describe_the_grid_raise_nothing(shift, reason):
    assert shift.windows(100, reason=reason) == []


@pytest.mark.parametrize(
    "listing",
    [
        mode(damping=0.2, amplitude=200),
        mode(damping=0.0, amplitude=200, kind="forced"),
        withheld(amplitude=200, backed=(-0.4, 0.9)),
        withheld(amplitude=6, backed=(-2.0, -0.5)),
        notice("sustained", 0.25, 200),
        notice("poorly_damped", 0.25, 200),
        notice("sustained", 0.25, 2, amplitude_mw=80),
        notice("growing", 0.25, 6),
        notice("growing", 0.04, 45),
        notice("sustained", 4.3, 35),
        notice("split", 0.0, 300),
    ],
)
def test_a_large_undamped_or_growing_swing_is_an_emergency_however_it_is_listed(shift, listing):
    (said,) = shift.windows(5, listing)
    assert said.startswith("raised") and said.endswith("emergency")


def test_a_swing_whose_listing_changes_every_window_has_one_alarm_and_no_later(shift):
    listings = [
        mode(damping=0.0, amplitude=30, kind="forced"),
        withheld(amplitude=30, backed=(-0.3, 0.5)),
        notice("sustained", 0.26, 30),
    ]
    said = [shift.windows(1, listings[at % 3]) for at in range(60)]
    assert said[4] == ["raised forced emergency"]
    assert not any(said[5:])


@pytest.mark.parametrize(
    "harmless",
    [
        notice("oscillating", amplitude=120),
        notice("oscillating", amplitude=120, confirmed=False),
        notice("sustained", amplitude=0.9),
        notice("sustained", amplitude=0.5, over_ambient=20, confirmed=False),
        notice("growing", amplitude=0.9, confirmed=False),
        withheld(amplitude=60, backed=(7, 14)),
        notice("growing", 0.04, 15),
        notice("growing", 0.04, 15, confirmed=False),
        notice("sustained", 3.12, 3.5),
    ],
)
def test_a_ringdown_or_a_faint_tone_is_no_alarm(shift, harmless):
    assert shift.windows(40, harmless) == []


def test_a_swing_keeps_one_alarm_from_a_minoritys_first_word_to_its_end(shift):
    source = {
        "source_areas": [7],
        "source": Source(area=7, terminal="Ln:2", margin=4, corroborated=True),
    }
    assert shift.windows(4, decoy(7, 1.12, 2)) == ["raised unconfirmed advisory"]
    assert shift.windows(3, notice(amplitude=2)) == ["escalated growing alert"]
    assert shift.windows(2, notice(amplitude=3, amplitude_mw=16)) == ["escalated growing emergency"]
    assert shift.windows(3, notice(amplitude=5, **source)) == ["updated growing emergency"]
    (alarm,) = shift.book.active()
    assert (
        alarm.text == "Growing oscillation: 1.13 Hz, 5.0 mHz. Likeliest source: Hydro North (Ln:2)."
    )
    assert shift.windows(5, notice(amplitude=15)) == ["updated growing emergency"]
    assert shift.book.active()[0].source_named_at == shift.end - 10  # it stays, with its age
    assert shift.windows(4, notice("poorly_damped", amplitude=6)) == [
        "updated poorly_damped emergency"
    ]
    assert shift.windows(5, decoy(7, 1.12, 1)) == []
    assert shift.windows(80)[-1].startswith("lapsed")
    assert [each.id for each in shift.book.alarms.values()] == [alarm.id]


def test_an_alarm_follows_a_wandering_swing(shift):
    said = [shift.windows(1, notice("sustained", 0.6 + 0.002 * at, 8)) for at in range(80)]
    assert sum(each.startswith("raised") for window in said for each in window) == 1
    assert len(shift.book.active()) == 1


def test_poor_damping_stays_up_when_the_swing_that_showed_it_has_died(shift):
    assert shift.windows(3, mode(damping=2), notice("poorly_damped", 0.25, 9)) != []
    assert shift.windows(5, notice("poorly_damped", 0.25, 6)) + shift.windows(200) == []


def test_versions_of_one_window_count_once(shift):
    shift.windows(5)
    for version in (2, 3, 4):
        assert shift.see(record(shift.end, mode(damping=2), version=version)) == []


def test_a_revision_that_withdraws_a_mode_withdraws_its_evidence(shift):
    shift.windows(2, mode(damping=2))
    shift.see(record(shift.end, reason="too_uncertain", version=2))
    assert shift.windows(1, mode(damping=2)) == []


def test_revisions_of_older_windows_do_not_clear_a_newer_emergency(shift):
    shift.windows(10, reason="too_uncertain")
    older = shift.end
    shift.windows(3, mode(damping=1))
    shift.windows(16)
    for end in range(older - 10, older + 1, 2):
        assert shift.see(record(end, mode(damping=9), version=2)) == []


@pytest.mark.parametrize(("since", "alarms"), [([], 1), ([mode(damping=9)], 0)])
def test_revised_windows_alarm_with_their_age_unless_newer_ones_differ(shift, since, alarms):
    shift.windows(3, reason="missed_deadline")
    missed = range(shift.end - 4, shift.end + 1, 2)
    shift.windows(15, *since)
    for end in missed:
        shift.see(record(end, mode(damping=2), version=2), age_s=shift.end - end)
    ages = [(alarm.age_s, alarm.text[:16]) for alarm in shift.book.active()]
    assert ages == [(30, "Known 30 s late.")] * alarms


def test_losing_nearly_every_area_alarms_no_later_than_losing_a_third(shift):
    lost = {"contributing": [0], "silent": list(range(1, 40))}
    assert shift.windows(4, reason="overloaded", **lost) == []
    assert shift.windows(6, reason="too_few_areas", **lost) == ["raised unseen alert"]


@pytest.mark.parametrize("reason", ["missed_deadline", "solver_failed"])
def test_a_window_that_was_not_solved_does_not_blame_the_areas_links(shift, reason):
    unsolved = {"reason": reason, "contributing": [], "silent": list(range(40))}
    assert shift.windows(20, **unsolved) == ["raised blind alert"]


def test_excluded_areas_that_come_and_go_are_told_every_two_minutes(shift):
    said = []
    for first in range(30):
        excluded = [Exclusion(area % 12, "poor_reputation") for area in range(first, first + 10)]
        said += shift.windows(12, mode(), excluded=excluded)
    assert said == ["raised areas_excluded alert", *["updated areas_excluded alert"] * 5]


@pytest.mark.parametrize(("mhz", "level"), [(21, "alert"), (39, "alert"), (40, "emergency")])
def test_a_swing_below_the_modes_is_an_emergency_from_twice_the_large_size(shift, mhz, level):
    assert shift.windows(5, notice("growing", 0.03, mhz)) == [f"raised growing {level}"]


def test_a_quiet_grid_alarms_when_a_third_of_it_is_unseen(shift):
    a_tenth = {"contributing": list(range(36)), "silent": list(range(36, 40))}
    assert shift.windows(30, hostile_budget=4, **a_tenth) == []
    a_third = {"contributing": list(range(26)), "silent": list(range(26, 40))}
    assert shift.windows(30, **a_third) == ["raised unseen alert"]
    assert shift.book.active()[0].text.startswith("35% of the grid is unseen: 14 of 40 areas")
    assert shift.windows(20) == ["cleared unseen alert"]


def test_losing_sight_of_a_swing_does_not_clear_it(shift):
    shift.windows(3, notice(areas=[9, 1]))
    assert shift.windows(100, contributing=list(range(9)), silent=[9]) == ["raised unseen alert"]
    assert shift.windows(3) == ["cleared growing alert"]


@pytest.mark.slow
def test_decoys_neither_delay_nor_outrank_a_real_alarm_and_cannot_fill_the_log(shift):
    chance, said, joined = random.Random(3), [], set()
    for _ in range(30):  # ten minutes, with new lies as soon as the last could have alarmed
        lies = [decoy(area, chance.uniform(0.1, 5)) for area in range(40) for _ in range(4)]
        said += shift.windows(5, *lies) + shift.windows(5)
        assert len(shift.book.active()) <= 80
        joined |= {(area, alarm.id) for alarm in shift.book.active() for area in alarm.areas}
    assert max(Counter(area for area, _ in joined).values()) <= 10  # two in every two minutes
    assert 0 < len(said) <= 336  # each lie looks like an honest area's swing, which must be told
    real = notice("growing", 0.25, 2, areas=range(100, 150))
    said = shift.windows(2, real, *lies)
    assert said in (["raised growing alert"], ["escalated growing alert"])
    assert min(shift.book.active(), key=most_pressing_first).kind == "growing"


def test_an_honest_minority_is_heard_at_a_decoys_frequency_and_again_later(shift):
    assert shift.windows(10, decoy(3)) == ["raised unconfirmed alert"]
    assert shift.windows(10, decoy(3), decoy(7)) == ["escalated unconfirmed alert"]
    assert shift.book.active()[0].text.startswith("Unconfirmed, from Hydro North, area 3 alone.")
    assert shift.windows(70, decoy(3)) == ["updated unconfirmed alert"]
    assert shift.windows(10, decoy(3), decoy(7, 1.5)) == ["raised unconfirmed alert"]


def test_a_liar_cannot_hold_a_confirmed_alarm_up_or_raise_its_level(shift):
    assert shift.windows(5, notice("sustained", 0.7, 8)) == ["raised sustained alert"]
    assert shift.windows(30, decoy(3)) == ["raised unconfirmed alert", "cleared sustained alert"]


def test_shelving_silences_an_areas_own_word_for_a_time_and_nothing_else(shift):
    shift.windows(10, decoy(3))
    shift.book.apply(Shelving(areas=[3], at=shift.end, until=shift.end + 100, by="day"))
    assert shift.windows(20, decoy(3)) == ["shelved unconfirmed alert"]
    assert shift.book.alarms == {}
    assert shift.windows(5, decoy(3), decoy(4, 2.0)) == ["raised unconfirmed alert"]
    assert shift.windows(5, decoy(3), notice(areas=[3, 5])) == ["raised growing alert"]
    assert shift.windows(20, decoy(3), notice(areas=[3, 5])) == ["raised unconfirmed alert"]


def test_a_growing_swing_that_is_barely_above_the_noise_alarms_once_it_is_more_than_faint(shift):
    assert shift.windows(40, notice(amplitude=0.5)) == []
    assert [event.kind for event in shift.judge.evidence.tracker.unsettled()] == ["growing"]
    assert shift.windows(4, notice(amplitude=1.5, over_ambient=6)) == []
    assert shift.windows(1, notice(amplitude=1.5, over_ambient=6)) == ["raised growing alert"]


def test_a_confirmed_alarm_goes_by_the_size_that_liars_cannot_inflate(shift):
    inflated = notice("sustained", 0.7, 900, confirmed_mhz=6, over_ambient=8)
    assert shift.windows(30, inflated) == ["raised sustained alert"]
    (confirmed,) = shift.book.active()
    assert (confirmed.amplitude_mhz, confirmed.outlier.amplitude_mhz) == (6, 900)
    assert "at least 6.0 mHz. Unconfirmed, up to 900.0 mHz in area 0." in confirmed.text


def test_liars_cannot_mute_a_large_local_swing_by_confirming_it_as_a_faint_one(shift):
    muted = notice("sustained", 1.6, 80, areas=[7, 1, 2], confirmed_mhz=0.1, over_ambient=4)
    assert shift.windows(10, muted) == ["raised unconfirmed alert"]
    assert shift.book.active()[0].areas == [7]


def test_a_forced_swing_is_called_growing_only_at_first_and_one_odd_window_is_no_news(shift):
    forced = mode(0.7, 0, amplitude=25, kind="forced")
    assert shift.windows(4, notice(hz=0.7, amplitude=25)) == ["raised growing emergency"]
    assert shift.windows(20, forced) == ["updated forced emergency"]
    assert shift.windows(1, notice(hz=0.7, amplitude=25)) + shift.windows(5, forced) == []
    assert shift.windows(2, notice(hz=0.7, amplitude=25)) == ["escalated growing emergency"]


@pytest.mark.parametrize("backed", [None, (-1, 10)])
def test_a_doubt_that_liars_can_cast_raises_no_confirmed_alarm(shift, backed):
    assert shift.windows(40, withheld(amplitude=50, backed=backed)) == []


def test_a_notice_that_is_placed_roughly_does_not_alarm_beside_its_mode(shift):
    assert shift.windows(3, mode(0.2, 2)) == ["raised low_damping emergency"]
    assert shift.windows(10, mode(0.2, 2), notice("poorly_damped", 0.24, 12)) == []
    assert shift.windows(3, mode(0.2, 2), mode(0.24, 4)) == ["raised low_damping alert"]


def test_a_forced_swing_whose_notices_stray_in_frequency_keeps_one_alarm(shift):
    said = shift.windows(5, mode(0.566, 0.0, kind="forced"))
    for count, hz in (3, 0.585), (1, 0.568), (4, 0.553):
        said += shift.windows(count, notice("sustained", hz, 10))
    assert [each for each in said if each.startswith("raised")] == ["raised forced alert"]


def test_doubt_about_a_swing_that_has_sunk_into_the_noise_holds_no_alarm_up(shift):
    shift.windows(3, notice(hz=0.25))
    assert shift.windows(20, withheld(amplitude=0.4, backed=(-2, 9))) == ["cleared growing alert"]


def test_a_confirmed_faint_echo_does_not_replace_a_minoritys_large_swing(shift):
    real, echo = decoy(7, 1.0, 40), notice("sustained", 1.0, 1.7)
    assert shift.windows(30, real, echo) == ["raised unconfirmed alert", "raised sustained alert"]


def test_a_faint_graver_kind_does_not_lower_an_alarms_size(shift):
    real, echo = notice("poorly_damped", 0.44, 12.6), notice("sustained", 0.44, 1.3)
    assert shift.windows(30, real, echo) == ["raised poorly_damped alert"]
    assert shift.book.active()[0].amplitude_mhz == 12.6


def test_a_faint_reading_of_poor_damping_is_no_all_clear(shift):
    assert shift.windows(3, mode(damping=2)) == ["raised low_damping emergency"]
    assert shift.windows(40, mode(damping=2, amplitude=0.3)) == []


def test_faint_listings_between_its_notices_do_not_restart_a_swings_count(shift):
    said = []
    for _ in range(5):
        said += shift.windows(1, notice("poorly_damped", 0.31, 22))
        said += shift.windows(1, withheld(0.31, 0.1, (-9, 30)))
    assert said == ["raised poorly_damped emergency"]


def test_one_window_of_growth_does_not_escalate_low_damping(shift):
    shift.windows(3, mode(0.7, 4))
    assert shift.windows(60) + shift.windows(1, notice(hz=0.7, amplitude=30)) == []


def test_a_faint_range_does_not_replace_it_either(shift):
    real, echo = decoy(7, 1.0, 40), withheld(1.0, 1.7, (-0.7, 0.5))
    assert shift.windows(30, real, echo) == ["raised unconfirmed alert", "raised withheld alert"]
    assert [alarm.amplitude_mhz for alarm in shift.book.active()] == [40, 1.7]


@pytest.mark.parametrize(
    ("area", "hz", "amplitude", "is_heard"),
    [
        (1, 0.8, 6, False),
        (1, 1.2, 6, False),
        (1, 1.0, 6, True),
        (7, 0.8, 6, True),
        (1, 0.8, 31, True),
    ],
)
def test_an_areas_harmonic_of_an_emergency_is_no_advisory(shift, area, hz, amplitude, is_heard):
    own = notice("sustained", hz, amplitude, areas=[area], confirmed=False)
    said = shift.windows(10, notice("sustained", 0.4, 60, areas=[0, 1]), own)
    assert (said[0], len(said)) == ("raised sustained emergency", 1 + is_heard)
    assert len(shift.windows(9, own)) == (not is_heard)


def test_one_areas_word_is_no_quicker_than_a_confirmed_notice(shift):
    own = notice("poorly_damped", 0.25, 9, areas=[13], confirmed=False)
    assert shift.windows(4, own) == []
    assert shift.windows(1, own) == ["raised unconfirmed advisory"]


def acknowledge(shift):
    (alarm,) = shift.book.active()
    shift.book.alarms[alarm.id] = replace(alarm, acknowledged_at=shift.end, acknowledged_by="day")


def test_a_tone_that_stops_clears_whatever_was_read_as_it_began(shift):
    shift.windows(3, mode(0.7, 2.7, amplitude=30))
    shift.windows(30, mode(0.7, 0, amplitude=30, kind="forced"))
    assert shift.windows(20) == ["cleared forced emergency"]


@pytest.mark.parametrize("sustained_windows", [0, 30])
def test_a_reading_of_no_damping_ends_with_its_swing(shift, sustained_windows):
    """A tone can pass for an undamped mode. No ringdown will ever measure a mode there."""
    shift.windows(5, mode(0.33, -0.1, amplitude=8))
    shift.windows(sustained_windows, notice("sustained", 0.33, 8))
    assert shift.book.active()
    shift.windows(20)
    assert not shift.book.active()


def test_a_new_source_does_not_inherit_an_acknowledgement(shift):
    shift.windows(10, notice("sustained", 0.7, 30, source_areas=[2]))
    acknowledge(shift)
    assert shift.windows(10, notice("sustained", 0.7, 30)) == []
    said = shift.windows(10, notice("sustained", 0.7, 30, source_areas=[3]))
    assert said == ["escalated sustained emergency"]
    assert shift.book.active()[0].acknowledged_at is None


def test_a_new_swing_does_not_inherit_the_acknowledgement_of_low_damping(shift):
    shift.windows(3, mode(0.7, 2))
    acknowledge(shift)
    assert shift.windows(100) == []
    assert shift.windows(10, notice("sustained", 0.7, 30)) == ["escalated sustained emergency"]


def test_an_unconfirmed_alarm_ends_with_its_swing_whatever_else_its_area_reports(shift):
    shift.windows(5, decoy(3, 0.39))
    assert shift.windows(70, decoy(3, 0.19)) == [
        "raised unconfirmed alert",
        "cleared unconfirmed alert",
    ]
    assert [alarm.frequency_hz for alarm in shift.book.active()] == [0.19]


@pytest.mark.parametrize("confirmed", [True, False])
def test_a_swing_that_only_revisions_report_alarms(shift, confirmed):
    late, said = notice("sustained", 0.7, 30, confirmed=confirmed), []
    for _ in range(30):
        said += shift.windows(1) + shift.see(record(shift.end - 12, late, version=2))
    assert said == ["raised sustained emergency" if confirmed else "raised unconfirmed alert"]


def test_overload_has_its_own_alarm(shift):
    assert shift.windows(40, reason="overloaded") == ["raised overloaded alert"]
    assert shift.windows(20) == ["cleared overloaded alert"]


def test_the_exclusion_alarm_names_those_who_are_excluded_again_and_again(shift):
    def excluding(*areas):
        return {"excluded": [Exclusion(area, "x") for area in areas]}

    shift.windows(9, mode(), **excluding(1))
    shift.windows(1, mode(), **excluding(1, 8, 9))
    assert shift.book.active()[0].areas == [1]
    shift.windows(20, mode(), **excluding(2, 3))
    assert [said.areas for said in shift.judge.statements(shift.book).values()] == [[2, 3]]
    shift.windows(60, mode(), **excluding(2, 3))
    assert shift.book.active()[0].areas == [2, 3]


def test_a_faint_ambient_peak_beside_the_main_modes_is_an_event_and_no_alarm(shift):
    assert shift.ambient(30, mode(0.16, 7, amplitude=1.2), withheld(0.8, 0.3, (0.2, 2.0))) == []
    (event,) = shift.judge.evidence.tracker.unsettled()
    assert (event.series, event.frequency_hz, event.damping_range_pct) == ("ambient", 0.8, (0.2, 2))


def test_lt21_a_mode_that_was_well_damped_alarms_when_it_falls_though_others_are_louder(shift):
    loud = mode(0.16, 7, amplitude=1.2)
    assert shift.ambient(20, loud, mode(0.6, 8, amplitude=0.35)) == []
    assert shift.ambient(1, loud, replace(fallen(0.6, 0.4), fell_from_pct=8)) == [
        "raised low_damping alert"
    ]


@pytest.mark.parametrize(
    ("earlier_pct", "share", "alarms"), [(8, 0.74, 1), (8, 0.76, 1), (5.2, 0.74, 0), (5.2, 0.76, 1)]
)
def test_a_main_mode_has_a_share_of_the_loudest_modes_usual_size(shift, earlier_pct, share, alarms):
    shift.ambient(20, mode(0.16, 7, amplitude=2), mode(0.6, earlier_pct, amplitude=0.3))
    lull = mode(0.16, 7, amplitude=0.5)
    assert len(shift.ambient(1, lull, fallen(0.6, 2 * share))) == alarms


def test_an_ambient_range_that_holds_zero_keeps_its_alarm_on_a_quiet_grid(shift):
    falling = fallen(0.3, 1.0, (-0.5, 2))
    assert shift.ambient(1, falling, mode(0.6, amplitude=0.5)) == ["raised low_damping emergency"]
    assert shift.windows(100) == []


def test_a_few_good_readings_do_not_make_a_faint_peak_a_main_mode(shift):
    loud = mode(0.16, 7, amplitude=1.2)
    for _ in range(3):
        shift.ambient(1, loud, mode(0.6, 8, amplitude=0.35))
        shift.ambient(9, loud)
    assert shift.ambient(30, loud, fallen(0.6, 0.7)) == []


@pytest.mark.parametrize(("backed", "level"), [((1, 7), "alert"), ((0.4, 2.8), "emergency")])
def test_lt21_dy2_a_fall_alarms_at_once_however_faint_and_clears_on_recovery(shift, backed, level):
    loud, fell = mode(0.16, 7, amplitude=1.2), withheld(0.6, 0.05, backed, fell_from_pct=8.0)
    assert shift.ambient(1, loud, fell) == [f"raised low_damping {level}"]
    assert shift.ambient(10, loud, withheld(0.6, 0.05, (2, 9))) == []
    assert shift.ambient(3, loud, withheld(0.6, 0.05, (5, 12))) == [f"cleared low_damping {level}"]


def test_a_named_mode_is_watched_however_faint_and_by_its_own_thresholds():
    local = NamedMode(name="Plant", from_hz=0.7, to_hz=0.9, alert_below_pct=2.5)
    shift, main = Shift(modes=[local]), mode(0.16, 7, amplitude=1.2)
    assert shift.ambient(30, main, mode(0.8, 3, amplitude=0.3)) == []
    assert shift.ambient(1, main, fallen(0.8, 0.3, (0.4, 1.6))) == ["raised low_damping emergency"]
    assert shift.book.active()[0].text.startswith("Low damping of Plant: 0.80 Hz")


def test_a_shelved_band_is_silent_for_a_time_unless_the_swing_is_large(shift):
    hum, until = notice("sustained", 0.8, 8), shift.end + 200
    shift.windows(5, hum)
    shift.book.apply(ShelvedBand(from_hz=0.75, to_hz=0.85, at=shift.end, until=until, by="day"))
    assert shift.windows(20, hum, decoy(3, 0.76, 6)) == ["shelved sustained alert"]
    assert shift.windows(5, notice("sustained", 0.8, 30))[-1] == "escalated sustained emergency"
    assert shift.windows(30, hum) == ["shelved sustained emergency"]
    assert shift.windows(45, hum) == ["raised sustained alert"]


def test_each_alarm_has_a_heading_in_the_runbook():
    runbook = (Path(__file__).parents[2] / "docs/runbook.md").read_text()
    assert [rule.title for rule in RULES.values() if f"### {rule.title}\n" not in runbook] == []


def test_a_faint_peak_or_a_marginal_mode_does_not_keep_a_swings_alarm_up(shift):
    shift.ambient(3, mode(0.16, 7, amplitude=1.2), withheld(0.9, 0.3, (0.2, 2.0)))
    shift.windows(3, mode(0.4, 5.2))
    shift.windows(10, notice("sustained", 0.9, 8), notice("sustained", 0.4, 8))
    assert shift.windows(20) == ["cleared sustained alert"] * 2


HYDRO = NamedMode(name="Hydro", from_hz=0.75, to_hz=0.85, alert_below_pct=2, emergency_below_pct=1)


@pytest.mark.parametrize(
    ("hz", "pct", "level"),
    [(0.8, 2.6, None), (0.8, 1.6, "alert"), (0.8, 0.9, "emergency"), (0.6, 2.6, "emergency")],
)
def test_uw8_a_poorly_damped_notice_goes_by_its_modes_own_limits(hz, pct, level):
    said = Shift(modes=[HYDRO]).windows(
        9, notice("poorly_damped", hz, 60, reported_damping_pct=pct)
    )
    assert said == [f"raised poorly_damped {level}"] * bool(level)


@pytest.mark.parametrize(("hz", "alarms"), [(0.8, 0), (0.5, 1)])
def test_uw8_sure_odds_do_not_alarm_before_a_modes_own_limits_can_apply(hz, alarms):
    shift, claims = Shift(modes=[HYDRO]), [Claim(a, hz, 60, None, 60, log_odds=6) for a in (0, 1)]
    sure = {"log_odds": 6, "claims": claims}
    said = shift.windows(3, notice("poorly_damped", hz, 60, **sure))
    said += shift.windows(9, notice("poorly_damped", hz, 60, reported_damping_pct=2.6, **sure))
    assert said == ["raised poorly_damped emergency"] * alarms


@pytest.mark.parametrize(("least_pct", "alarms"), [(2.5, 0), (0.9, 1), (None, 1)])
def test_uw8_liars_cannot_lift_an_areas_damping_over_those_limits(least_pct, alarms):
    figures = {"reported_damping_pct": 2.9, "least_damping_pct": least_pct}
    lifted = notice("poorly_damped", 0.8, 60, areas=[0, 1, 2], **figures)
    said = Shift(modes=[HYDRO]).windows(9, lifted, hostile_budget=2)
    assert said == ["raised unconfirmed alert"] * alarms


def test_wb5_a_certified_damping_is_given_with_its_own_frequency(shift):
    shift.windows(3, mode(0.446, -0.9, amplitude=25), notice("growing", 0.42, 30))
    assert [(a.frequency_hz, a.damping_pct) for a in shift.book.active()] == [(0.446, -0.9)]
