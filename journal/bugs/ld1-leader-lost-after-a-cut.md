# LD1: losing etcd's leader soon after a cut holds records up for 12 s

**Found by** the model that ran the drills for the release. The manual had it as a limit, with no id or test.

**How it showed.** In `drill full --seed 21`, both leaders were killed just after a long partition and a mute member had healed. Records waited 11.7 s, and three windows were refused. Nothing acknowledged was lost.

**Likely cause,** from the times alone. After a cut, etcd's connections between two followers wait for TCP's next retransmission ([PC11](pc11-ledger-down-after-a-cut.md)). Nobody notices while both hear the leader.
Once it is lost, they cannot elect another. A keeper restarts its etcd after 3 election timeouts only if it sees the cut heal while it lacks a quorum. Otherwise it waits 12, which is 9.6 s.

**No fix has been tried.** A shorter wait would break off elections on slow disks or long links, which can take nine timeouts.
A keeper could ask the kernel whether etcd's connections are backing off, as `ledger/packet_loss.py` asks about resent packets, and take the short wait if they are.

**Test.** `tests/known/test_leader_after_a_cut.py`, which is expected to fail. It shows only the keeper's wait, with mocks.
