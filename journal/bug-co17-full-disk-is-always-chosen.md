# CO17: the start gate chose a full disk for ever

**Found by** the second model that tested the core.

**How it showed.** After a stop of all three members, one disk was full, and another member was a little behind. The two sound members never started without the full one.

**Cause.** A keeper did not count failed starts while its disk was full, so it always reported its log, and every plan counted on it.

**Fix.** Those starts count too. After three, the others start without that disk, if one of their logs is as advanced as its own. It is kept, and rejoins once there is room.
The first version took it for the one bad disk, which lost records ([LG45](bug-lg45-full-disk-and-old-disk.md)).

**Open if the full disk's log is ahead of all the others,** as after a leader's last, uncommitted write. The logs' ends are then the same as when it shares an acknowledged entry with a disk that is now old, so the ledger waits for room.
Sending its last entries to another member without etcd would end that, and is untried.

**Test.** `test_two_sound_members_start_without_one_whose_disk_is_full` in `tests/ledger/test_recovery.py`. `test_co17_*` in `tests/known/test_ledger.py` shows the rest, and is expected to fail.

**Cost.** None.
