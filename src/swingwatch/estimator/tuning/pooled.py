"""The pooled fit's tuned constants. Set on `bench pooled`: journal/pooled-fit.md."""

BAND_HZ = 0.1, 2.5  # reported. The filter falls off above it
MOST_DAMPING_PCT = 30.0  # beyond it a swing has died within a cycle
MOST_POLES = 14  # pairs
NOISE_FLOOR = 1e-4  # of the largest component, so that a simulator's rounding is not fitted

# Each fit takes one of each: principal components, seconds for each degree of the trend, and the
# part of the span.
COMPONENTS, TRENDS_S, PARTS = (3, 8), (5, 10), ((0, 1), (0.08, 1), (0, 0.8))
SAME_MODE = 0.02, 3.0  # Hz and points, between two of those fits
ERROR_FACTOR = 2.0  # load noise that rings the mode itself leaves no residual to measure
LARGEST_ERROR_PCT = 4.0
FIGURE_ERROR_PCT = 1.0  # a rougher mode gets only a range. The journal has why, under AD25
LEAST_ENERGY_SHARE = 0.01
