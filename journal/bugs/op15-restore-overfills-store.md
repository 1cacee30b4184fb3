# OP15: a nightly backup did not fit the stores that it came from

**Found by** the model that tested the operator's tools.

**How it showed.** After five nights to one folder, `restore` filled each disk with expired samples, and never reached the last day.

**Cause.** It copied every slot, oldest first, with no look at the room.

**Fix.** It leaves out what had expired and is not held, copies the newest first, and checks for room before it writes samples. Expiry is judged by the earlier of the machine's clock and the backup's newest slot, so that neither a wrong clock nor a liar can make it skip samples.

**Test.** `test_a_restore_leaves_out_what_had_expired_unless_it_is_held` and `test_a_restore_that_has_no_room_says_so_and_can_be_repeated` in `tests/cluster/test_backup_faults.py`.

**Cost.** If a disk has less room than twice the backup's logs, they are read one more time to measure the need.
