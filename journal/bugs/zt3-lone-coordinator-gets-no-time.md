# ZT3: a coordinator that restarts with half of the areas is blind for good

**Found by** the model that tested the operator's tools before 0.8.0. Release 0.7.0 has it too.

**How it showed.** Two centres had half of the areas each, and no standbys. One was lost, and the other's coordinator restarted. After `ledger promote`, no record was made, and a swing of 80 mHz raised no alarm, not even an unrecorded one.

**Cause.** The areas' two medians voted on the time only while over half of all areas were linked. The coordinator's own clock was then the only vote, and a time needs two.

**Tried, and undone (1f88aa81).** More than 2f areas were enough for those medians while a coordinator had no confirmed time. Records then went on.
But the areas on a coordinator's own machine let its clock vote twice. A tester started one machine of three first, with its clock 25 s or an hour ahead, and windows of the future were recorded in 4 of 4 runs (ZV1). Those can never be taken back.

**Fixed: the alarms.** After 10 s alone, a coordinator goes by its own clock if the samples of more than f areas are timely by it. A first form asked for 1 s, and a tester's streams of 1.2 s late then raised nothing. That adds no vote towards confirming it. In the first case, on real nodes, the swing is now an unrecorded emergency.

**Open: the records.** They wait until another coordinator, or most areas, are back. A standby for each area in the other centre avoids that.

**Tests.** `test_zt3_*` and `test_zv1_*` in `tests/protocol/test_clocks.py`.

**Cost.** None was measured.
