# UW14: one slow ringdown was two events

**Found by** the model that made a reliability engineer's trials.

**How it showed.** A ringdown at 0.293 Hz also got an event at 0.31 to 0.32 Hz, in 3 of 5 trials.

**Cause.** A slow swing's first notices lie beside it, and began a swing of their own. Only steady swings were ever joined.

**Fix.** A young swing that has only `oscillating` notices is joined to a fitted one within a window's resolution, if its notices end just as the other's first one comes.

**Test.** `test_uw14_…` in `tests/events/test_ringdowns.py`.

**Cost.** None was measured.
