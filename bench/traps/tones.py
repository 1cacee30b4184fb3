"""Forced swings that come and go around a fault, for the outside scorer of traps:

python score_traps.py --more bench/traps/tones.py tones
"""

# The scorer supplies these modules, and they are untyped.
# mypy: ignore-errors

import numpy as np
from traps import beside, between_modes, trap


def anywhere(w):
    """Between two modes in two takes of three, and close to the main mode in the other."""
    return beside(w, w.main, 0, 0.03) if w.take % 3 == 2 else between_modes(w)


@trap(80)
def tone_after_fault(w):
    """A tone sets in within 6 s of a fault."""
    fault = w.blow(w.draw(24, 28), w.draw(15, 60))
    w.force(anywhere(w), w.draw(10, 40), w.ramp(0, 1, fault.at_s + w.draw(0, 6)))


@trap(90)
def tone_fades_after_fault(w):
    """A tone has been sounding. After a fault it fades to nothing over 15 to 50 s."""
    fault = w.blow(w.draw(34, 38), w.draw(15, 60))
    w.force(anywhere(w), w.draw(10, 40), w.ramp(1, 0, fault.at_s + w.draw(0, 4), w.draw(15, 50)))


@trap(80)
def tone_passes_after_fault(w):
    """A tone sets in with a fault, and fades to nothing over 20 to 50 s."""
    fault = w.blow(w.draw(24, 28), w.draw(15, 60))
    level = w.ramp(0, 1, fault.at_s) * w.ramp(1, 0, fault.at_s, w.draw(20, 50))
    w.force(between_modes(w), w.draw(15, 40), level)


@trap(80)
def tone_rings_down(w):
    """A tone close to a mode stops at once, and the mode rings down from it."""
    w.main.damping_pct = w.draw(3, 8)
    w.force(beside(w, w.main, 0, 0.02), w.spread(15, 90), w.ramp(1, 0, w.draw(40, 46)))


@trap(110)
def tone_turned_up(w):
    """A tone is turned up over 20 to 70 s, along a straight line or half a cosine."""
    level = w.ramp(0, 1, w.draw(22, 28), w.spread(20, 70))
    level = (1 - np.cos(np.pi * level)) / 2 if w.sign() > 0 else level
    w.force(anywhere(w), w.draw(25, 80), level)
