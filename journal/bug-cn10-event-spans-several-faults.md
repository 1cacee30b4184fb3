# CN10: one event spans several faults

**Found by** the model that tried the console as an operator would.

**How it shows.** In `hostile`, 12 of 73 ringdowns spanned two or three faults. In `forced`, one lasts from 20 s to 114 s, through the faults at 43 s and 79 s.

**Cause.** It is likely `is_disturbed_again` in `events/tracker.py`, which needs a threefold jump from one window to the next.

**Open.** No fix has been tried.

**Test.** `test_cn10_*` in `tests/known/test_console_events.py`, which is expected to fail.
