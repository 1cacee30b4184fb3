# SI5: an area that was killed while cut off lost its last three reports

**It is fixed.** It broke P6's wording for those windows.

**Found by** seed 8810 of [the simulation](../simulation.md). A standby reported a swing of 0.6 mHz while it had no link, and was killed 2 s later. That window's record never listed the swing.

**Cause.** An area wrote a report to its disk only once it had waited 6 s for a receipt, so that nothing was synced while all was well. A routine receipt takes up to 3.2 s.

**Fix.** Just after it has sent a report with a swing, an area hands all that it owes to a side thread, which writes it in place to `owed.unsynced`, with a checksum. That file is never synced, and outlasts the process.
That costs about 0.2 ms of processor time for each write, with three writes in two windows of a swing, and nothing in a quiet one. It was 0.3 ms with a file object and a `mkdir` each time.
The synced file `owed` still gets what is overdue. While the area has no link to a coordinator, it gets the young reports too. A start reads both. An older release ignores the new file.

| Option | Why not |
|---|---|
| Sync each report before it is sent | It puts a sync on the path from the close to the record. |
| Sync each report after it is sent | During a swing, 1,000 areas on one machine would sync 500 times a second on the ledger's disk. It was not measured. |
| Write at once only while no coordinator is linked | A link that is cut silently lives for 3 s more. |
| One file, replaced without a sync | A power cut could then empty it, and take the old swings too. |

**What remains.** A power cut still loses the reports that no coordinator has had and that are not synced yet. Those are the last one, or the last three while a link is up or has only just been cut.
An area that is stopped during a swing and stays down for over 11 minutes tells its last one or two windows again, as an earlier swing, since it never got their receipts.

**Tests.** `test_the_last_report_of_an_area_that_is_killed_while_cut_off_reaches_its_window` in `tests/simulation/test_seeds.py`, and the last two in `test_skipped_windows.py`.
