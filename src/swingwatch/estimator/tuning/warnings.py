"""When a swing or an island is a warning. journal/warnings.md has the trials behind these."""

STEADY_CHANGE = 0.25  # of the log of an amplitude, over its trend: any more is growth or decay
STEADY_PCT = 0.7  # as much damping is read into a steady tone of five times ambient
MARGINAL_PCT = 4.0  # the most at which a warning of poor damping is still fair
SURE_ERRORS = 2.5  # standard errors, by which a damping is surely on one side of a level
WARNING_MEMORY_S = 30  # a disturbance hides a trend for up to this long
# The evidence for a warning is its seconds times the square of its size over ambient. A lone area
# needs this much, and each of N areas the root of N times as much.
LEAST_EVIDENCE_S = 100
LOCAL_MODE_HZ = 1.0  # below it, the evidence needed falls with the frequency to the fourth
FOLLOWS_WITHIN = 0.2  # of a change in the grid's frequency: an area that matches it is no island
