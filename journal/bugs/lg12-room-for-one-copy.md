# LG12: a member never rejoined on a disk with room for one copy

**Found by** the model that reviewed the ledger.

**How it showed.** With 161 MiB free and a ledger of 100 MB, a restarted keeper stayed `joining` for ever.

**Cause.** The room that a rejoin needs left out the database, so the old copy was kept and the new one did not fit.

**Fix.** It counts the database. Without room for both, the keeper checks another member's copy and then deletes its own. Without room for one, it keeps its copy and says that the disk is full.

**Test.** `test_with_room_for_one_copy_the_old_one_goes_first` in `tests/ledger/test_rejoin.py`.

**Cost.** On such a disk, the ledger crosses the network twice.
