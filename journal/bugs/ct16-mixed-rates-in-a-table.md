# CT16: a table of mixed rates hides fast swings

**Found by** the tester of streams and recordings, a model.

**How it showed.** In a CSV replay of streams with different rates, `analyze` misses the slower stream's fast swings.

**Cause.** The table has one grid, so the slower station seems to lack every other sample.

**Fix.** [VI8's](vi8-slower-power-gains-swing.md). The round-trip test then showed that a station of 25 a second beside one of 50 lost its slow swings of power too. So the samples and terminals of such a station are also read on its own grid.

**Tests.** `test_ct16_ct17_` in `tests/phasor/test_round_trip.py` plants a swing in each quantity, at eight mixes of rates. It must be the same live, in each format of a replay, and in the playback of each.

**Cost.** As for VI8.
