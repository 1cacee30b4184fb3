# NH3: ambient figures lean towards the usual damping

**Open.** **Found by** a model, on a generator that stays held back.

**How it shows.** A mode of 6.1% at 0.20 Hz read 7.6 to 8.9%. On our own grids, the interval of a mode of 3.8% at 0.17 Hz lay over the truth on 7 of 60.

**Cause.** It is that of [OD1](od1-poor-modes-read-high.md). A slow mode gives the least evidence, so the training's prior counts for most there.

**Tried.** A new interval network, which was no better. [Its page](../ambient-recovery.md#calibration-by-band) has the calibration in each band.

**Test.** `test_nh3_*` in `tests/known/test_ambient.py`.
