# LF8: under a small quota, the alarm log alone fills the ledger

**Found by** the model that tested the ledger and failover in 0.7.0.

**How it showed.** With 1 MiB, about 1,500 shelvings stopped all records for good.

**Cause.** The log was trimmed only by its count of entries, and not at all once the ledger was full.

**Fix.** It is also trimmed to a quarter of the quota. A full ledger takes no bundle of old entries, so it deletes them. The newest 300 always stay, as they hold the last snapshot, so a quota that cannot hold those still fills up.

**Test.** `test_lf8_*` in `tests/ledger/test_sealing.py`.

**Cost.** Under such a quota, fewer than 5,000 entries are kept. Above a quarter of its quota, a ledger reads the alarm log at each compaction.
