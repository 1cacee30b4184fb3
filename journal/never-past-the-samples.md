# Never record past the samples

**The problem.** A server that started with its clock 8 s ahead took prompt streams for late ones, and recorded refusals for windows that had not ended (JS6).
No reading can tell that run from one with a right clock and late streams. Release 0.8.0 chose prompt refusals in both, and had three further ways to confirm a time without samples: the ledger's last window, the areas' kept times, and `time.json`.

**The decision.** A window is recorded only once the samples of more than f areas have reached it. Each coordinator keeps the highest such time, runs it on by its monotonic clock, and sends it in its beats.
A time is confirmed if the clocks agree and that time is within 30 s of it. The three other ways are deleted.

| Option | Result |
|---|---|
| Confirm a time only by timely samples | Tried for 0.8.0. With streams that were 3 to 25 s late, no record ever came. |
| Hold back only the append | A leader would wait in `RECORDING` all the time, with no turn for refits or the ambient series, and its followers would take it for stalled. Not built. |
| Hold back the window's beginning, for leader and followers alike | Chosen. With streams 1.5 to 25 s late, the epoch stays, each record comes within 0.5 s of its samples, and ambient records go on. |
| Drop the samples from the confirmation altogether | A time that is an hour ahead would be confirmed, told to the gateways, and written into `decided_at`. Not built. |

**What it costs.** After all coordinators have started with a dead concentrator, refusals reach the ledger only when samples come. With streams that were always over 3 s late, first versions say `missed_deadline` where they said `too_few_areas`, and `no_records` rises.
In the usual case it costs nothing, since the reports that a solve waits for carry the stamps that it needs.

**Two tests needed study.** One started with no samples, so that their lead was never seen, and then stepped the clocks. Such a start no longer has a confirmed time, so the test now lets the samples return with a lead that they never had.
The other has a liar that backs a wrong clock, and passes unchanged, because the samples still take part in the confirmation.

**Tests.** `test_no_clocks_make_a_record_precede_its_window_while_the_sensors_are_right` draws clocks, restarts, late streams and a liar from a seed.
