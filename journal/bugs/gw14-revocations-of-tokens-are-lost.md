# GW14: revocations of tokens were lost, and one failed read locked everyone out

**Found by** the model that reviewed the gateway's code.

**How it showed.** Of eight revocations at the same moment, all succeeded and six tokens still worked. After one failed read of their file, every token was refused until the file changed.

**Cause.** `gateway/tokens.py` had no lock, and remembered a failed read as an empty list.

**Fix.** Each change holds a lock on the folder. A read that fails is not remembered, so it costs that request alone. A file that is damaged still refuses every token, and the log says so.

**Test.** `test_gw14_*` in `tests/gateway/test_tokens.py`.

**Cost.** None.
