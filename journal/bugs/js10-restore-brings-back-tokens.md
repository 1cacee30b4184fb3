# JS10: a restore brings back revoked tokens

**Found by** the model that tried the flaws which the journal and the manual admit.

**How it showed.** After a restore, a revoked operator's token shelved an area again. `restore` said nothing of it, though the manual does.

**Cause.** `SETUP` in `cluster/backup.py` has `tokens.json`, and nothing later is known.

**Fix.** It is open. Let restored tokens work only once the operator has confirmed them.

**Test.** `test_js10_*` in `tests/known/test_access_keys.py`.
