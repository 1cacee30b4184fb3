# LG47: a member with a full disk removes a sound one, and the ledger stays down

**Found by** the model that tested the second set of fixes to the ledger.

**How it showed.** One member was stopped, another's volume filled, and the first was started again. No record came until room was made.

**Cause.** etcd lived for 3 s on the full disk, in which the returning member's removal was committed, but not answered. That member then started under a plan, took entries, and learnt of its removal.
Its log was now past the note of where it had left, which made the note void, so the last voter never started alone.

**Fix.** If etcd refuses a disk that has such a note, the end of its log is where it left. A sound disk that cannot start counts with its log too, and no longer leads to the advice to move the working copy away.

**Test.** `test_a_removed_member_whose_log_has_grown_rejoins_beside_a_full_disk` in `tests/ledger/test_recovery.py`.

**Cost.** None.
