# CL37: a scale that was changed and changed back under a raised bit was stored wrongly

**Found by** the tester of the streams and the sample archive, a model. It was a hole in the fix of [CL6](cl6-second-change-is-missed.md).

**How it showed.** A `udp-listen` PMU's scale was doubled, and put right 30 s later, between two configuration frames. Those 30 s were stored with 200 kV as 100 kV, and were acknowledged.

**Cause.** The two configurations were compared without their change counts, so they seemed the same.

**Fix.** A station whose count has risen by two or more has had a configuration that the area never saw. If its bit was up, its stream's unconfirmed or held frames are quarantined, and its power leaves the later windows.
Its frequency stays in them unless the two known configurations read it differently, since a scale does not affect it, and dropping it would silence the area. A count that starts over at 65,536 is followed. One that falls, as after a reset, is no sign.

**Test.** The tests named `cl37` in `tests/archive/test_second_changes.py`.

**Cost.** Two harmless edits between two configuration frames look the same, so they too quarantine the frames between those two.
