# CO17: the start gate chose a full disk for ever

**Found by** the second model that tested the core.

**How it showed.** After a stop of all three members, one disk was full, and another member was a little behind. The two sound members never started without the full one.

**Cause.** A keeper did not count failed starts while its disk was full, so it always reported its log, and every plan counted on it.

**Fix.** Those starts count too. After three, the disk is the one bad disk at the gate. It is kept, and rejoins once there is room.

**Test.** `test_two_sound_members_start_without_one_whose_disk_is_full` in `tests/ledger/test_recovery.py`.

**Cost.** None.
