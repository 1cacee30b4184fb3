# NL1: a member that is cut off from the leader gives up its vote

**Found by** a model that tested the ledger from outside, on b56f6088.

**How it showed.** The link between etcd's leader and one other member was cut for 100 s, and then the leader's machine died. The two that were left were a majority, and recorded nothing. Two centres and a witness did the same.

**Cause.** A member that is far behind rejoins under a new identity. The keeper took any member with a quorum as proof that it could do so, and had the third member remove it. But only the leader can bring a learner up to date, so it never got its vote back. A keeper that restarted during such a cut did the same.

**Fix.** A rejoin begins only when the leader itself answers a read (`members.can_sponsor`). That is the one place that every rejoin passes. A follower will do only if the leader is the old machine that the joiner replaces. The first fix lacked that, so such a joiner waited for ever, which a test showed whenever the old machine happened to lead. A member that restarts and cannot reach the leader goes on with its old identity if its witness confirms its disk, and otherwise waits with its vote kept.

The same mistake had a second form. A leader answers reads as long as a quorum answers its heartbeats, which a member that is far behind does. So with the third member gone, the one that was behind would have stopped itself, and the ledger with it. It now also needs a quorum of others that are level with the leader.

**Tests.** `test_a_member_that_cannot_reach_the_leader_keeps_its_vote` in `tests/ledger/test_keeper.py`, and `test_a_vote_is_given_up_only_*` in `tests/ledger/test_far_behind.py`. In the first case, with both layouts, records now came again 3 s after the loss (one run each).

**Cost.** One more question to the leader before a rejoin.

**Not covered.** The keeper asks the leader on etcd's client port. A firewall that blocks only the peer port still lets a member give up its vote.
