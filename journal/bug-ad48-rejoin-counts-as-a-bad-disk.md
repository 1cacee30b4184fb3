# AD48: a member that is rejoining counts as the one bad disk

**Found by** the model that read the docs.

**How it shows.** One member is copying the ledger when another loses its disk. The ledger then waits for `ledger recover`, although two disks still hold its records.

**Cause.** A rejoining member has given up its vote, and its unfinished rejoin does not count at the start gate.

**Open.** Since the fixes of [LG7](bug-lg7-restart-spreads-damage.md) and [LG8](bug-lg8-five-members-lose-quorum.md), a member keeps its old copy until the new one is proved, and members rejoin one at a time. The ledger still does not start from that copy by itself.

**Test.** `test_ad48_*` in `tests/known/test_ledger.py`, which is expected to fail.
