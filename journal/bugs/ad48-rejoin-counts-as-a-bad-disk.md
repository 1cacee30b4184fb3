# AD48: a member that is rejoining counts as the one bad disk

**Found by** the model that read the docs.

**How it showed.** One member is copying the ledger when another loses its disk. The ledger then waits for `ledger recover`, although two disks still hold its records.

**Cause.** A rejoining member has given up its vote, and its unfinished rejoin does not count at the start gate.

**Fix.** While one of three members has no vote, every entry is on both other disks. A member that begins to rejoin now notes how far the log had come. If just one other disk is bad, and the best remaining log
reaches that point, that disk starts alone, and the others rejoin. [The proof](../start-gate.md#a-disk-that-fails-during-a-rejoin) also covers five members.

The first version wrote the note only after the member's removal. A keeper that died in between left a disk that etcd refused and that had no note, so the note is now written before the removal too.

**Test.** `test_the_ledger_heals_if_*` in `tests/ledger/test_recovery.py`, with an empty, a damaged and an old disk, and the last test of `test_gate.py`.

**Cost.** The lone voter takes no records until another member votes ([LG33](lg33-lone-voter-is-the-only-copy.md)). Three more small synced files in each rejoin. The ledger still waits for an operator if the learner was already checked and its log is ahead of the remaining voter's, since it may have voted.
