# AD54: replays fail if one store restarts while another is down

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** A replay of a span that reaches beyond the acknowledged samples fails, although every sample is on the stores that run. A gateway answers 503.

**Cause.** A store that has not caught up cannot vouch that nothing else was acknowledged, for the same reason as in [AD51](bug-ad51-second-restart-stops-the-ledger.md).

**Open.** No fix has been tried.

**Test.** `test_ad54_*` in `tests/known/test_admitted_storage.py`, which is expected to fail.
