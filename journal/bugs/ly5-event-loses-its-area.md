# LY5: a liar takes an honest area out of its event

**Found by** the model that tested lying areas.

**How it showed.** A liar that reports a larger swing can take an honest area out of its own unconfirmed event, so its samples are not held.

**Cause.** An event's `areas` are those of its one largest sighting.

**Fix.** An unconfirmed event lists every area that has reported it, after those of its largest sighting. Its hold so covers them all.

**Test.** `tests/events/test_event_areas.py`.
