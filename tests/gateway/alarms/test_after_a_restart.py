"""A restart of the whole cluster neither withdraws an acknowledgement nor revives an old danger.
The windows are those of a run of `up --scenario unstable` that was killed."""

import numpy as np
from support.alarms import Shift
from support.recordings import ringdown
from support.records import mode, notice

import swingwatch

HZ = 0.21


def acknowledged_growth():
    shift = Shift()
    shift.windows(5, mode(HZ, -1.0, 0.05, 50), notice("growing", HZ, 94))
    shift.acknowledge()
    return shift


def test_growth_that_goes_on_through_a_gap_stays_acknowledged():
    """GC4. In the gap, areas give the swing's last size, and no kind."""
    shift = acknowledged_growth()
    said = shift.windows(10, notice("oscillating", HZ, 94), reason="too_uncertain")
    said += shift.windows(5, notice("growing", HZ, 125))
    assert not any("escalated" in each for each in said)
    assert shift.book.active()[0].acknowledged_at


def test_growth_after_a_real_pause_must_be_acknowledged_again():
    shift = acknowledged_growth()
    for mhz in 80, 66, 55, 45, 37, 30:
        shift.windows(1, notice("oscillating", HZ, mhz), reason="too_uncertain")
    assert "escalated growing emergency" in shift.windows(5, notice("growing", HZ, 60))


def test_an_old_damping_is_logged_with_its_age():
    """GC5. Nothing has measured the mode since, so that figure still holds the alarm up."""
    shift = acknowledged_growth()
    shift.windows(15, notice("growing", HZ, 125))
    assert shift.windows(25, reason="quiet") == ["updated low_damping emergency"]
    (alarm,) = shift.book.active()
    assert alarm.text.startswith(f"Not measured for {alarm.age_s:.0f} s") and alarm.age_s >= 60
    assert alarm.acknowledged_at


def test_a_ringdown_whose_samples_stop_is_blind_at_once_and_still_named(tmp_path):
    """GC2."""
    hz = ringdown(0.3, 4.0, seconds=60, onset_s=22)
    hz[:, 40 * 30 :] = np.nan
    hz[0, -1] = 60
    np.savez(tmp_path / "a.npz", freq_hz=hz, area_of_sensor=range(len(hz)), rate=30)
    records = swingwatch.analyze(tmp_path / "a.npz").records
    windows = {each.window.end: each for each in records if each.series == "window"}
    assert windows[40].modes
    assert {windows[end].reason for end in range(44, 52, 2)} == {"too_few_areas"}
    assert windows[44].notices and len(windows[44].unwatched_areas) == len(hz)
