# FC2: an old disk brings back a session that had ended

**Found by** the adapted promise rig, in [the check of 0.7.0](../check-of-0.7.0.md).

**How it shows.** An operator signed in, the gateway's disk was copied, and the operator signed out. The gateway then restarted on the copy, and accepted that session for the rest of the run.
A session that `token revoke` ended would come back in the same way. It lasts until it expires, which is 13 hours after the sign-in by default. Kills and power cuts brought none back.

**Cause.** Sessions are kept only in the gateway's own folder, so that signing in needs no ledger.

**What to do.** After putting back an old disk, delete the sessions' file, `data/gateway-N/tokens.json`. Everybody then signs in again.

**No fix was built.** A gateway cannot tell an old disk from a good one by itself. Ending all sessions at each start would blank the wall screens at every restart.
A count of ended sessions in the ledger would show the old disk, but only once the gateway reaches the ledger.

**Test.** `tests/known/test_sessions.py`.
