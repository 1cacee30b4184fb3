# UW29: a second island is in no event or emergency

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** The records confirmed a second island, at +500 mHz, in 29 windows. It got only an "Unconfirmed" alert, and neither the emergency nor any event had its areas.

**Cause.** All splits have one place, by `same_place` in `events/sightings.py`. The event and the alarm then take the areas of one notice.

**Fix.** It is open. Follow each island by its areas, or name the areas of all.

**Test.** `test_uw29_*` in `tests/known/test_events_tracking.py`.
