# CO3: a leader that heard no area filled a long gap without its swings

**Found by** the model that tested the core.

**How it showed.** The ledger had no quorum for 85 s, and the leading coordinator lost its links to the areas meanwhile. A swing that both standbys had heard reached no record.

**Cause.** The leader refused the old windows at once, from its own reports alone, and windows over 60 s old could not be revised.

**Fix.** That of [LI3](li3-swing-heard-only-by-standbys.md): standbys pass on the swings of the areas that the leader does not hear. The case on real nodes passed afterwards, in one run.

**Test.** The case `no_ledger_and_a_deaf_leader` in `tests/protocol/test_outages.py`.
