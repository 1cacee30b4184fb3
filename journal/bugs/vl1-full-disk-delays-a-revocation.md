# VL1: on a full disk, a bundle no longer revoked a token

**Found by** the model that tested the fixes of the ledger and of access.

**Cause.** Since BK1's fix, tokens took effect only once the bundle had been written into force.

**Fix.** If a sound bundle cannot be written, each of its revocations is kept as an empty file, which needs no block.

**What failed.** Heeding the copied bundle's list directly failed the seeded test of bundles, since a half-copied one then took effect, and an older one undid it.

**Test.** `test_vl1_…` in `tests/cluster/test_troubled_disks.py`.

**Cost.** None was measured.
