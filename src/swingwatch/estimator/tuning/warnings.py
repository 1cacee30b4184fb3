"""When a swing or an island is a warning. journal/warnings.md has the trials behind these."""

STEADY_CHANGE = 0.25  # of the log of an amplitude, over its trend: any more is growth or decay
STEADY_PCT = 0.7  # as much damping is read into a steady tone of five times ambient
SURE_ERRORS = 2.0  # standard errors, by which a damping is surely on one side of a level
WARNING_MEMORY_S = 30  # a disturbance hides a trend for up to this long
# That any area takes a mode at 5% for poorly damped in one window, if errors were normal.
FALSE_WARNING_CHANCE = 1e-5
# A swing that has come and gone by itself, within this share of its frequency, is a loud mode.
HABIT_SHARE = 0.15
HABIT_HZ = 0.07  # or within this, as a few slow cycles place it no better
HABIT_RMS = 0.8  # of such a mode's largest recent size
HABIT_FACTOR = 5  # a swing of so many times that size is no chance swell of the mode
HABIT_CYCLES = 2.9  # such a swell is often smooth for two cycles, and seldom for three
EARNED_S = 4  # for which its warning stands unseen, for each window that has repeated it
CLEAN_PCT = 0.2  # a trend with a smaller error is too smooth for such a swell
MOST_DOUBT = 4.0  # a few cycles seldom understate a trend's error by more than this factor
# For so long, an area doubts by this factor the trend of a swing that was there at its start.
HABIT_S, FIRST_DOUBT = 120, 2.0
# An island's frequency strays from the grid's changes this many times as far as other areas' do.
ISLAND_OVER_USUAL = 2.0
CLOCK_HZ = 0.04  # a time service slews a clock by 500 ppm at most, which is 30 mHz at 60 Hz
# Within that, one window tells an island only if it strays this many times as far again, and a
# stray must be over this share of the grid's own change.
CLOCK_STRAYS, CLOCK_SHARE = 1.5, 0.07
