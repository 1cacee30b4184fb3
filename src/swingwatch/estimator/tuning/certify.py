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
