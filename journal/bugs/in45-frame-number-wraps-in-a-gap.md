# IN45: a gap across the wrap of a frame number moved the later rows

**Found by** the model that fixed the readers, when it compared their results with those of 0.5.0 on a tester's forms.

**How it showed.** With frame numbers from 0 to 29 and 20 absent rows, everything after the gap came a second early, and overlapped what came before it.

**Cause.** A fall counted as a wrap only if few rows were absent at it.

**Fix.** Once a count has gone round three times, each lasting fall is a wrap.

**Test.** `test_a_frame_number_that_goes_round_in_a_gap` in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** None was seen. A gap of a whole round still cannot be seen.
