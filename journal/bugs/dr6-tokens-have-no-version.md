# DR6: `status --wait` passes while a machine still accepts a revoked token

**Found by** the model that reviewed the design of 0.7.0.

**How it showed.** One machine missed the copy after a revocation. `status --wait --not-yet` succeeded, and the token still worked there.

**Cause.** A change of tokens raised no version.

**Fix.** The tokens are under the [one checksum](../live-settings.md#one-checked-ordered-thing), so any change of them raises the version.

**Test.** `test_dr6_*` in `tests/cluster/test_new_settings.py`.

**Cost.** Every machine needs its new bundle after a change of tokens, as for any other change. Nothing restarts.
