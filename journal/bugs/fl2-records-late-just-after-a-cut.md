# FL2: a few records can be late just after a cut between two centres has healed

**How it shows.** On a link with 30% to spare, up to 5 of the first minute's 30 records came after their 4 s, the worst by 8 s. Most heals have none. [long-links.md](../long-links.md#one-pace-for-all-samples) has the runs.

**Cause.** For about 20 s, etcd's leader repeats its entries to the members that are behind, and clients ask several members at once. None of that keeps a pace, so the link drops a tenth of its packets or more. One lost heartbeat is enough for the coordinator that has just returned to take the lead. Its own centre's ledger members cannot answer yet, so its appends are slow, and the lead then goes back.

We saw that order of events in the one late run whose logs we read. Its two cores were probably saturated too. In the protocol's simulation, the needless takeover alone made a record 2 s old, and none late. So the cause is only partly traced.

**Fix.** For a minute, a follower that was cut off gives the leader a second for each window, and then goes by the ledger. [Two more causes](../who-waits-for-whom.md#the-lead-after-a-cut) of the lead going back and forth (NJ2) were ended with it.
In twelve simulated cuts, no heal changed the lead and no promise was broken. The run on a narrow real link was not repeated, and etcd's repeats still keep no pace.

**Tests.** `tests/protocol/test_after_a_cut.py`, and the last episode of each plan of `bench simulation`.
