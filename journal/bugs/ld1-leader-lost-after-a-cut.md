# LD1: losing etcd's leader soon after a cut holds records up for 12 s

**Found by** the model that ran the drills for the release. The manual had it as a limit, with no id or test.

**How it showed.** In `drill full --seed 21`, both leaders were killed just after a long partition and a mute member had healed. Records waited 11.7 s, and three windows were refused. Nothing acknowledged was lost.

**Cause.** After a cut, etcd's connections between two followers wait for TCP's next retransmission ([PC11](pc11-ledger-down-after-a-cut.md)). Nobody notices while both hear the leader.
Once it is lost, they cannot elect another. A keeper restarted its etcd after 3 election timeouts only if it saw the cut heal while it lacked a quorum. Otherwise it waited 12, which is 9.6 s.

**Fix.** After 3 timeouts without a quorum, the keeper asks the kernel. If a connection to a member whose keeper answers has sent one packet again five times, it restarts etcd at once.
A connection to a dead machine does not count. A shorter wait for all would break off elections on slow disks or long links, which can take nine timeouts.

**Measured.** Three real members ran in network namespaces, on the rig of `bench ledger_storm`. The two followers were cut apart for 30 s, and the leader was killed 3 s after that had healed.
Records came again after 11.8, 11.6 and 11.3 s without the fix, and after 4.1, 3.6 and 3.9 s with it. None was lost. `drill full --seed 21` was not run again.

**Behind NAT,** a member dials from another address than its own, and at first still got the long wait. Now a stranded connection counts unless its address is that of a member that does not run.
On the same rig, with each member's source address translated, records came after 11.9, 11.6 and 11.6 s before that, and after 4.3, 3.7 and 4.3 s with it. With no cut, they took 1.1 to 1.6 s before, and 0.9 to 1.7 s after. None was lost.
A dead machine behind NAT now counts too, so it can break off a slow election, once. That was not measured.

**What is left.** A wait of 4 s can still cost a window or two, as after any cut. A cut that the kernel does not show, as in a sandbox or beyond a proxy, gets the long wait.

**Test.** `test_ld1_*` in `tests/ledger/test_healing.py`. It shows the keeper's rule, with mocks. `tests/known/test_leader_after_a_cut.py` shows the long wait where no connection is recognised.

**Cost.** Four searches of the kernel's sockets a second, from 2.4 s after a quorum was lost until it returns or etcd is restarted.
