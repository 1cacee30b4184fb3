# CN13: a hung area's figures look live

**Found by** the model that tried the console as an operator would.

**How it shows.** Twenty seconds after an area has hung, its page still gives its stream's latency and 100.0% of good frames, with no age.

**Cause.** `Roster.statuses` repeats an area's last word for as long as its link is up.

**Fix.** The leader notes when each area last spoke. After 6 s, by when its next report is past its deadline, the status has `hung_s` and none of the area's own figures. The console says how long the area has said nothing, its sensors answer 503, the cluster's history lists it as lost, and `status` names it. `connected` still means the link, so an upgrade's wait for the areas is unchanged.

**Test.** `test_cn13_*` in `tests/gateway/console/test_screens.py`, which pauses a real area.

**Cost.** `AreaStatus` has one more field, at its end. While a coordinator of 0.5.0 leads, the old figures are still repeated.
