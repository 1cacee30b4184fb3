# LG1: after one outage, liars kept every window late

**Found by** the review of the ledger's and the coordinators' code, a model.

**How it showed.** At 400 areas, 40 liars sent eight made-up swings each for every window. After the ledger had lacked its quorum for 35 s, the newest record stayed 32 s old for
good, and the leader changed about once a second.

**Cause.** The leader listed the notices of up to 16 missed windows in one step. The liars made that take over a second, so a standby deposed it before its append, and began the same work.

**Fix.** `Heard` counts the notices that a step has listed, and no further window is begun after 100. That bounds the refusals and the looks for late swings alike. `protocol/missed.py`
works the refusals out while the ledger is away, and keeps them until a new report comes. As each append now carries fewer revisions, a gap is filled only as far as leaves every window
that is owed one revisable. That replaces the fixed number of single appends.

**Test.** The last two tests of `tests/protocol/test_liars_and_leaders.py`. They count notices, not time.

**Measured.** On real coordinators and etcd with 400 scripted areas and those liars, in one run on a busy machine: the gap of 35 s was filled 0.5 s after the quorum returned,
with no failover, and no later window was missed.

**Cost.** A new leader records one missed window, and reads the last minute's records, before it fills the rest. One window's notices are still listed in one step.
