# CT17: playback changes a low rate

**Found by** the tester of streams and recordings, a model.

**How it showed.** `up --play` streams a file of under 30 rows a second at 30, so one fast swing can become two smaller ones.

**Cause.** `Recording.rate` is at least 30.

**Fix.** It is open. The sensors' delivery, which counts in samples of 1/30 s, must first allow lower rates.

**Tests.** `test_ct17_` in `tests/known/test_inputs.py`.
