# CO16: an area waits for its own disk

**Found by** the model that tested the core.

**How it shows.** An area whose own disk hangs falls silent, and stores no samples. With its file system frozen for 50 s, the area was silent in 17 and 19 of 24 windows. The test holds up one of the two writes.

**Cause.** `LevelsFile.tend` and `AreaAmbient._save` write on the event loop.

**Fix.** Both write from a thread (`nodes/side_writer.py`), one write at a time. A write that is due meanwhile is skipped, and the next one writes the whole file.

**Test.** `tests/nodes/test_hanging_disk.py`.

**Cost.** A brief thread for each write. A write that is under way when the area stops may be lost, as in a power cut.
