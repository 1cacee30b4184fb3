"""When a swing or an island is a warning. journal/swing-odds.md has the trials behind these."""

STEADY_CHANGE = 0.25  # of the log of an amplitude, over its trend: any more is growth or decay
WARNING_MEMORY_S, STANDING_ODDS = 30, 1.0  # for so long, these log odds renew a warning
HEALTHY_ODDS = -3.0  # unless they have meanwhile been under these
REVISED_WITHIN_S = 600  # an older window is no revision: the clock was put right
# The log odds from which a warning is called growing, or poorly damped. Otherwise it is sustained.
GROWTH_ODDS, DECAY_ODDS = 1.75, 2.0
# An area's own fit warns of a mode that is under 5% by the first number of standard errors, and
# over 0 by the second. One with less than DECAY_PCT is left to the odds, as it may be a tone.
FIT_ERRORS, DECAY_ERRORS, DECAY_PCT = 4.0, 2.0, 1.0
# A warning needs more odds among more areas than this, by this share of the log of their ratio.
# It is under 1 because areas share their chance swells.
FEW_AREAS, CROWD_WEIGHT = 20, 0.5
# The network gives a warning's share of the size that was measured, which is over 1 where a swing
# beside it cancels some. A share whose log is within the doubt leaves the measured size as it is.
MOST_SHARE, SHARE_DOUBT = 1.5, 0.07
WHOLE_TOLD_SHARE = 0.6  # under this, the whole is reported beside the warning
# A swing that stays large for both of these is sustained. A mode at 5% falls 40 times meanwhile.
LARGE_FOR_S, LARGE_FOR_CYCLES = 30, 12
# So is one whose frequency strays within this factor, even if it dips in so many further windows.
STRAY_FACTOR, DIPS = 1.5, 2
# And so is one whose mean size is large over both of these: journal/plain-rules-for-swings.md.
MEAN_OVER_S, MEAN_OVER_CYCLES = 90, 60
# One swing's frequency keeps within this factor from window to window, in all but that share.
KEPT_FACTOR, MOST_JUMPS = 1.12, 0.22
# In shares of the large size. It must still have the first. No window counts for more than the
# second, so that one huge ringdown cannot fill the mean.
LEAST_OF_LARGE, MOST_OF_LARGE = 0.5, 2.5
GOING_SHARE = 2 / 3  # it must have had the first for this share of the last 30 s and 12 cycles
# A disturbance can explain a level swing under this frequency, for so many cycles after it, and
# only in the swing's first few. Close modes pass a swing on, and further trips renew it.
RUNG_BELOW_HZ, RUNG_CYCLES, YOUNG_CYCLES = 0.7, 5, 4
YOUNG_S = 16  # at most, as those cycles of the slowest swings would delay an emergency by a minute
LEVEL_PCT = 2.0  # but not if the area's fit has its whole 95% interval this near to no damping
# An island's frequency strays from the grid's changes this many times as far as other areas' do.
ISLAND_OVER_USUAL = 2.0
CLOCK_HZ = 0.04  # a time service slews a clock by 500 ppm at most, which is 30 mHz at 60 Hz
# Within that, one window tells an island only if it strays this many times as far again, and a
# stray must be over this share of the grid's own change.
CLOCK_STRAYS, CLOCK_SHARE = 1.5, 0.07
