# JS5: a shared clock that jumps ahead stops the monitor until that time

**It stays open, with a way back.** [`ledger start-again`](../../docs/recovery.md#the-ledger-has-run-ahead) checks that the ledger is ahead, verifies a backup, and on one server sets the nodes' files aside.
`tests/protocol/test_ledger_ahead.py` runs it on real nodes. That test moves only the ledger ahead, and not the samples.

On several machines the command stops after the backup. Two ways to finish it from one place were weighed, and not built.
An order in the ledger that makes every machine set its disk aside would let one stolen key empty a cluster, and a machine that was down would come back with the old ledger.
Cutting the false records out of the running ledger would keep the true ones in service, but the stores would still hold samples under the false stamps, and every node would need a restart all the same.

**Found by** the model that tried the flaws which the journal and the manual admit.

**How it showed.** After 30 s of a shared clock that was a day ahead, the monitor said that it would wait for that day. A restart did not help, and a swing of 80 mHz raised no alarm. A first start with no samples and a clock an hour ahead also left it waiting.

**Cause.** `_has_passed` and `_follow` in `protocol/clock.py` believe a time on which the clocks and the samples agree, and the ledger's windows only go forwards.

**Fixed: the alarms.** Coordinators passed a window's swings to the gateways only while the ledger was behind the time. They now do so while it is ahead too, so a swing raises an unrecorded alarm.
In the case that first showed it, on real nodes, the swing of 80 mHz was then an emergency. That case still fails, as it asks for records.

**No rule can keep the future out.** Take these two runs of one server.

1. It is switched off for a day. Its clock and the sensors' are right.
2. It is switched off for a minute, in which the source of both clocks jumps a day ahead.

The disks, the clocks and the stamps are the same in both, for as long as the source stays wrong. Run 1 needs records, and run 2 needs none.

**Open: going back.** Once the clocks are right again, each window up to the false time already has a version 1, which may never change. Later versions could stand in for them, but that was not built.
Clients take only a version 1 for current, windows are promised in order, and one record stands for all but 11 minutes of the day, so those windows have no slot to revise. It would be a new format for every reader.

**Test.** `test_js5_*` in `tests/protocol/test_clocks.py`, and for what is left in `tests/known/test_records_clocks.py`.

**Cost.** None while the ledger is not ahead.
