"""Question 1: is anything swinging? journal/detection.md has the trials behind these."""

# A swing is this many times the ambient amplitude. It is the most that still names, within two
# cycles, a swing that reaches five times; ambient noise gets there once in 10^7 looks.
SWING_OVER_AMBIENT = 4.0
# The filter bank sees 0.7 of a swing that is two cycles old, and then starts the search for it.
STIRRED_OVER_AMBIENT = 3.2
# Ambient motion adds to a swing and takes from it, so one that is named is kept down to this.
KEPT_OVER_AMBIENT = 2.5
# Ambient is never taken for less: real PMUs hum and round at a few tenths of a mHz and a MW.
LEAST_AMBIENT_MHZ, LEAST_AMBIENT_MW = 0.2, 0.5
LEAST_AMBIENT_VOLTAGE_PCT = 0.03  # loads move a real bus by a few hundredths of a percent
NOISY_VOLTAGE_PCT = 0.15  # one with a higher ambient level adds to a swing only if it stands out
# Above 5 Hz a PMU shows the images of harmonics, for which its standard allows an error of 5 mHz.
LEAST_FAST_AMBIENT_MHZ = 1.0
WANDER_HZ = 0.3  # below it those rise with the period, as load wanders in every real recording
# Nor for more than this times the spectrum's floor. Load noise on a 2% mode stands about so high.
MOST_AMBIENT_OVER_FLOOR = 3.0
# Above WANDER_HZ, only the floor itself or the sensors' noise takes it over this. So a large swing
# stands out, even if load noise has always kept it up.
LOUDEST_AMBIENT_MHZ = 3.0
# A real grid wanders more slowly than this, by 25 mHz each way: journal/common-trend.md.
CALM_WANDER_HZ, CALM_WANDER_MHZ = 0.04, 45.0
DEFAULT_AMBIENT_MHZ = 1.1  # at most, until it is learnt: 5 mHz is then a swing in the first window
AMBIENT_MEMORY_S = 600  # long against a mode's own beats, and short against the day's load
# The level is learnt afresh once the floor above this frequency has fallen so many times.
NOISE_BAND_HZ, QUIETER = 1.2, 2.5
ONSET_LIFT = 3.0  # a floor that is so many times that of its calmer half holds a swing's start
BURST_OVER_RANGE = 4.0  # of the motion around it. One random ringdown in 1,000 reaches that
NOISE_MARGIN = 1.5  # on a sensor's noise, which a few seconds measure only roughly
# Flickering between two values stirs an area from 0.3 of a coarse sensor's step. It can read as
# 2 / π of one however faint its cause, so a swing must begin with more.
FLICKER_STEPS = 0.7
COARSEST_VOLTAGE_PCT = 1.0  # whole kV, or two decimals per unit
FINE_STEP_MHZ, COARSEST_MHZ, FLICKER_SHARE = 1.5, 10.0, 0.3
GAP_LEAKAGE = 4.0  # of a swing's size, times the share of samples that are missing

# The spectrum falls to this share of a peak on both sides, which an impulse's or a step's does not.
PEAK_VALLEY_SHARE = 0.5
LEAKAGE_SHARE = 0.2  # of a neighbouring peak: what its onset and its side lobes may leave
APART_SHARE = 0.2  # of a filter's amplitude, left by the known swings: the signal holds another
LEAST_HALF_CYCLES = 3.4  # two cycles count 3.6 to 4, and two spikes 2
# The modes of a ringdown blend at first, so a peak may be held back for two cycles and this long.
BLENDED_S = 1.5
YOUNG_DECAY = 0.25  # over two cycles: a young peak that dies faster waits to be resolved

# An envelope may stray from one exponential by this much of itself, and of the ambient amplitude.
ENVELOPE_SHARE, ENVELOPE_AMBIENTS = 0.12, 2.0
LEAST_TREND_S = 8.0  # a healthy local mode often holds its size for less

# A swing of converters, which is fast, needs no more to be a warning than
# that it lasts. No healthy mode holds such a swing up. journal/fast-and-voltage-swings.md.
LASTING_FRAMES, GROWING_FRAMES = 5, 9  # they overlap by half, so 3 s or cycles, and 5
# A fast swing has many mHz for a tiny turn of the angle, as sockets' recordings show. In
# frequency alone, a warning needs as much of the phasor as a noticeable swing in voltage has.
LEAST_FAST_MRAD = 2.5
DYING_PER_S = 0.05  # it halves in 14 s
SWITCHING_STEPS = 8.0  # times a voltage's usual change, in a tap change or a switching

CLOCK_MARGIN = 1.3  # on the drift that the frames' arrivals show
SPLIT_HZ = 0.015  # in both stretches; the simulator's largest trips reach 9 mHz
CLEAR_SPLIT_HZ = 0.08  # in one stretch: about half a turn of the angle, which no line can carry
MEAN_S = 12  # each stretch. A swing leaves under 3% of itself in so long a mean

# The rest are first choices: the journal shows only that each is needed.
LAG_COST = 0.25  # of passing over a new sample to avoid a gap, where a missing sample costs 1
LEAST_COVERAGE, FULL_COVERAGE = 0.5, 0.95  # of a filter's samples: to read it, and to learn from it
BAND_MARGIN = 1.1  # a ratio of frequencies: the two views overlap, so no swing falls between them
FLOOR_QUANTILE = 0.3  # of the bins around a filter, which is taken for the spectrum's floor
FLOOR_BINS = 8  # at least, to each side; a tone fills four
DEFAULT_LOOKS = 2  # a default level is worth so many of a filter's lengths
TERMINAL_DEFAULT_LOOKS = 0.25  # a terminal's is only an upper limit, of up to 6 times the floor
LEAST_AMPLITUDE_S, LEAST_FRAME_S = 4.0, 1.0  # to measure a swing over, and for an envelope's frame
WIDTH_SHARE = 0.8  # a swing of a few cycles is placed no better than this of its peak's width
