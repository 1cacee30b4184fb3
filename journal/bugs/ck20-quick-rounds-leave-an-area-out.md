# CK20: quick rounds left out a healthy area

**Found by** `test_only_the_coordinators_restart_when_areas_come_and_go`, on a loaded machine. Its ledger had a healthy area under `silent`, in an estimate that was decided 56 ms after the window's end. The leader had led for 2 s, and had heard that area in the window before.

**Cause.** The restarts were our wrong guess. The test also raises f from 0 to 1, and the leader then starts 5 ms after all but one area have reported. A later report counted only if it came before the second round opened, which takes a small grid a few ms.
In the simulation, a lag of 20 ms was enough. A busy machine keeps an area waiting longer than that. Only windows with no rounds waited 80 ms.
The failed run logged no arrivals. Runs that did showed six such windows, and in five the whole report had come before the record was decided. The rule is old. Cheaper rounds have probably made it show more often, but that was not measured.

**Fix.** Reports that come during the last round count too. That round also stays open for areas that were in time for the last window: until 80 ms after the solve began, or until 0.1 s past the lag that more than f areas have lately had, but for 0.3 s at most. The wait ends when they have reported.

Each row is eight runs of that test, four at once on three cores. The windows are those with f = 1, of which the test checks only the early ones.

| | Windows | With a healthy area silent | Its lag behind the others | Runs that failed |
|---|---|---|---|---|
| Before | 203 | 6 | 36 to 116 ms | 0 |
| A wait of 80 ms | 125 | 3 | 101 to 126 ms | 2 |
| A wait that follows the lag | 160 | 0 | | 0 |

The last row happened to have no lag over 95 ms, so only the simulation shows that it beats the second.

## Open ends

- An area that is later still is silent in the first version, by design. So a starved machine can still fail that test.
- An area that stays slow costs one wait. But a liar that reports just inside the wait can add it to every estimate, as it already could to every quiet record.
- A report that comes in the last round costs another count of the votes. The delay at 400 and 1,000 areas was not measured again, with or without stragglers.

**Test.** `test_ck20_*` in `tests/protocol/test_starts_and_waits.py`.
