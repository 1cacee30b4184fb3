"""When an area's votes calm the modes. journal/reputation.md has the trials behind these."""

CALMS_ONE_MODE, CALMS_ALL_MODES = 3.5, 3.0  # standard deviations above the median
FREQUENCY_EXCUSE = 0.6  # points of deviation, for each percent by which a vote's frequency is off
