# NI11: a slow stream in whole millihertz shrinks a swing

**Found by** a model that tested streams, recordings and tables as a user would.

**How it showed.** At 10 frames a second, 50 mHz at 2.5 Hz read as 32.

**Cause.** Such a frequency is read from its angle, and a central difference averages over two frames.

**Fix.** Under 30 frames a second, a sixth of the report's second difference is taken off, as in Simpson's rule. That leaves about 97% at 2.5 Hz and 90% at 3.5 Hz. It is done for a whole row or not at all, so that it cannot bend a ringdown, and only where it outgrows the rounding.

**Tests.** `tests/phasor/test_slow_coarse_streams.py`.
