# UW29: a second island is in no event or emergency

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** The records confirmed a second island, at +500 mHz, in 29 windows. It got only an "Unconfirmed" alert, and neither the emergency nor any event had its areas.

**Cause.** All splits have one place, by `same_place` in `events/sightings.py`. The event and the alarm then take the areas of one notice.

**Fix.** A split stays one event and one emergency. The event keeps up to five areas of each island, and the emergency names each island with its offset. It must be acknowledged again when more than f further areas have parted.

**Test.** `test_uw29_*` in `tests/events/test_one_event_each.py`.
