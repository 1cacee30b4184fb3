# CN11: an event's peak points to the wrong record

**Found by** the model that tried the console as an operator would.

**How it showed.** In `forced`, "The peak's record" held under 80% of the peak for 7 of 68 ringdowns.

**Cause.** `_higher` in `events/event.py` takes the size and the time from different sightings.

**Fix.** `peak_at` is the window with the loudest mHz. A window counts with at most four times its confirmed size, so that liars cannot lead a report away from the swing.

**Test.** `test_the_peaks_record_holds_the_peak` in `tests/events/test_scenarios.py`, and `test_a_liar_cannot_put_the_peak_*` in `test_tracker.py`.

**Cost.** In 16 simulated runs, the record held under 80% of the peak for one event, against 32 before. That remains where one area claims over four times what is confirmed. `peak_mw` may be of another window.
