# TM24: a window that was sealed urgently cannot take a late swing

**Fixed** by [carrying late reports unchanged](../late-reports-unchanged.md). A sealed window cannot change, so every view and lookup of it now points to the later record that lists the swing. The tests are in `tests/gateway/alarms/test_late_as_on_time.py`, and the rest of this file describes the earlier design.

**Found by** the model that tested the second set of fixes to coordination, as a lead. It was reproduced on real etcd and stores, by calling the keeper's steps.

**How it showed.** While etcd holds over a quarter of its quota, the keeper seals records that are only 60 s old. A cut-off area's swing in such a window then reached no record (P6).
The leader's append is refused once. It then reads what can still be revised, and no other record is held up.

**Cause.** An append proves that a version is the next by the slot of the one before, and sealing drops that slot from etcd.

**When.** Sealing goes from the oldest record, and stops at a sixteenth of the quota. So 11 minutes of records must take more than that: 128 MiB by default, or 400 kB for each window with all its versions.
It takes a small quota, or many liars and an outage of the stores. With 100 liars' swings, one version took 70 kB.

**Fix.** That of [PC7](pc7-swing-lost-in-a-long-cut.md#beyond-11-minutes). The area gets no receipt for such a swing, so 11 minutes after its window a later record lists it in `earlier_swings`. That entry raises [an alarm](pc7-swing-lost-in-a-long-cut.md#the-alarm). Sealing is unchanged.

**Rejected.** Not sealing would fill a small quota, and stop all records. Keeping the slots of the last 11 minutes would make the leader read their bodies from the stores, which are likely to be in trouble just then.

**Cost.** The swing is told up to 10 minutes later than a revision would have told it, and not in its own window.

**Tests.** `test_a_swing_of_a_window_that_was_sealed_early_is_listed` in `tests/protocol/test_owed.py`, and the last test of `tests/protocol/test_turns.py`. The urgent case of
`test_sealing_leaves_the_windows_that_can_get_late_swings` in `tests/ledger/test_sealing.py` asked that 11 minutes stay in etcd. It now checks the minute that does.

**It stays open in part,** as PC7 does: the sealed window's own record lacks the swing. A full ledger takes no record at all, so under a small enough quota the window must leave etcd before its 11 minutes are over, and a sealed file never changes. The case that asks for 11 minutes is back beside the other, and is expected to fail.

Since 0.7.0, the swing is [listed within seconds, and has its event](../one-late-route.md).

## Any backlog caused it

The paragraph "When" was wrong. etcd goes on counting sealed records in its size until it has compacted and been written to again. So after a backlog of a quarter of the quota, the keeper sealed on down to the last minute, however small the records were.

**Fix.** The keeper now adds up the bodies of the revisable records themselves, and seals them early only if they take over an eighth of the quota. By default that is 256 MiB, or 800 kB for each window. Seven versions with 100 liars' swings take 490 kB.

**Cost.** While etcd holds over a quarter of its quota and only revisable records are left, the keeper reads them once in each round.

**Test.** `test_tm24_` in `tests/ledger/test_sealing.py`, on real etcd and stores. The case that is expected to fail now stands for a quota that is too small for 11 minutes of records.

## Why the rest stays

[A trial with longer revisions](pc7-swing-lost-in-a-long-cut.md#a-trial-of-revising-for-an-hour) shows that seven versions cannot hold every late swing, whatever is sealed. Refusing a small quota was weighed and not built.
By the 490 kB above, it would refuse every quota under about 1,230 MiB, and so stop clusters that run on 0.7.0.
