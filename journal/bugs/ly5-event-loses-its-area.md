# LY5: a liar takes an honest area out of its event

**Found by** the model that tested lying areas.

**How it showed.** A liar that reports a larger swing can take an honest area out of its own unconfirmed event, so its samples are not held.

**Cause.** An event's `areas` are those of its one largest sighting.

**Fix.** It is open. An unconfirmed event should list every area that has reported it.

**Test.** `test_ly5_*` in `tests/known/test_samples.py` is expected to fail.
