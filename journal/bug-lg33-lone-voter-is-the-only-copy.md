# LG33: a voter that starts alone holds the only copy of its new records

**Found by** the model that fixed LG46, from a lead of the model that tested the second set of fixes to the ledger. It was shown on real etcd under keepers in a test, and not on a whole cluster.

**How it showed.** A member that the gate had started alone acknowledged appends before any other had rejoined. If its disk is lost just then, another's log can start with no mark of a loss, and those versions get other content.

**Cause.** The fix of AD48 makes a quorum of one, and the other members' disks show nothing of that.

**Fix.** The keeper raises etcd's alarm for a full ledger before it lets any client in. Upkeep clears that alarm only once two members vote. After `recover` and `restore` no other log can start by itself, so those do not wait.

**Open for an append that was never acknowledged.** If only the lone voter's log has it, the start commits it, and readers can see it before another member has a copy.
etcd's other alarm stops reads too, but then no member could rejoin. Having the other keepers note the start on their disks first, so that a later start from one of them marks a loss, is untried.

**Test.** `test_a_voter_that_started_alone_acknowledges_nothing_until_another_votes` in `tests/ledger/test_voters.py`. `test_lg33_*` in `tests/known/test_ledger.py` shows the rest, and is expected to fail.

**Cost.** After such a start, records wait for one more start of etcd and for the first rejoin. If no other member can rejoin, none is taken.
