# AD6: slow ledger disks miss windows

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** With syncs of 0.4 to 0.5 s, one run of three on an overloaded machine missed 4 of 48 windows. With syncs of 1 s, many windows are recorded as `missed_deadline`. No wrong figure is given.

**Cause.** A record must be synced on a majority of the disks before its deadline.

**Open.** No fix has been tried. The test uses syncs of 1 s in place of the overload, so that it shows the misses every time.

**Test.** `test_ad6_*` in `tests/known/test_admitted_up.py`, which is expected to fail.
