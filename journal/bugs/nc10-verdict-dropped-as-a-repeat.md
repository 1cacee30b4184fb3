# NC10: a verdict is confirmed, and then dropped

**Found by** a model that tested the gateway from outside, on b56f6088.

**How it showed.** An alarm was judged real, its event false, and the alarm real again. The last was answered with 200, and not written.

**Cause.** It equalled the last note on that alarm, so it passed for a repeated request. But the event's verdict had overruled that note.

**Fix.** A verdict is a repeat only if no other verdict has come since.

**Test.** `test_a_verdict_is_no_repeat_*` in `tests/gateway/api/test_shift_log.py`.

**Cost.** A request that is repeated after another operator's verdict is logged twice.
