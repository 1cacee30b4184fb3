# VG1, VG2: a tie's parallel circuits counted as one

**Found by** the model that tested the fix of [UW12](uw12-area-of-transit-named-as-source.md).

**How it showed.** With no `lines`, a source whose tie had three circuits was no longer named (VG1), and an area of transit behind such a tie still was (VG2).

**Cause.** The reading in series took each area's largest terminal.

**Fix.** It takes the largest station. One station's terminals lie side by side, so they add up.

**Test.** `test_vg1_vg2_…` in `tests/estimator/certify/test_sources.py`.

**Cost.** None was measured.
