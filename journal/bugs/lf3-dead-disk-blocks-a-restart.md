# LF3: a member with a dead disk keeps its neighbour from rejoining

**Found by** the model that tested the ledger and failover in 0.7.0.

**How it showed.** With two centres and no witness, one disk failed. The orderly restart of the other member in that centre then stopped all records.

**Cause.** The member with the dead disk had given up its vote, and was let go first for as long as its keeper answered.

**Fix.** A member that is kept from rejoining goes on with its own disk after 3 s, if its witness confirms that disk, as in [LF2](lf2-broken-link-blocks-a-restart.md). Without that proof, it lets the other go first for only 30 s. A test of the disk before the vote is given up was not added, since a disk can also die just afterwards.

**Test.** `test_lf3_*` in `tests/ledger/test_centres.py`.

**Cost.** After those 30 s, only two members vote during the rejoin, as they do when the other machine is dead.
