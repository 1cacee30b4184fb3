# CL58: a rescale under a raised bit was stored wrongly if the frames' size then changed

**Found by** a model that tested the clients and connectors.

**How it showed.** Ten seconds were acknowledged with the old scale if the station also gained a phasor, or was renamed before another station came.

**Cause.** A station whose name or size was new was taken for one whose change the new size dates.

**Fix.** A new name dates nothing. A station with a new size has changed unseen if the phasors that it kept differ, unless its change count rose by exactly one.

**Test.** `test_cl43_*` in `tests/archive/test_second_changes.py`, where one case now expects a quarantine.

**Cost.** If a device without change counts rescales and resizes a station at once, under a bit that was already up, its frames since the last configuration are quarantined.
