"""The tuned constants of finding a swing's source. journal/source-location.md has the trials."""

# Of the mean change in an angle's rate: what goes further is a clock or a switch, and no swing.
JUMP = 8.0
# A source must also show in this last share of the span, or in this many cycles.
RECENT_SHARE, RECENT_CYCLES = 0.25, 3.0
# An area is named if it supplies this many times as much as the next, and this share of what the
# others absorb. Set on forced cases from three outside grids, and on the simulator.
CLEAR_MARGIN = 3.0
LEAST_SHARE = 0.25
# With each area's stations taken as one path. Two readings of one flow differ by less than this.
SERIES_MARGIN = 1.15
CLEAR_ERRORS = 2.0  # standard errors of an area's supply, so that noise seldom names a source
# Under this, an area whose swing is too faint to detect can have over a third of the flow.
FAINT_OVER_AMBIENT = 7.0
