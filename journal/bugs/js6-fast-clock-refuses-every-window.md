# JS6: a server that starts a little ahead refuses every window

**Found by** the model that tried the flaws which the journal and the manual admit.

**How it showed.** With a clock 8 s ahead, it kept recording `too_few_areas` for windows that had not ended, and `latest` gave those with 200. `status` named the lag.

**Cause.** `OLDEST_PROOF_S` in `protocol/clock.py` lets samples that are up to 30 s old confirm the time, since late streams look the same.

**Fix.** It is open. Record no window that the samples have not reached while nothing else confirms the clock. That would delay the refusals when the streams are truly late.

**Test.** `test_js6_*` in `tests/known/test_records_clocks.py`.
