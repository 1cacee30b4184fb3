# AD6: slow ledger disks miss windows

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it showed.** With syncs of 0.4 to 0.5 s, one run of three on an overloaded machine missed 4 of 48 windows. With syncs of 1 s, many windows are recorded as `missed_deadline`. No wrong figure is given.

**Cause.** A record must be synced on a majority of the disks before its deadline, and it queues behind the syncs of other writes.

**Measured,** with syncs of 1 s. With nothing else writing, an append settled at 1.0 s. Under a cluster of ten areas, whose gateways write their heartbeats and confirm the head, appends took 1.1 to 3.0 s, and the read before one up to
4 s or more. All 18 windows were missed.

**Tried.** Leaving out the fresh read before each append. Seven appends took 2.6 s on average, which is longer than a window, and 17 of 18 windows were still missed. That read also keeps an estimate from waiting in a ledger with no quorum.

Taking the gateways' writes away, by pausing both gateways, which is the most that spacing those writes out could gain. With four areas and syncs of 1 s on an overloaded machine, 12 of 15 windows were missed, against 12 of 16 with the gateways running (one run each).

**Both steps together, and the promised case.** Three clusters of ten areas ran `bench slow_disks` side by side on three cores, for 44 to 60 s. Nine busy processes on those cores made the overload. "Both steps" has no read before an append, and its gateways write no heartbeat and confirm the head with a plain read.

| Windows missed | Runs | 0.5.0 | Before the fix | Both steps | The fix |
|---|---|---|---|---|---|
| Syncs of 0.5 s | 2 | 2 of 58 | 2 of 60 | 0 of 62 | |
| Syncs of 0.5 s, overloaded | 5 | 25 of 135 | 89 of 138 | 4 of 139 | |
| The same | 4 | 23 of 115 | 47 of 114 | | 3 of 117 |
| Syncs of 1 s | 1 | 26 of 28 | 27 of 28 | 26 of 28 | |

Runs differ widely: before the fix, an overloaded one missed from 3 to 24 windows. One more run is left out, in which a faulty probe kept the nodes of 0.5.0 restarting. Under that further load, both steps missed 19 of 23.
In one overloaded run of each step alone, leaving out the read missed 0 of 29, and leaving out the gateways' writes 28 of 29.

So in the promised case the read is what costs the windows. A trace showed how: an append ended, the next solve took over 0.5 s on the starved machine, and a read of 1 to 1.6 s then came before the next append.
Under overload this release had also become worse than 0.5.0. Both made about as many writes, and the reason was not found.

**Fix, in part.** After three appends in a row that each took over 0.25 s, the ledger's last answer counts for 2 s in place of 0.5 s (`protocol/ledger_view.py`). The last window's append then does for the read. One quick append ends that, and after any failure the leader reads first, as before.
No record depends on the read: an append is fenced by the epoch and the head's hash, and gateways mark an estimate that comes late. The gateways' writes stay, as they keep their answers from being stale.

**Cost.** If a slow ledger loses its quorum between two windows, it may be sent one estimate, which can then be recorded late in place of a refusal. That could always happen to an append that was under way. Nothing changes for a quick ledger.

**Also tried.** Repeating a request at another member only after 2.5 s, in case the repeats cost further syncs. With ten areas and syncs of 1 s on shared cores, 16 of 17 windows were missed, against 16 of 16 without that (one run each). A first run is left out, in which the keepers' requests were slowed too, and records came faster than one sync after four elections.

**Open.** An overloaded machine still misses a few windows with syncs of 0.5 s. With syncs of 1 s, even both steps miss nearly all. `docs/ledger.md` asks for syncs of about 0.5 s at most.

**Test.** `tests/protocol/test_slow_ledger.py`. `test_ad6_*` in `tests/known/test_admitted_up.py` is expected to fail. It uses syncs of 1 s in place of the overload, so that it shows the misses every time.

**Checked** by a model that did not write the first attempts. It found an attempt that failed, and no impossibility. The trial of both steps and of the promised case came from that check.
