# CN3: a ringdown is counted into a tone's size

**Found by** the model that tried the console as an operator would.

**How it shows.** In `forced`, the alarm of a steady tone says "at least 103.0 mHz" just after a short circuit, and the log keeps that. The tone has 25 mHz in the second loudest area, and 60 in the loudest.

**Cause.** In a ringdown's first seconds, the notice at the tone's frequency takes in the modes beside it.

**Open.** No fix has been tried.

**Test.** `test_cn3_*` in `tests/known/test_console_events.py`, which is expected to fail.
