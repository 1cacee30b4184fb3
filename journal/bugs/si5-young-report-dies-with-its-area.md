# SI5: an area that is killed while cut off loses its last three reports

**It is open.** It breaks P6's wording for those windows. The restarted area finds the swing again in its first window, if that still holds it.

**Found by** seed 8810 of [the simulation](../simulation.md). A standby reported a swing of 0.6 mHz while it had no link, and was killed 2 s later. That window's record never listed the swing, and the standby reported it again two windows later.

**Cause.** An area writes a report to its disk only once it has waited 6 s for a receipt, so that nothing is written while all is well.

**Not tried.** Writing each report with a swing before it is sent would close the gap, and would put a write on the path from the close to the record. Writing at once while no coordinator is linked would miss a link that has been cut silently.

**Test.** `tests/known/test_young_reports.py`.
