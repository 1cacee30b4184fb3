# NC9: a shift's report lacks an acknowledgement

**Found by** a model that tested the gateway from outside, on b56f6088.

**How it showed.** An alarm ended before a shift, and was acknowledged in it. No form of that shift's report had the acknowledgement.

**Cause.** The report took acknowledgements only from the alarms that were up in the span.

**Fix.** It also takes those whose own time is in the span.

**Test.** `test_a_shift_lists_its_acknowledgement_*` in `tests/gateway/api/test_shift_log.py`.
