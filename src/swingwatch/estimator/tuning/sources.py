"""The tuned constants of finding a swing's source. journal/source-location.md has the trials."""

# Of the mean change in an angle's rate: what goes further is a clock or a switch, and no swing.
JUMP = 8.0
# A flow counts as far as it goes on in this last share of the span, or in this many cycles.
RECENT_SHARE, RECENT_CYCLES = 0.25, 3.0
# Below this, the flows of a swing that few areas see may be load noise, which reached 5.7.
CLEAR_OVER_AMBIENT = 8.0
# An area is named if it supplies this many times as much as the next, and this share of the
# largest flow anywhere. Set on forced cases from three outside grids, and on the simulator.
CLEAR_MARGIN = 3.0
LEAST_SHARE = 0.2
# Energy that arrives from outside the metered grid counts up to this many times what the area
# passes on, so that a mere sink is never named. Set on the ISO New England event (2.6).
PASSED_ON = 3.0
# So many terminals must all seem to draw power before their currents count as reversed.
FEWEST_PLANTS = 5  # the journal has no trial of other values
