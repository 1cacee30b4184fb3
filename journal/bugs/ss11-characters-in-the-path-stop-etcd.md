# SS11: some characters in the path stop etcd silently

**Found by** the model that ran the stress test.

**How it showed.** A comma or `%` in the folder's path, or a cap on the address space, stops the ledger silently. With `#`, its log goes to another file.

**Cause.** etcd gets the log's absolute path, splits it at commas and parses it as a URL. Under the cap it cannot map its database.

**Fix.** The log's path is escaped as a URL. etcd maps 10 GiB only at its own default quota, and otherwise a tenth more than the quota, so it now runs under a cap of 8 GiB. Under a cap that is too low, `up` and `node` stop and say so.
An `election_ms` above 50,000 had the same effect, so etcd's own timer is now held to that limit.

**Test.** `test_etcd_runs_and_keeps_its_log_in_any_folder` in `tests/ledger/test_recovery.py`, and the last test of `test_procedures.py`.

**Cost.** None.
