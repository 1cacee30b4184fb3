# JS7: the cluster's time stays behind after its clock is put right

**Found by** the model that tried the flaws which the journal and the manual admit.

**How it showed.** The streams were 3 s late, and the clock started 3 s slow. The cluster's time was still 3.0 s behind 45 s after the clock was put right.

**Cause.** `_is_for` and `_note_jump` in `protocol/clock.py` take the correction for a wrong step, as the samples agree with the old time.

**Fix.** It is open. No fix has been worked out.

**Test.** `test_js7_*` in `tests/known/test_records_clocks.py`.
