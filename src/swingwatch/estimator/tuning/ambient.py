"""The ambient series. journal/ambient-estimator.md has the trials behind each figure."""

# The spectrum. From 64 bins to 120, the error was the same.
LOWEST_HZ, HIGHEST_HZ, BINS = 0.08, 1.3, 96
BAND_HZ = (0.1, 1.1)  # of the votes, which need some spectrum on each side
USUAL_FALL = 1.5  # white loads give a spectrum that falls as about this power of frequency

# Log likelihood that a new resonance must gain, and this much more for each factor e by which it
# is sharper than the bluntest trial. At 4 and 2, noise split one well damped mode in five.
RESONANCE_GAIN, SHARPNESS_GAIN = 7.0, 1.5
TRIAL_RATIOS = (0.04, 0.18)
# Priors on a damping ratio's logarithm: about 15% in the search, and then about the pair's usual.
USUAL_RATIO, RATIO_SPREAD, KINDRED_SPREAD = 0.15, 0.55, 0.2
PHASE_SPREAD_RAD = 0.3  # of two areas in one mode, about none or a half turn
CORRELATION_SPREAD = 0.2  # of two modes' drives. From 0.1 to 0.2, the error was the same
DELAY_SPREAD_S = 0.02  # between two areas' clocks and filters: half of a sample or so
DRIVE_SPREAD = 0.3  # of the logarithm of load noise, from a whole span to its latest minutes

# Power over LOUD_S is loud at LOUD times its lower quartile, until it is back under SETTLED times.
LOUD_S, LOUD, SETTLED = 6.0, 6.0, 2.0
# It must also have risen SUDDEN times within SUDDEN_S, unless it is DROWNED times that quartile.
SUDDEN_S, SUDDEN, DROWNED = 9.0, 6.0, 40.0
SHORTEST_RUN_S, LEAST_CALM_S = 30.0, 100.0
LINE_OVER_RING = 32.0  # at 22 a natural 1% mode passed for a tone, and at 45 a faint tone got by
TONE_REACH_HZ = 0.025
MOST_SHARE = 0.75  # of a span: with less of it, a fit is another fit

# The checks. Each limit lies between what healthy grids and the traps gave.
# To suspect a tone, stop a vote, and give notice. Healthy: under 2.5 in 99 of 100. Tones: 2 to 9.
STEADY_DEVIATIONS = (2.5, 3.3, 5.3)
DRIFT_S, DRIFT_REACH_HZ = 60.0, 0.08  # how fast and how far a frequency is followed
NEAR_REACH_HZ = 0.06  # and how far once it has been followed roughly
DRIFT_DEVIATIONS = 1.5  # only saves work: under one healthy peak in ten is tried
DRIFT_GAIN = 1.5  # a degree of freedom. Healthy: up to 1. Drifting: 1.6 to 6
BURST_GAIN, BURST_SHARE, BURST_LEAVES = 7.5, 0.15, 1.6  # each burst, and one more; of the power
LONGEST_BURSTS_S = (480, 160)
DOUBT_FACTOR = 2.0  # on the error of a reading that was mended, or lies beside a tone

# The tracker. journal/ambient-tracker.md has the trials.
USUAL_PCT, USUAL_SPREAD, ODD_SHARE = 13.0, 0.55, 0.15  # the prior, and the share that is flat
DRIFT_AN_HOUR = 0.15  # of a damping's logarithm
JUMP_EVERY_S, RECOVERY_EVERY_S = 30000, 1000  # at any time, and back up after a fall
SLIDE_EVERY_S, SLIDE_LASTS_S, SLIDE_PCT_S = 30000, 600, 0.012
FLUKE = 0.01  # the chance that a piece misleads, which bounds what one alone can show
FIRST_SHIFT, SHIFT_A_PIECE = 0.03, 0.01  # of a frequency, in rad/s
LEVEL_PACE, STRUCK = 0.25, 2.0  # how fast load noise is followed; a part that is so much louder
LEAST_SPREAD = 0.03  # of a damping's logarithm, for all that the model leaves out
DROWNED_NOW = 6.0  # times the usual load noise, up to which a minute that is not calm is tracked
CURRENT_S = 60  # unless a third of so long a time is usable, an area casts no vote
SURELY_SINCE = 0.85  # of the expected time since a change
BURST_CHANCE = 0.7  # that what looks like bursts is a tone's, and not the mode's own swelling

# A break: the log likelihood that it must gain, and what drift alone gains each second.
BREAK_GAIN, BREAK_GAIN_S = 28.0, 0.03
# One in the frequencies: its gain, their drift in rad/s, and when one mode's move is enough.
SHIFT_GAIN, SHIFT_BY_DRIFT, LONE_SHIFT_S = 12.0, 0.03, 600
WAS_SHARE = 0.2  # by which a frequency may move at a break, and be the same mode

# A pair calls for a warning at these log odds that a mode is under each damping. Healthy modes
# often lie just over 5%, so a deep fall needs less. Within the margin, no figure is published.
WARNING_ODDS, DOUBT_MARGIN = ((5.0, 3.0), (3.7, 0.5)), -4.0
DOUBT_SHARE = 0.65  # of its earlier damping, which its interval must reach for that

# Publishing. The checks need LEAST_SPAN_S to see a drift or a tone.
BLUNTEST_PCT, MAX_ERROR_SHARE, LEAST_SPAN_S = 40.0, 0.35, 280.0
# So that 95% of the intervals hold: the rank of the pair whose margins count, the factors on those
# below and above (readings run low), and the share of the votes' scatter that is added.
RANK_SHARE, MARGIN_FACTORS, SCATTER_SHARE = 0.1, (0.7, 0.9), 0.5
SIDE_FACTOR = 1.4  # on the error of an area's share in a mode
STRAY_SHARE = 1 / 16  # of the areas: honest votes that may err together with the liars
