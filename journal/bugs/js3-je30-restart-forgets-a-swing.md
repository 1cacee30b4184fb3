# JS3 = JE30: an area that restarts forgets the swings that it owes

**Found by** two models that read the journal and the manual. The project had admitted it.

**How it showed.** An area was cut off, saw a swing of 80 mHz, and was restarted before its links returned. The swing got no notice, event or alarm.

**Cause.** `Owed` was only in memory.

**Fix.** The reports that have had no receipt for 6 s, and the old swings, are written to the file `owed` in the area's folder, and synced on a thread of their own. The next run offers them. It finds a newer swing again in its first window, from the samples that it reloads.

**Test.** `test_js3_` in `tests/protocol/test_skipped_windows.py`.

**Rejected.** Writing every report at once. In a ringdown, each area would sync its disk in every window.

**Cost.** One write a window while an area has a swing and is cut off, and none while all is well. Release 0.7.0 ignores the file.
