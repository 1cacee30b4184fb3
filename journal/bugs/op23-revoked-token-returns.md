# OP23: the next bundle brought a revoked token back

**Found by** the model that tested the operator's tools.

**How it showed.** A token that was revoked only on the gateways' machines worked again after the next bundle was copied. `token list` in the operator's bundle printed nothing, and succeeded.

**Cause.** `token` accepted any folder, and each bundle replaces `tokens.json`.

**Fix.** `revoke` also writes the token's hash into `revoked-tokens`, which no bundle has, and the gateway honours both files. `token` refuses a bundle that no gateway reads, and says which steps remain.

**Test.** `test_op23_*` in `tests/cli/test_init.py`.

**Cost.** One more file, of 65 bytes for each revoked token. A gateway that is added later knows only what was revoked in the folder of `init`, which the command and the manual say.
