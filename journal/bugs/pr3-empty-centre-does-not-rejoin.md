# PR3: a centre that returns on empty disks does not rejoin

**Found by** the model that tested standbys and two centres.

**How it showed.** With all four machines running, there was no record after 90 s. The keepers pointed to `ledger recover`, which marks a loss, and not to `ledger promote`.

**Cause.** The start gate in `ledger/gate.py` wants three of the four disks.

**Fix.** It is open. The following was built, and undone, because a centre whose volumes were only unmounted then stopped the ledger once they were back (XR1).
Every served record is on a disk in each centre. So the better log of the centre that is left has them all, unless one of its disks is old, or the empty centre had been promoted.
The first centre's keepers can rule both out, if each saw its log vote and has run ever since: the other centre is promoted only once they have stopped. That log then starts alone, and takes no record until a second member votes.
The empty members copy it as learners. Nobody is promoted, so records again wait for both centres. In the other cases the keepers now point to `ledger promote`, which marks no loss.

**No fix is possible if the first centre is the empty one.** Take these two runs.

1. The centres are cut apart. The first loses its machines, and returns on new ones.
2. The same, but during the cut the first is promoted, which needs no fence, and publishes for an hour.

Every keeper has the same memory and disk in both. Run 1 needs the gap filled. In run 2 that would give an hour of windows a second version 1. Only an operator knows which it was.
The same holds for a first centre whose keepers have both restarted, as it may have been fenced. If only one has, its disk may be an old copy that lacks a record which the other never got.

**Test.** `test_pr3_*` in `tests/known/test_records_members.py` is expected to fail. That in `tests/ledger/test_centres.py` shows the way out, by `ledger promote`.
