# AD6: slow ledger disks miss windows

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it showed.** With syncs of 0.4 to 0.5 s, one run of three on an overloaded machine missed 4 of 48 windows. With syncs of 1 s, many windows are recorded as `missed_deadline`. No wrong figure is given.

**Cause.** A record must be synced on a majority of the disks before its deadline, and it queues behind the syncs of other writes.

**Measured,** with syncs of 1 s. With nothing else writing, an append settled at 1.0 s. Under a cluster of ten areas, whose gateways write their heartbeats and confirm the head, appends took 1.1 to 3.0 s, and the read before one up to
4 s or more. All 18 windows were missed.

**Tried.** Leaving out the fresh read before each append. Seven appends took 2.6 s on average, which is longer than a window, and 17 of 18 windows were still missed. That read also keeps an estimate from waiting in a ledger with no quorum, so it stays.

Taking the gateways' writes away, by pausing both gateways, which is the most that spacing those writes out could gain. With four areas and syncs of 1 s on an overloaded machine, 12 of 15 windows were missed, against 12 of 16 with the gateways running (one run each).

**Open.** Neither step is enough alone. With both, the ledger might keep up, but the read keeps an estimate out of a ledger with no quorum, and the gateways' writes keep their answers from being stale. `docs/ledger.md` asks for syncs of about 0.5 s at most.

**Test.** `test_ad6_*` in `tests/known/test_admitted_up.py`, which is expected to fail. It uses syncs of 1 s in place of the overload, so that it shows the misses every time.

**Checked** by a model that did not write this. It shows an attempt that failed, and no impossibility. The two steps were not tried together, and the test's syncs take 1 s, where the promise is for 0.5 s under overload.
