# LF6: a segment that was sealed in part can never be sealed with another `zstandard`

**Found by** the model that tested the ledger and failover in 0.7.0.

**How it showed.** No later segment could be sealed either, and the ledger filled up.

**Cause.** A segment is named after its last record, but a store compares the compressed bytes.

**Fix.** If the name is taken, the keeper cuts the segment one record later, which gives it another name. That also covers an earlier try with another first record, as after a change of the quota. Using the bytes that a store already has would fail if two stores had different ones.

**Test.** `test_lf6_*` in `tests/ledger/test_sealing.py`.

**Cost.** The earlier try stays in the stores, unused.
