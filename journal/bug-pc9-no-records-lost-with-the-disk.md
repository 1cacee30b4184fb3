# PC9: no_records is lost with its gateway's disk

**Found by** the model that checked clients' requests against every promise.

**How it shows.** A `no_records` alarm that is not yet in the ledger is lost with its gateway's disk. The webhook gets `raised`, the log never has the alarm, and no `cleared` follows.

**Cause.** `SilenceAlarm` keeps the only copy on that disk.

**Open.** No fix has been tried.

**Test.** `test_pc9_*` in `tests/known/test_alarms.py`, which is expected to fail.
