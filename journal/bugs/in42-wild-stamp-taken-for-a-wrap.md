# IN42: one wild COMTRADE stamp tore a recording in two

**Found by** the model that fixed the readers, when it compared their results with those of 0.5.0 on a tester's forms.

**How it showed.** All rows after it were moved by 72 minutes. The fix for IN1 caused it.

**Cause.** The fall from the wild stamp to the next passed for a wrap of the 32-bit count.

**Fix.** A single stamp that is far from both its neighbours counts as missing.

**Test.** `test_one_wild_comtrade_stamp_is_no_wrap` in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** None was seen. Two wild stamps in a row cannot be told from a clock that steps.
