"""The coordinator's tuned constants. A point is one percentage point of damping ratio."""

# The witness rule. Set by replaying stored votes: journal/witness-rule.md.
REACH_HZ = (0.02, 0.06)  # the least and the most that a local estimate may lie from its mode
REACH_BY_DAMPING, REACH_BY_ERROR = 0.4, 4.0  # points of frequency, for each point of these
GUARD_HZ = 0.006  # peaks this close together are one mode
OWN_HZ, OWN_PCT = 0.005, 0.25  # how far a root may go from the median of its own votes
RANGE_PCT = 0.9  # and from any value that the honest votes' median could have

# The standard error and its gate. Set for coverage and misleading modes on `bench accuracy`.
SHARED_ERROR_FACTOR = 1.2  # on the sharpest votes' errors
SHARED_SCATTER = 0.35  # the share of the votes' scatter that no number of areas averages away
MAX_ERROR_PCT, MAX_ERROR_SHARE = 1.7, 0.2  # over both of these, a damping is of no use

# The rounds. Set on `bench solver`: journal/consensus-solver.md.
RELAXATION = 1.5
SETTLED_PCT = 0.03  # a round that moves no root further ends the solve
MAX_ROUNDS = 8
LEAST_PENALTY = 0.02  # in the areas' greatest curvature
BEST_ERROR_PCT = 0.4  # no area counts as more precise than this

# Forced or natural. Set on `bench accuracy` and the outside cases: journal/forced-oscillations.md.
SAME_SWING_HZ = 0.03  # from one window to the next; a mode this near a tone is blurred with it
CLEAR_ERRORS = 2.5  # standard errors that tell a rate of decay from zero, or from another
SHARP_ERROR_PCT = 0.6  # a rougher reading shows neither a tone nor a nearly undamped mode
STANDING, TRAVELLING = (
    0.06,
    0.25,
)  # the usual quadratures of a mode and of a tone
COMPANION_SHARE = 0.25  # of a swing's amplitude, that the same disturbance gave another mode
STEADY_PCT = 0.08  # the mean reading of a tone, over a whole window's worth of them
FADED_SHARE = 0.3  # of a tone's amplitude: a swing that ends below it has no tone beneath it

# Pulls, in points times a curvature from 0 to 1. Set on `bench attacks`: journal/reputation.md.
FULL_SAY_PULL = 0.6  # an area has no say at twice this
FREQUENCY_SHARE = 0.4  # the tolerance in frequency is two to ten times as wide, in these units
LONGEST_REACH_PCT = 1.5  # of a weighted proposal, so a tenth of the areas moves a root 0.15 point
NAMED_PULL = 3.0  # towards more damping; the furthest honest ones are about 2
NAMED_EXCESS_PULL, NAMED_UNVOTED_PULL = 0.7, 1.2  # beyond the area's own vote, and with no vote

# Votes, in the standard deviations of honest ones. Set by a search: journal/reputation.md.
VOTE_ERROR_FACTOR, SIDEWAYS_SHARE, MODE_ERROR_SHARE = 1.4, 0.6, 0.8
USUAL_WORST, USUAL_SUM = 2.3, 1.5  # of an area's votes: neither adds suspicion nor takes any away
SUSPICION_GAIN = 65  # for each deviation beyond those, where 100 excludes

# The model check. Set on the outside traps, against their controls: journal/witness-rule.md.
LEAST_HOLDING = 0.5  # an area's check has failed below this
FAILED_SHARE = 0.2  # of a mode's witnesses beyond the hostile budget; faint areas cannot tell
