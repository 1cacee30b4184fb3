# NY3: a batch of 3 kB hung a gateway

**Found by** a model that tested what lying areas can do, on a cluster of ten areas.

**How it showed.** The batch had 800 stations of one name, and a signal map of 400,000 equal rows. A gateway that was asked for an honest swing's report gave no word for 29 of 29 windows.

**Cause.** The gateway unpacked batches on its event loop, and an area chooses how long its layouts take to read.

**Fix.** Worker processes now read all waveforms, ranges and downloads, with a time limit for each area. A batch that takes over 30 s counts as damaged, and its time is charged to the minute that is being read. See [what an area can cost](../what-an-area-can-cost.md).

**Test.** `test_ny3_*` in `tests/archive/test_costly_areas.py`, and `tests/liars/test_extreme_messages.py`.
