# IN86: a file was refused because an idle line flickered about zero

**Found by** the model that tested the fixes to the streams and the readers.

**How it showed.** A line that read 0.5 MW or 0 at random had the whole file refused, in 10 trials of 10. It was never released.

**Cause.** The fix of IN47 took any three gaps within a factor of 1.5 as an even pace, at any size.

**Fix.** It takes four gaps within 15%, out of at least 2 MW or 5 A, with the load off for a tenth of each.

**Test.** `test_in86_*` in `tests/phasor/readers/test_doubtful_tables.py`.

**Cost.** A load that is switched to 0 less evenly or more briefly counts as lost samples, with the warning.
