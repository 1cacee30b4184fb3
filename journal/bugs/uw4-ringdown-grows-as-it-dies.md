# UW4: a ringdown's size jumped up as it died away

**Found by** the model that made a reliability engineer's trials.

**How it showed.** An alarm of 13.6 mHz was updated to 50.9 mHz when the swing was 1 mHz, and its event peaked then.

**Cause.** A notice has the present size, and a fit has that of its span's start. When the notices ended, the fit's size took over.

**Fix.** Once a swing has had a notice, later fits move its peak only if they are over four times as large. A dying swing's present size is at most that of its last notice within a window's length.

**Test.** `test_uw4_…` in `tests/events/test_ringdowns.py`.

**What failed.** Leaving out the fits that come before the first notice too gave a ringdown's peak as 12 mHz, far under its true size. Leaving out only the later ones was [VG4](vg4-faint-notice-vetoes-the-peak.md).

**Cost.** None was measured. A ringdown's peak is still nearer to its first crest if some window has its fit and no notice.
