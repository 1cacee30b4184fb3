"""Further ways for a swing not to be one free decay, for the outside scorer of traps:

python score_traps.py --more bench/traps/model_check.py model_check
"""

# The scorer supplies these modules, and they are untyped.
# mypy: ignore-errors

import numpy as np
from traps import beside, between_modes, ring, trap


@trap(110)
def trip_elsewhere_in_gap(w):
    """A generator trips far from the first fault, while all data are lost for 1 to 3 s."""
    w.main.damping_pct = w.draw(1.5, 2.8)
    for at_s in w.times(44):
        first = w.blow(at_s, w.spread(15, 80))
        again_s, gap_s = at_s + w.draw(3, 12), w.draw(1, 3)
        w.blow(again_s, first.mhz * w.draw(0.3, 1), fall_mhz=first.mhz)
        w.gap(again_s - w.draw(0.2, 0.8) * gap_s, gap_s)


@trap(110)
def weak_faults_elsewhere(w):
    """Two faults at other places follow the first, each with 10 to 40% of its size."""
    w.main.damping_pct = w.draw(1.5, 2.8)
    for at_s in w.times(44):
        first = w.blow(at_s, w.spread(15, 80))
        for after_s in (w.draw(1, 6), w.draw(7, 14)):
            w.blow(at_s + after_s, first.mhz * w.draw(0.1, 0.4))


@trap(110)
def frequency_jumps(w):
    """A line is switched as a poorly damped mode rings, and moves it by 0.02 to 0.06 Hz at once."""
    w.main.damping_pct = w.draw(1.5, 2.8)
    hz, move = w.main.mean_hz + np.zeros(w.t.size), w.sign() * w.spread(0.02, 0.06)
    for at_s in ring(w, 15, 60, every_s=44):
        hz += w.ramp(0, move, at_s + w.draw(2, 10))
        move = -move
    w.main.hz = hz


@trap(110)
def damping_fades(w):
    """A stabiliser runs into its limits, and its mode sinks from 8% to 1% over 4 to 12 s."""
    damping = np.full(w.t.size, 8.0)
    for at_s in ring(w, 30, 120, every_s=44):
        damping += w.ramp(0, -7, at_s + w.draw(0, 4), w.spread(4, 12)) + w.ramp(0, 7, at_s + 34)
    w.main.damping_pct = damping


@trap(110)
def tone_wanders(w):
    """A tone wanders in size by a third, and in frequency by 0.01 Hz, over 5 to 20 s."""
    over_s = w.spread(5, 20)
    hz = between_modes(w) + 0.01 * w.wander(over_s)
    w.force(hz, w.draw(15, 40), np.exp(0.35 * w.wander(over_s)))


@trap(110)
def tone_beats(w):
    """A tone swells and fades every 15 to 90 s."""
    w.force(between_modes(w), w.draw(10, 60), 1 + w.draw(0.3, 0.9) * w.cycle(w.spread(15, 90)))


@trap(90)
def tone_starts_beside_mode(w):
    """A tone sets in over 0 to 15 s, 0.015 to 0.04 Hz from the fast mode, and beats with it."""
    w.fast.damping_pct = w.draw(3, 6)
    level = w.ramp(0, 1, w.draw(25, 35), w.spread(0, 15))
    w.force(beside(w, w.fast, 0.015, 0.04), w.draw(15, 60), level)


@trap(130)
def loud_tone_on_mode(w):
    """Faults ring a healthy mode to only 1 to 5 times the tone that has been sounding on it."""
    mhz = w.draw(6, 15)
    w.force(beside(w, w.main, 0, 0.025), mhz)
    for at_s in w.times(36, first_s=45):
        w.blow(at_s, mhz * w.spread(1, 5))
