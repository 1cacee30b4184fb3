# XG3: one slow answer from the provider signs a good account out

**Found by** the model that tested the gateway's fixes.

**How it shows.** A mock provider let each refresh token be used once, and answered one refresh after 4 s. Five minutes later that operator's session ended, ten minutes into its 13 hours. Another, whose refresh was answered at once, went on. By the code, a disk that is full or a gateway that is killed during a refresh does the same.

**Cause.** `_ask` in `gateway/api/sign_in.py` gives up after 3 s, so the new refresh token is lost. `check_accounts` then sends the used one, and takes `invalid_grant` for a disabled account.

**Fix.** A refresh is waited for for two minutes. If its answer is lost even so, the person must sign in again: keeping the session would keep a disabled account's too.

**Test.** `test_xg3_*` in `tests/gateway/api/test_providers.py`.
