# AL8: liars could join two honest areas' figures into a confirmed alert

**Found by** the model that tested the fixes to the alarms, as it checked the proof of P7.

**How it showed.** One honest area reported 2 mHz at 4 times its ambient level, and another 0.5 mHz at 20 times. Neither calls for
an alarm, but with liars who claimed both figures a confirmed alert rose. Release 0.5.0 has it too.

**Cause.** A small swing alarms only if it also stands out. Each of the two figures was confirmed by itself, so they could rest on
different honest areas.

**Fix.** Where a notice's level depends on its ratio to the ambient level, it is the level that more than f witnesses reach, each
by its own figures.

**Test.** `test_liars_cannot_join_one_areas_size_to_anothers_ambient_level` in `tests/alarms/test_invented.py`.

**Cost.** A small swing is confirmed only once more than f areas each have both figures.
