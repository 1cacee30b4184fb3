# ST20: three seconds of read errors erased every copy of ten minutes of samples

**Found by** the model that tested the fixes of samples and backups. The fix of ST14 had left it.

**How it showed.** On one server, reads failed with `EIO` for 3 s during a replay. All four stores called a sound index damaged, and all 12 areas lost acknowledged samples.

**Cause.** On an open connection, SQLite reports `EIO` as damage, so the log was set aside. The scrubber took its own failed reads for an absence of batches, and deleted the log. The file of acknowledged ranges was deleted on the same verdict.

**Fix.** No verdict of SQLite's deletes data. A log that is set aside stays until one pass has read all of it, or its slot is no longer kept. The ranges are set aside and salvaged in the same way, and the store does not vouch meanwhile, for up to an hour. Tries are 1 s apart at first, and 10 minutes at most. A log whose start could not be read looks for its separator again before each write.

**Rejected.** Reading the index to tell `EIO` from damage. The error can pass between the two reads, and an index on a bad sector would never be rebuilt.

**Test.** The last three in `tests/archive/store/test_read_errors.py`.

**Cost.** A log on a bad sector takes its space twice until its slot expires or is released. A file of ranges on a bad sector stays until someone deletes it. 0.5.0 ignores that file.
