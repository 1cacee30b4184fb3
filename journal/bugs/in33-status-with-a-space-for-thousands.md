# IN33: a status of `2 048` was bad

**Found by** the tester of the input fixes, a model.

**How it showed.** Every sample from the fault on was dropped, so there was no event.

**Cause.** The fix for IN24 knew only points and commas as thousands separators.

**Fix.** Spaces of any kind and apostrophes count too.

**Test.** `test_a_status_may_have_a_space_for_thousands` in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** None.
