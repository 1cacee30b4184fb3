from hypothesis import given, settings
from hypothesis import strategies as st
from support.gateway import mode

from swingwatch.config import NamedMode
from swingwatch.events.identity import Tracks, name_of


def learn(tracks, end, *modes):
    while fix := tracks.next_fix(modes, end):
        tracks.apply(fix)
    return tracks.identify(modes, end)


def test_a_mode_keeps_its_identity_as_it_drifts_and_as_others_come_and_go():
    tracks = Tracks()
    assert learn(tracks, 0, mode(hz=0.40)) == [1]
    assert learn(tracks, 2, mode(hz=0.25), mode(hz=0.40)) == [2, 1]
    for step in range(1, 30):
        assert learn(tracks, 2 + 2 * step, mode(hz=0.40 + 0.005 * step)) == [1]
    assert learn(tracks, 100, mode(hz=0.40)) == [3]
    assert tracks.identify([mode(hz=0.40)], 2) == [1]  # the past keeps its identities


def test_a_forced_tone_does_not_take_a_natural_modes_identity_or_name():
    tracks, named = Tracks(), [NamedMode(name="North-South", from_hz=0.2, to_hz=0.3)]
    assert learn(tracks, 0, mode(), mode(hz=0.5)) + learn(tracks, 2, mode(kind="forced")) == [
        1,
        2,
        3,
    ]
    readings = (1, "natural", 0.25), (2, "natural", 0.5), (3, "forced", 0.25), (None, "natural", 1)
    names = [name_of(*each, named) for each in readings]
    assert names == ["North-South", "Mode 2", "Forced oscillation 3", "Unidentified mode"]


@settings(derandomize=True, max_examples=50, deadline=None)
@given(st.lists(st.lists(st.floats(0.1, 1.1), max_size=8), max_size=30))
def test_every_mode_of_a_record_gets_an_identity_of_its_own(windows):
    tracks = Tracks()
    for end, frequencies in enumerate(windows):
        identities = learn(tracks, end, *(mode(hz=hz) for hz in frequencies))
        assert len(set(identities) - {None}) == len(frequencies)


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


def test_a_later_mode_does_not_take_the_readings_from_before_it():
    tracks = Tracks()
    assert learn(tracks, 0, mode(hz=0.25)) + learn(tracks, 2, mode(hz=0.26)) == [1, 1]
    assert learn(tracks, 100, mode(hz=0.25), mode(hz=0.265)) == [1, 2]
    assert tracks.identify([mode(hz=0.26)], 2) == [1]


def test_steady_modes_need_no_more_fixes_however_many_they_are():
    tracks, modes = Tracks(), [mode(hz=0.4 * 1.09**step) for step in range(24)]
    for count in range(1, len(modes) + 1):
        learn(tracks, 2 * count, *modes[:count])
    learn(tracks, 100, *modes)
    learn(tracks, 102, *modes)
    assert tracks.next_fix(modes, 104) is None
