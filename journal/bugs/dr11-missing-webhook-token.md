# DR11: a bundle that names a missing `webhook_token_file` stops the gateway

**Found by** the model that reviewed the design of 0.7.0.

**How it showed.** The machine accepted the bundle, and its gateway stayed down.

**Cause.** A file at an absolute path is in no bundle, and only the gateway looked for it.

**Fix.** The machine refuses the bundle until it can read that file, as it does for the certificate of the API.

**Test.** `test_dr11_*` in `tests/cluster/test_new_settings.py`.

**Cost.** A machine that has never had a bundle does not start without the file, and says so.
