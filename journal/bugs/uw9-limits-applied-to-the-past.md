# UW9: a changed limit was applied to the past

**Found by** a model that made trials as a reliability engineer would.

**How it showed.** The limits were raised after a healthy ringdown, and the log got an emergency that was dated 39 s before the change.

**Cause.** New settings make a new alarm service. It logged its limits at once, and judged again from the last record that the log had noted, which can be 1,000 records back.

**Fix.** A gateway always judges by the limits in the log. It logs its own only once the records from before its start are judged, and the same entry notes how far that was. A service hands that place to its successor, so a change on a running gateway reads the past only once. The first gateway of a cluster now logs even the default limits, since an empty log could not say whether any had applied.

**Tests.** `test_uw9_*` in `tests/gateway/alarms/test_progress.py`.

**Cost.** One more entry in a new cluster's log. A gateway that is started with changed limits reads the last hour twice.
