# JS10: a restore brings back revoked tokens

**Found by** the model that tried the flaws which the journal and the manual admit.

**How it showed.** After a restore, a revoked operator's token shelved an area again. `restore` said nothing of it, though the manual does.

**Cause.** `SETUP` in `cluster/backup.py` has `tokens.json`, and nothing later is known.

**Fix.** A restore cannot know what was revoked since, so it keeps the tokens aside, whole, and `token confirm NAME` puts each back in service. Dropping them would have meant a new token for every client in the middle of a recovery. The cost is that step, which the changelog gives.

**Test.** `test_js10_*` in `tests/cluster/test_backup_faults.py`.
