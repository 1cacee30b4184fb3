# CL10: scattered repeats of a timestamp blank a stream

**Found by** the model that tested the clients and connectors.

**How it shows.** One repeated timestamp in each second blanks a whole stream, and hides its swing.

**Cause.** `_continuous_from` in `phasor/track.py` takes 15 clashes anywhere in the span for a step of the clock.

**Open.** No fix has been tried.

**Test.** `test_cl10_*` in `tests/known/test_streams.py`, which is expected to fail.
