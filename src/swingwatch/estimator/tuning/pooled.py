"""The pooled fit's tuned constants. Set on `bench pooled`: journal/pooled-fit.md."""

BAND_HZ, TOP_HZ = (0.1, 2.5), 2.6  # what is reported, and how far the spectrum is fitted

# Each fit takes one of each: a number of channels, and a part of the span.
CHANNELS, PARTS = (3, 6), ((0, 1), (0.08, 1), (0, 0.8))
SAME_MODE = 0.02, 5.0  # Hz and points, between two of those fits
TREND_S = 5  # for each degree of the trend beneath the modes' shapes
ERROR_FACTOR = 1.5  # so that two errors to each side hold the truth 95 times in 100
LARGEST_ERROR_PCT = 7.0
FIGURE_ERROR_PCT = 1.0  # a rougher mode gets only a range. The journal has why, under AD25
LEAST_ENERGY_SHARE = 0.01
