# VI5: `Frequency (raw)` and `(filtered)` became two stations, and the file's MW was dropped

**Found by** the model that tested the fixes of the readers.

**Cause.** OU1's fix took any differing brackets for names.

**Fix.** The usual words for a signal's forms are no names. Other such words still pass for names.

**Test.** `test_vi5_…` in `tests/offline/test_ordinary_headings.py`.

**Cost.** None was measured.
