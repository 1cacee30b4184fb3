# LG15: no first record until half the areas run

**Found by** the model that reviewed the ledger's code.

**How it showed.** A new cluster records nothing until over half of its areas run.

**Cause.** With no last window, `Coordinator._stand_by` moved on to the next window at 1.9 s, before its last resort at 2 s.

**Fix.** In a new ledger, a standby keeps to the window that was due when its time was confirmed. Once it knows of a leader, it goes by the window that was due then, or it would depose each new leader before its first record.

**Tests.** The two tests of a new ledger in `tests/protocol/test_starts_and_waits.py`.

**Cost.** A new cluster whose areas start slowly begins its ledger with `too_few_areas` refusals.
