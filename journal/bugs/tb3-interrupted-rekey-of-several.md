# TB3: an interrupted rekey of several names is finished only for some

**Found by** the model that tested the operator's tools.

**How it showed.** After a Ctrl-C, the next `init` said that it had revoked the first name. The operator's leaked key went on working.

**Cause.** Each name was added to the list of revoked keys by a write of its own.

**Fix.** One write adds all of them, before any key is destroyed. It costs nothing.

**Test.** `test_tb3_*` in `tests/cluster/test_new_settings.py`.
