# AL37: a lone voter showed alarm entries that only its disk had

**Found by** a model that read the fix of [LG33](lg33-lone-voter-is-the-only-copy.md), as a lead. It was shown on real etcd under keepers in a test, and not on a whole cluster.

**How it showed.** A member that starts alone commits what only its own log has. Records are hidden until a second member votes, but gateways could read such an entry of the alarm log. If that disk were then lost, the entry's number would get other content, and gateways would disagree.

**Cause.** Only the reads of records fetched the key that marks a lone voter.

**Fix.** Reads of the alarm log fetch it too, in `ledger/summed.py`. Writes were already refused.

**Test.** `test_al37_*` in `tests/ledger/test_voters.py`.

**Cost.** One more key in each such read. After a start alone, the alarm log waits for the first rejoin, as records do. A gateway of 0.5.0 ignores the key.
