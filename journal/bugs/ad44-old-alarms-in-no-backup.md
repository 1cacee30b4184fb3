# AD44: older alarms and acknowledgements are in no backup

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it showed.** After 5,000 further entries of the alarm log, an acknowledgement is in no file of a new backup. Only each gateway's own disk still has it.

**Cause.** The ledger trims the alarm log and does not seal it into the stores, as it does records.

**Fix.** `EventLog.trim` compresses the oldest entries into bundles, and deletes them in the same transaction. A bundle is itself an event, whose key sorts after
the others, so checksums, backups and restores treat it as any other. A gateway whose own copy is empty or too far behind fills it from the bundles.

**Tried or considered.** To seal them into the stores would need a second catalogue, and its own repair, backup and restore, for a few megabytes.

**Test.** `test_a_backup_has_the_oldest_acknowledgement` in `tests/cluster/test_backup.py`, the test of trimming in `tests/ledger/test_client.py`, and `test_a_gateway_with_an_empty_disk_*` in `tests/gateway/alarms/test_restarts.py`.

**Cost.** The bundles take up to 1/128 of the ledger's quota, and then the oldest is dropped. The log is trimmed only when it has 250 entries too many. A ledger member of 0.5.0 that leads
during an upgrade still trims without a bundle.
