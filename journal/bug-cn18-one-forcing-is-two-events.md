# CN18: one forcing is filed as two events

**Found by** the model that tried the console as an operator would.

**How it shows.** In `forced`, a second confirmed event lies inside the forced one, from 88 s to 104 s. The tester saw it as poorly damped, and the test sees it as sustained.

**Cause.** After a short circuit, the tone's notices stray from 0.726 to 0.686 Hz, and the tracker begins another swing for them.

**Open.** No fix has been tried.

**Test.** `test_cn18_*` in `tests/known/test_console_events.py`, which is expected to fail.
