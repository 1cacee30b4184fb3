"""What counts as one swing, above and below 5 Hz."""

import numpy as np
import pytest

import swingwatch
from swingwatch.estimator.certify.notices import GROUP_HZ
from swingwatch.events.sightings import witness_reach_hz
from swingwatch.signals.swing import same_swing, same_swing_up_to_hz

TIME_S = np.arange(120 * 60) / 60


def alarms_for(swing_hz):
    noise_hz = np.random.default_rng(0).normal(0, 5e-4, (3, len(TIME_S)))
    found = swingwatch.analyze(60 + swing_hz + noise_hz, rate=60)
    return {each.alarm.id: each.alarm for each in found.alarms}.values()


def test_every_form_of_the_tolerance_agrees_and_keeps_the_order_of_frequencies():
    hz = np.sort([*np.geomspace(0.02, 115, 500), 4.999, 5, 5.001])
    up_to_hz = same_swing_up_to_hz(hz)
    assert (np.diff(up_to_hz) > 0).all()  # notices search in it
    for low, high in zip(hz, up_to_hz, strict=True):
        assert same_swing(low, high - 1e-9) and not same_swing(high + 1e-9, low)
        assert high - low <= min(witness_reach_hz(low), witness_reach_hz(high))


def test_a_centre_within_half_the_tolerance_counts_a_whole_group():
    """The proof of P6 rests on this, also where the tolerance widens."""
    hz = np.geomspace(1, 115, 5000)
    centres_hz = hz - (same_swing_up_to_hz(hz) - hz) / 2
    assert (same_swing_up_to_hz(centres_hz) >= hz + GROUP_HZ - 1e-9).all()


@pytest.mark.slow
def test_a_fast_swing_that_wanders_raises_one_alarm():
    turns = np.cumsum(9 + np.sin(TIME_S / 15)) / 60
    assert len(alarms_for(0.12 * np.sin(2 * np.pi * turns))) == 1


@pytest.mark.slow
def test_fast_swings_a_fifth_apart_have_an_alarm_each():
    alarms = alarms_for(sum(0.12 * np.sin(2 * np.pi * hz * TIME_S) for hz in (19, 23)))
    assert sorted(round(alarm.frequency_hz) for alarm in alarms) == [19, 23]
