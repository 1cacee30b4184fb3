"""An event and its alarm give one start, end, size and source."""

import pytest
from support.alarms import Shift
from support.records import mode, notice, withheld

from swingwatch.config import NamedMode
from swingwatch.events.identity import Fix, Tracks
from swingwatch.events.words import describe_event
from swingwatch.gateway.alarms.grid import grid_of
from swingwatch.record import Claim, Source

TONE = mode(0.7, 0, amplitude=3, kind="forced")


def events(shift):
    return shift.judge.evidence.tracker.unsettled()


def shown(shift):
    said = shift.judge.statements(shift.book)
    return [alarm.saying(said.get(alarm.id, alarm)) for alarm in shift.book.active()]


def headline(shift):
    return grid_of(shown(shift), shift.judge.evidence, Tracks(), [], {}, shift.end + 1).headline


def test_sn3_stray_windows_name_no_source():
    shift = Shift()
    for _ in range(4):
        shift.windows(2, notice(amplitude=30, source_areas=[9]))
        shift.windows(15, notice(amplitude=30))
    assert [each.source_areas for each in (*events(shift), *shown(shift))] == [[], []]


def test_sn3_a_source_that_no_other_area_backs_needs_more_windows():
    shift, alone = Shift(), Source(area=9, terminal="Ln:2", margin=100, corroborated=False)
    named = notice(amplitude=30, source_areas=[9], source=alone)
    shift.windows(6, named)
    assert events(shift)[0].source is None
    shift.windows(1, named)
    assert events(shift)[0].source == shown(shift)[0].source == alone


def test_a_swing_that_was_begun_twice_becomes_one_event():
    shift = Shift()
    shift.windows(1, notice("oscillating", 0.28, 40), notice("oscillating", 0.325, 20))
    shift.windows(6, notice("sustained", 0.305, 40), notice("growing", 0.32, 20))
    assert [each.kind for each in events(shift)] == ["growing"]


@pytest.mark.parametrize("faults", [2, 3, 9])
def test_sn4_an_alarm_never_says_more_than_its_events_peak(faults):
    shift, most = Shift(), 0
    steady = [[TONE, notice("sustained", 0.7, 25, amplitude_mw=71)]] * 10
    for said in steady + [[notice("sustained", 0.7, 96, amplitude_mw=116)]] * faults + steady:
        shift.windows(1, *said)
        most = max([most, *(alarm.amplitude_mw for alarm in shown(shift))])
    assert [event.peak_mw for event in events(shift)] == [most] == [71 if faults < 3 else 116]


def test_sn5_an_event_ends_with_its_swing_though_its_mode_rings_on():
    shift = Shift()
    for _ in range(2):
        shift.windows(10, notice(hz=0.45, amplitude=200))
        for _ in range(2):  # a fit of the dying swing reckons back to a size that it never had
            shift.windows(3, mode(0.45, amplitude=287), notice("oscillating", 0.45, 30))
            shift.windows(12, mode(0.45, amplitude=9))
            shift.windows(3, reason="disturbance_in_progress")
    told = [(each.kind, each.peak_mhz) for each in events(shift)]
    assert told == [("growing", 200), ("ringdown", 30)] * 2


def test_sn6_the_source_stays_in_the_headline_with_its_age():
    shift = Shift()
    shift.windows(10, notice("sustained", 0.7, 30, source_areas=[2]))
    assert headline(shift).endswith("from area 2")
    assert shift.windows(10, notice("sustained", 0.7, 30)) == []
    assert headline(shift).endswith("from area 2 (named 21 s ago)")
    assert events(shift)[0].source_named_at == shown(shift)[0].source_named_at == shift.end - 20


def test_sn6_the_source_stays_when_the_swings_damping_is_certified():
    shift = Shift()
    shift.windows(10, notice("poorly_damped", 0.7, 30, source_areas=[2]))
    shift.windows(5, mode(0.7, 1.0, amplitude=30))
    assert [(each.kind, each.source_areas) for each in shown(shift)] == [("low_damping", [2])]


def test_sn7_a_harmonic_belongs_to_its_swing():
    shift, swing = Shift(), notice(hz=0.447, amplitude=220, amplitude_mw=277, amplitude_mvar=34)
    harmonic = notice(hz=0.894, amplitude=19, amplitude_mw=3, amplitude_mvar=39)
    said = shift.windows(3, swing) + shift.windows(10, swing, harmonic)
    assert said == ["raised growing emergency"] and shift.windows(1, swing) == []
    assert [each.harmonics_hz for each in events(shift)] == [[0.894]]
    assert "It has harmonics, at 0.89 Hz." in shown(shift)[0].text


@pytest.mark.parametrize(
    "other",
    [notice(hz=0.894, amplitude=19, areas=[2, 3]), notice(hz=0.894, amplitude=120)],
    ids=["in other areas", "too large"],
)
def test_another_swing_at_a_harmonics_frequency_raises_its_own_alarm(other):
    shift, swing = Shift(), notice(hz=0.447, amplitude=220)
    shift.windows(10, swing)
    assert shift.windows(2, swing, other) == ["raised growing emergency"]


def test_liars_cannot_pass_a_confirmed_swing_off_as_a_harmonic():
    """Area 5 has a large swing, which the liar, area 0, may confirm. Areas 6 and 7 have another."""
    told = []
    for areas in [5], [5, 0]:
        shift, large = Shift(), notice(hz=0.447, amplitude=220, areas=areas, confirmed=0 in areas)
        shift.windows(10, large, hostile_budget=1)
        other = notice(hz=0.894, amplitude=19, areas=[6, 7, *areas[1:]])
        told += shift.windows(2, large, other, hostile_budget=1)
    assert told == ["raised growing emergency"] * 2


def test_sn9_a_fading_alarm_keeps_its_figures():
    shift = Shift()
    shift.windows(10, notice(amplitude=90))
    shift.windows(2, notice("sustained", amplitude=60))
    shift.windows(1, notice("poorly_damped", amplitude=30))
    (last,) = shown(shift)
    for _ in range(14):
        shift.windows(1)
        assert [(each.size, each.seen_at) for each in shown(shift)] == [(last.size, last.seen_at)]


def test_sn9_an_alarm_names_the_areas_where_its_swing_is_largest():
    shift = Shift()
    shift.windows(5, notice(amplitude=35, areas=[3, 4]), notice("sustained", amplitude=60))
    assert shown(shift)[0].areas == [0, 1]


@pytest.mark.parametrize(("silent", "alarms"), [(4, 0), (5, 1), (8, 1)])
def test_sc5_more_silent_areas_than_may_lie_raise_an_alarm(silent, alarms):
    areas = {"contributing": list(range(silent, 40)), "silent": list(range(silent))}
    assert Shift().windows(10, hostile_budget=4, **areas) == ["raised unseen alert"] * alarms


def test_one_silent_area_of_a_named_mode_raises_an_alarm():
    shift = Shift(modes=[NamedMode(name="North-South", from_hz=0.2, to_hz=0.3, areas=[7, 20])])
    others = {"contributing": list(range(8, 40)), "hostile_budget": 4}
    assert shift.windows(20, silent=[3], **others) == []
    assert shift.windows(10, silent=[3, 7], **others) == ["raised unseen alert"]
    assert shown(shift)[0].text == (
        "Part of North-South is unseen: areas that it needs are silent (Hydro North)."
    )


@pytest.mark.parametrize(
    ("hz", "mhz", "sizes", "windows", "words"),
    [
        (0.7, 0.01, {"voltage_pct": 4.0}, 2, "0.70 Hz, 4.00% of voltage."),
        (0.7, 1.4, {"mw": 1, "mvar": 300}, 5, "0.70 Hz, 1.4 mHz, 1 MW, 300 Mvar."),
        (19.0, 100, {"mw": 60}, 2, "19.00 Hz, 100.0 mHz, 60 MW."),
    ],
)
@pytest.mark.parametrize("areas", [[7], [0, 1]])
def test_us1_us2_any_one_size_makes_a_swing_large(hz, mhz, sizes, windows, words, areas):
    own = {f"amplitude_{name}": size for name, size in sizes.items()}
    sure = {f"confirmed_{name}": size for name, size in (sizes | {"mhz": mhz}).items()}
    fields = own | (sure if len(areas) > 1 else {"confirmed": False})
    claims = [Claim(area, hz, mhz, over_ambient=50, **own) for area in areas]
    swing = notice("sustained", hz, mhz, areas, claims=claims, over_ambient=50, **fields)
    shift, rises = Shift(), "sustained emergency" if len(areas) > 1 else "unconfirmed alert"
    assert shift.windows(windows - 1, swing, hostile_budget=1) == []
    assert shift.windows(5, swing, hostile_budget=1) == [f"raised {rises}"]
    (alarm,), (event,) = shift.book.active(), events(shift)
    assert words in alarm.text and alarm.raised_at == 10_000 + 2 * windows
    assert all(getattr(event, f"peak_{name}") == size for name, size in sizes.items())


@pytest.mark.parametrize(
    ("hz", "mhz", "level"),
    [(11, 83, None), (11, 100, "alert"), (19, 360, "emergency"), (6, 50, None), (6, 55, "alert")],
)
def test_a_fast_swing_in_frequency_alone_goes_by_its_angle(hz, mhz, level):
    """Mains sockets show up to 83 mHz at 11 Hz for minutes, which is 7.6 mrad."""
    said = Shift().windows(30, notice("sustained", hz, mhz, over_ambient=23))  # as a socket has
    assert said == [f"raised sustained {level}"] * bool(level)


def test_a_swing_in_megawatts_alone_has_its_peak_where_they_peak():
    shift = Shift()
    for mw in 20, 40, 90, 30:
        shift.windows(1, notice("sustained", 0.7, 0.0, amplitude_mw=mw, over_ambient=50))
    (event,) = events(shift)
    assert event.peak_at == shift.end - 2 and "peak 90 MW;" in describe_event(event, {})


@pytest.mark.parametrize(("mvar", "alarms"), [(12, 1), (300, 2)])
def test_an_alarm_stands_for_an_areas_mvar_up_to_four_times_its_own_power(mvar, alarms):
    """Two areas have it, since the alarm would name a single one."""
    claims = [Claim(area, 0.7, 30, 45, amplitude_mvar=mvar if area else 2) for area in range(3)]
    sure = {"confirmed_mhz": 30, "confirmed_mw": 45, "confirmed_mvar": 2}
    swing = notice("sustained", 0.7, 30, range(3), claims=claims, amplitude_mvar=mvar, **sure)
    assert len(Shift().windows(10, swing, hostile_budget=2)) == alarms


def test_one_liar_cannot_confirm_a_size_in_voltage():
    claims = [Claim(0, 0.7, 6, amplitude_voltage_pct=9.0), Claim(1, 0.7, 6)]
    swing = notice("sustained", 0.7, 6, claims=claims, confirmed_mhz=6, amplitude_voltage_pct=9.0)
    said = Shift().windows(10, swing, hostile_budget=1)
    assert sorted(said) == ["raised sustained alert", "raised unconfirmed alert"]


@pytest.mark.parametrize(("steady", "name"), [(True, None), (False, "Mode 1")])
def test_xk4_a_steady_swing_does_not_take_the_name_of_the_mode_beneath_it(steady, name):
    shift, tracks = Shift(), Tracks()
    tracks.apply(Fix(1, "natural", 0.7, 0))
    shift.windows(10, notice("sustained", 0.7, 30), withheld(0.7, 30, (-0.1, 0.2), steady=steady))
    (swing,) = grid_of(shown(shift), shift.judge.evidence, tracks, [], {}, shift.end).swings
    assert swing.name == name
