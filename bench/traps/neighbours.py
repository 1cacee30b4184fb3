"""Faint modes and close neighbours, for the outside scorer of traps:

python score_traps.py --more bench/traps/neighbours.py neighbours
"""

# The scorer supplies these modules, and they are untyped.
# mypy: ignore-errors

from traps import trap


def neighbour(w, apart_hz, pct, share):
    return w.add_mode(
        w.main.mean_hz + w.sign() * apart_hz, pct, w.smooth_shape(w.draw(2, 4)), share
    )


@trap(56, 20)
def faint_neighbour_falls(w):
    """A faint mode beside a louder, healthy one falls to 0.5% as they ring."""
    fault = w.blow(w.draw(22, 24), w.draw(30, 100))
    pct = w.ramp(w.draw(5, 8), 0.5, fault.at_s + w.draw(3, 12))
    neighbour(w, w.draw(0.06, 0.1), pct, w.draw(0.15, 0.5))


@trap(60, 20)
def neighbours_fade(w):
    """Two healthy modes that a window tells apart at first, and may blur as they fade."""
    w.blow(w.draw(22, 24), w.draw(15, 60))
    neighbour(w, w.draw(0.07, 0.13), w.draw(5, 9), w.draw(0.6, 1))


@trap(56, 20)
def faint_ringdown(w):
    """Modes that start at about 4 mHz, where load noise may sustain them."""
    w.blow(w.draw(22, 24), w.draw(3, 8))
