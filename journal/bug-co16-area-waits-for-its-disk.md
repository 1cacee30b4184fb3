# CO16: an area waits for its own disk

**Found by** the model that tested the core.

**How it shows.** An area whose own disk hangs falls silent, and stores no samples. With its file system frozen for 50 s, the area was silent in 17 and 19 of 24 windows. The test holds up one of the two writes.

**Cause.** `LevelsFile.tend` and `AreaAmbient._save` write on the event loop.

**Open.** No fix has been tried.

**Test.** `test_co16_*` in `tests/known/test_streams.py`, which is expected to fail.
