# CN11: an event's peak points to the wrong record

**Found by** the model that tried the console as an operator would.

**How it shows.** In `forced`, "The peak's record" held under 80% of the peak for 7 of 68 ringdowns.

**Cause.** `_higher` in `events/event.py` takes the size and the time from different sightings.

**Open.** No fix has been tried.

**Test.** `test_cn11_*` in `tests/known/test_console_events.py`, which is expected to fail.
