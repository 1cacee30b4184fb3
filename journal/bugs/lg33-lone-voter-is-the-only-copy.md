# LG33: a voter that starts alone holds the only copy of its new records

**Found by** the model that fixed LG46, from a lead of the model that tested the second set of fixes to the ledger. It was shown on real etcd under keepers in a test, and not on a whole cluster.

**How it showed.** A member that the gate had started alone acknowledged appends before any other had rejoined. If its disk is lost just then, another's log can start with no mark of a loss, and those versions get other content.

**Cause.** The fix of AD48 makes a quorum of one, and the other members' disks show nothing of that.

**Fix.** The keeper raises etcd's alarm for a full ledger before it lets any client in. Upkeep clears that alarm only once two members vote. After `recover` and `restore` [no other log can start by itself](../start-gate.md#generations), so those do not wait.

The start also commits an append that only the lone voter's log has, and which was never acknowledged. So the keeper first puts a key beside the head. Every read of the head or of a record fetches that key, and only a keeper accepts such an answer.
The second voter deletes the key once it is promoted, and so does the first one's keeper.

**Not taken.** etcd's other alarm stops reads too, but then no member could rejoin. A note of the start on the other keepers' disks would only mark the loss of a record that had been served.

**Test.** `test_a_voter_that_started_alone_*` and `test_a_lone_voter_shows_no_record_*` in `tests/ledger/test_voters.py`.

**Cost.** After such a start, appends and reads of records wait for one more start of etcd and for the first rejoin. If no other member can rejoin, they fail, and so does `backup`. A node of 0.5.0 ignores the key.
