"""The ambient series. journal/ambient-estimator.md has the trials behind each figure."""

# The spectrum. From 64 bins to 120, the error was the same.
LOWEST_HZ, HIGHEST_HZ, BINS = 0.08, 1.3, 96
BAND_HZ = (0.1, 1.1)  # of the votes, which need some spectrum on each side
USUAL_FALL = 1.5  # white loads give a spectrum that falls as about this power of frequency

# Log likelihood that a new resonance must gain, and this much more for each factor e by which it
# is sharper than the bluntest trial. At 4 and 2, noise split one well damped mode in five.
RESONANCE_GAIN, SHARPNESS_GAIN = 7.0, 1.5
SPLIT_GAIN = 3.5  # for a poor peak to be two. One mode gains under 2, and two close ones 4 to 14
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
# Load noise is made even over this window, unless its logarithm varies only by chance.
LEVELLED_S, EVEN_SPREAD = 120, 0.1
MOST_SHARE = 0.75  # of a span: with less of it, a fit is another fit

# The checks. Each limit lies between what healthy grids and the traps gave.
# To suspect a tone, stop a vote, and give notice. Healthy: under 2.5 in 99 of 100. Tones: 2 to 9.
STEADY_DEVIATIONS = (2.5, 3.3, 5.3)
DRIFT_S, DRIFT_REACH_HZ = 60.0, 0.08  # how fast and how far a frequency is followed
NEAR_REACH_HZ = 0.06  # and how far once it has been followed roughly
# These only save work. Over a longer span, every healthy peak would show its slight drift.
DRIFT_DEVIATIONS, DRIFT_SPAN_S = 1.5, 600
DRIFT_GAIN = 1.5  # a degree of freedom. Healthy: up to 1. Drifting: 1.6 to 6
MERGE_GAIN = 0.5  # the same, over several poor peaks. True pairs: under 0 in 19 cases of 20
BURST_TRIED = 1.12  # times the highest that noise would reach in a spectrogram
# A burst's log likelihood to be suspected and to be believed, and over that of a swelling peak.
SUSPECT_GAIN, BURST_GAIN, BURST_MARGIN = 13.5, 17.0, 7.5
BLUNTING = 130.0  # over the span: the decay that bursts may have taken from a mode
SWELLINGS = tuple((pct, (was / pct) ** 2, 0) for pct in (1, 2, 3.5) for was in (3, 6, 12))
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

# What a figure allows for, by a wary chain. journal/ambient-wary-figures.md has the trials.
WARY_CHANGES = (2000, 500, 0.02)  # its seconds between jumps and slides, and a slide's pace
WARY_ODD_SHARE, STRUCK_CHANCE = 0.5, 0.4  # its flat share; its chance of a jump with a disturbance
# From the move of its median, in the logarithm, to the interval's margin: below, and above.
HINT_FACTORS, MOST_MARGIN = (3.5, 2.0), 0.9
# Beyond this drop to its low end, a figure may not pass for safe. Every margin has this share.
MOST_DROP, DROP_SHARE = 1.2, 0.7
SAFE_DROP_SHARE = 1.2  # that of a figure which passes for safe
CURED_PCT, CURED_CHANCE = 7.0, 0.05  # from which a disturbance may have cured a poor mode

# A fall against its rivals. journal/ambient-rivals.md has the trials.
FRESH_S = 150.0  # the latest seconds, which a model leaves to the tracker
FALLS_PCT, HEALTHY_PCT = (1.0, 2.0, 3.5), 6.0  # what a mode may have fallen to, and not fallen
TONE_POWERS = ((0.03, 0.006), (0.3, 0.06))  # over the noise: in the mode's shape, and across it
# Of harder drives and moved frequencies: the width over the mode's, the height, the offset in %.
WIDE_PEAKS = ((1.2, 1, 0), (1.2, 3, 0), (1.2, 8, 0), (3, 1.5, 0), (1, 2, -10), (1, 2, 10))
CHANGE_GAIN = 9.0  # the log likelihood that any change must gain
# What a fall must gain over no change, a tone, and a drop that stays healthy. A rival that comes n
# times a week passes a margin m about n exp(-m) times. With five modes, n is 2 million steps, 50
# loud tones beside a mode, and 20 large drops. For a new drive, UNREST_ODDS adds to the margin.
FALL_GAIN, FALL_OVER_TONE, FALL_OVER_LESS, FALL_OVER_DRIVE = 14.0, 4.0, 3.0, 1.0
# A wandering tone's half-width in Hz and height. A slow mode that has fallen is just as narrow, so
# this rival counts only when it fits better by WANDER_ODDS.
WANDERING_PEAKS, WANDER_ODDS = ((0.004, 20), (0.004, 100)), 8.0
SUDDEN_FOR_S = 200  # a little over FRESH_S
DRIVE_ODDS, SURE_TONE_ODDS = 2.0, 6.0  # against a change of drive, and to give notice of a tone
OLD_DRIVE_ODDS = 8.0  # against one that should have begun a new model by now
MOVED_ODDS = 4.0  # for a wide peak, just after all frequencies have jumped
UNREST_ODDS = ((-1, 8), (-1.5, 4))  # other frequencies' misfit, and what it adds to a drive
LESS_ODDS = 1.0  # against a drop that ends just at HEALTHY_PCT
WEIGHED_CHANCE = 0.2  # of a drop to DOUBT_SHARE, under which the rivals are not worth the work
RIVAL_SPREAD = 0.3  # of a damping's logarithm, while a rival explains what the tracker sees

# A model is fitted again early, from this age on, if a band of its errors would gain so much.
NEWS_AFTER_S, NEWS_GAIN = 216, 11.0
# A break: the log likelihood that it must gain, and what drift alone gains each second.
BREAK_GAIN, BREAK_GAIN_S = 28.0, 0.03
# A jump of the frequencies: what it must gain to be followed, and to start the model again.
SHIFT_GAINS, SHIFT_BY_DRIFT = (7.0, 13.0), 0.03  # and their drift, in rad/s
SHIFT_PIECES = 3  # that it must last. Over fewer, two modes that beat seem to move together
PULLED_HZ = 0.015  # a move for which a tone is looked for. This only saves work
LONE_SHIFT_GAIN, LONE_SHIFT_S = 8.0, 900  # the most from one mode, which doubles in that time
# One mode's figure is withheld by this log likelihood of such a move, within so many pieces.
MOVE_GAIN, MOVE_HZ, MOVE_PIECES = 1.5, 0.05, 24
COMMON_SHIFT_GAIN = 2.0  # from the other modes, to take it that all have moved
SWITCHED_SHIFT, SWITCHED_CHANCE = 0.3, 0.2  # its size in rad/s; that a damping jumps with it
WAS_SHARE = 0.2  # by which a frequency may move at a break, and be the same mode

# A pair calls for a warning at these log odds of a poor damping, by the length of its span. A short
# one needs more, since the tracker starts by taking every damping as equally likely.
POOR_ODDS = ((150, 600), (5.0, 3.0))
# So much less is enough after a sudden fall. Within the margin, no figure is published.
SUDDEN_ODDS, DOUBT_MARGIN = 4.5, -6.5
SHOWN_ODDS = 1.3  # the least log odds of a poor damping, in a vote that calls for a warning
DOUBT_SHARE = 0.65  # of its earlier damping, which its interval must reach for that

# Publishing. The checks need LEAST_SPAN_S to see a drift or a tone.
BLUNTEST_PCT, MAX_ERROR_SHARE, LEAST_SPAN_S = 40.0, 0.35, 280.0
# An interval's margins, of a damping's logarithm. They add as squares, and were fitted to 128 days
# in journal/ambient-groups.md: for drift; for one time of decay; the share of a good pair's own
# margins, and that pair's rank; and the share of the votes' scatter.
LEAST_MARGIN, DECAY_MARGIN, MARGIN_SHARE, RANK_SHARE, SCATTER_SHARE = 0.17, 2.85, 0.29, 0.1, 1.27
ROUGH_FACTORS = ((0.4, 1.6), (0.987, 1.07))  # rough votes read low: that pair's width, and a factor
RANGE_FACTOR = 1.13  # on the margins of a mode with no certificate, which may be a blend of two
FIGURE_SHARE = 0.8  # of that pair's error, which is the least that a figure claims
HUMP_HZ = 0.3  # the motion that all areas share reaches this far
SIDE_FACTOR = 1.4  # on the error of an area's share in a mode
STRAY_SHARE = 1 / 16  # of the areas: honest votes that may err together with the liars
