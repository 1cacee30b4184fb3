# JS29: a recovery that is undone by moving its disk away leaves no mark of a loss

**Found by** the model that read the journal and manual of 0.7.0 for flaws.

**How it showed.** The keepers themselves advised it. A window that had been served then got a second version 1.

**Cause.** Only the disks showed that a later generation had existed.

**Fix.** The mark in `founded/` now holds the generation in which its member last voted. Earlier disks wait for `ledger recover`, which marks the loss, and the keepers advise only that.

**Test.** `test_js29_*` in `tests/ledger/test_generations.py`. The test that followed the old advice now follows the new one, and asks for the mark.

**Cost.** Going back to the earlier disks needs `--accept-loss`.
