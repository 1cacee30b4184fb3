# VM2: a moved mode leaves a healthy figure

**Found by** the model that tested the fixes to the ambient estimate.

**How it showed.** A mode went from 0.5 Hz and 10% to 0.45 Hz and 1%. On 1 of 6 seeds, a mode that did not exist was certified beside it 8 minutes later, at 0.478 Hz and 8.4%. On two seeds the first ambient warning took 380 s, but some alarm rose within 164 s on all.

**Cause.** It was not traced. Probably the span does not start again when one mode alone moves, so both its old and its new peak are fitted.

**Fix.** It is open.

**Test.** `test_vm2_*` in `tests/known/test_ambient_changes.py` is expected to fail.
