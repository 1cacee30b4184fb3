# JS24: a centre that is behind cannot go on

**Found by** a model that read the journal and the manual for admitted flaws, and tried them.

**How it showed.** If the surviving centre is lost before the other's stores have caught up, no sample is acknowledged until the lost stores run again.

**Cause.** A marked store cannot tell a lost centre from one that is cut off and still alone.

**Fix.** It is open. It needs the operator's word, as a promotion does.

**Test.** `test_js24_*` in `tests/known/test_samples_centres.py` is expected to fail.
