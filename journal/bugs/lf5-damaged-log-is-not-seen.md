# LF5: damage to the log on disk goes unnoticed while etcd runs

**Found by** the model that tested the ledger and failover in 0.7.0.

**How it showed.** A bit was flipped in one log, and ten minutes later in another. After a restart, the ledger did not start.

**Cause.** The scrub read only through etcd, which reads its log files only at a start.

**Fix.** The keeper also reads the log from the disk every ten minutes. If it is damaged or ends too early in two looks, the member rejoins, as for any damaged copy.

**Test.** `test_lf5_*` in `tests/ledger/test_long_log.py`.

**Cost.** A read of about 130 MB and [0.4 s of processor time](lf7-aged-log-stops-a-restart.md), every ten minutes.
