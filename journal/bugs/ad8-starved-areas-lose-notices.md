# AD8: the records of starved areas lack their notices

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it showed.** On two contended cores, up to 4 records of 36 lacked their notices. With four areas starved for 14 s during a forced swing, 3 windows still had no notice 15 s later.

**Cause.** `Area.poll` skips the windows that closed while the area had no processor time, and nothing looked at them again.

**Fix.** `LateWatch` notes them. Once the area has closed two windows in a row, it looks for swings in six of them after each window, and sends them as late reports. It goes back 60 s, as far as its samples do.

**Tests.** `tests/protocol/test_skipped_windows.py`, and `tests/nodes/test_starved_areas.py` on real processes.

**Rejected.** Catching up before the current window, or while windows are still being skipped. That would delay the newest swing for the sake of old ones.

**Cost.** One detection for each skipped window. An area that is starved for over a minute still leaves the older ones out.
