# FC2: an old disk brings back a session that had ended

**Found by** the adapted promise rig, in [the check of 0.7.0](../check-of-0.7.0.md).

**How it shows.** An operator signed in, the gateway's disk was copied, and the operator signed out. The gateway then restarted on the copy, and accepted that session for the rest of the run.
A session that `token revoke` ended would come back in the same way. It lasts until it expires, which is 13 hours after the sign-in by default. Kills and power cuts brought none back.

**Cause.** Sessions are kept only in the gateway's own folder, so that signing in needs no ledger.

**Fix.** Each gateway notes in the ledger, within a second, the sessions that have left its file, and ends any that are on that list. A counter would have ended the sound sessions of an old disk too. Until the gateway reaches the ledger, such a session can read but not act: refusing all would blank the wall screens in an outage. It costs a look at one file each second.

**Test.** `test_fc2_*` in `tests/gateway/api/test_providers.py`.
