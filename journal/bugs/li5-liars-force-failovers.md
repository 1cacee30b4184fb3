# LI5: liars forced a failover every 4 s, and a window got 46 versions

**Found by** the tester of lying areas, a model.

**How it showed.** Liars talked to one standby at a time. The lead moved every 4 s, and each new leader wrote further versions for their decoys. An honest late swing
took 20 to 28 s to be recorded.

**Cause.** A leader gave way to a peer that heard over f/2 more areas, which liars can arrange. Each leader counted turns and refits from zero, and so did the same leader after
an append whose outcome was unknown.

**Fix.** A leader gives way only for a difference of more than f. That no longer loses swings ([LI3](li3-swing-heard-only-by-standbys.md)). A window's version may
never exceed 3 plus the turns that have begun, whoever wrote the earlier ones, so the last turn always has a version left. The counts of refits outlive a failed append.
The ledger refuses an eighth version. A leader decodes only the highest version of each window.

**Test.** `tests/protocol/test_liars_and_leaders.py`.

**Cost.** A leader that has lost up to f areas keeps the lead, where it was f/2. Their votes are then missing from its estimates.
