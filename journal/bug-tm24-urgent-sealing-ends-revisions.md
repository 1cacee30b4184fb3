# TM24: a window that was sealed urgently cannot take a late swing

**Open. Found by** the model that tested the second set of fixes to coordination, as a lead. It was reproduced on real etcd and stores, by calling the keeper's steps.

**How it shows.** While etcd holds over a quarter of its quota, the keeper seals records that are only 60 s old. A cut-off area's swing in such a window then reaches no record (P6).
The leader's append is refused once. It then reads what can still be revised, and no other record is held up.

**Cause.** An append proves that a version is the next by the slot of the one before, and sealing drops that slot from etcd.

**When.** Sealing goes from the oldest record, and stops at a sixteenth of the quota. So 11 minutes of records must take more than that: 128 MiB by default, or 400 kB for each window with all its versions.
It takes a small quota, or many liars and an outage of the stores. With 100 liars' swings, one version took 70 kB.

**Not fixed.** No fix was tried. Not sealing would fill a small quota, and stop all records. A fix must keep the slots of the last 11 minutes when their bodies are sealed, and let the leader read those
bodies from the stores without waiting for them. Putting off `catalogue` would keep the slots, but the keeper would then fetch every unlisted segment again each second, and a leader's read would wait for the stores.

**Tests.** `test_sealing_leaves_the_windows_that_can_get_late_swings` in `tests/ledger/test_sealing.py`, whose urgent case is expected to fail, and the last test of `tests/protocol/test_turns.py`.
