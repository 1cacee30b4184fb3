# CN17: a forced event starts 20 s before its forcing

**Found by** the model that tried the console as an operator would.

**How it showed.** In `forced`, the event of a forcing that starts at 400 s starts at 380 s. That came again in a run of 0.5.0. In one run of this release the tone's first notice was at another frequency, and the event was right, but the readings of 0.5.0 still give the early start.

**Cause.** A faint withheld reading of the ringdown before begins a swing at 0.757 Hz. The tone's first, rough notice is at 0.729 Hz and comes 18 s later, so the tracker joins the two.

**Fix.** A swing that has never stood out, and is next seen after a pause at over three times its peak, is a new swing.

**Test.** `test_a_forced_event_does_not_start_*` in `tests/events/test_scenarios.py`.

**Cost.** A swing that grows threefold between two faint readings starts with the second.
