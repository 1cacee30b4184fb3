# QF5: a stuck timestamp makes honest halves differ

**Found by** a model that killed each half of a pair while a stream's timestamp was stuck for 3 s. b56f6088 has it too.

**How it showed.** `replay` exited with 1, and said that the area and its standby had stored different frames for that second. Its partial file had exactly the frames that were sent.

**Cause.** The killed half had probably stored only some of the frames of the stuck time. The test shows that this alone gives the refusal, and that two whole copies give none.

**Open.** A half whose frames of one time are all among the other's could count as agreeing. That was not tried.

**Test.** `test_qf5_*` in `tests/known/test_stuck_pair.py`.
