# SS11: some characters in the path stop etcd silently

**Found by** the model that ran the stress test.

**How it shows.** A comma or `%` in the folder's path, or a cap on the address space, stops the ledger silently. With `#`, its log goes to another file.

**Cause.** etcd gets the log's absolute path, splits it at commas and parses it as a URL. Under the cap it cannot map its database.

**Open.** No fix has been tried.

**Test.** `test_ss11_*` in `tests/known/test_up.py`, which is expected to fail.
