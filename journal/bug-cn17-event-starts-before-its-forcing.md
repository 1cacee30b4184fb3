# CN17: a forced event starts 20 s before its forcing

**Found by** the model that tried the console as an operator would.

**How it shows.** In `forced`, the event of a forcing that starts at 400 s starts at 380 s. That came again in a run of 0.5.0. In one run of this release the tone's first notice was at another frequency, and the event was right, but the readings of 0.5.0 still give the early start.

**Cause.** A faint withheld reading of the ringdown before begins a swing at 0.757 Hz. The tone's first, rough notice is at 0.729 Hz and comes 18 s later, so the tracker joins the two.

**Open.** No fix has been tried.

**Test.** `test_cn17_*` in `tests/known/test_console_events.py`, which is expected to fail.
