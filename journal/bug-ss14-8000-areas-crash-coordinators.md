# SS14: with 8,000 areas, coordinators crash after an outage

**Found by** the model that ran the stress test.

**How it shows.** `init` accepts 8,000 areas. After a stop of nine minutes, each coordinator that leads dies of "an append takes at most 8388608 bytes". With 4,000 areas, the gap is filled.

**Cause.** `Missed.next_append` bounds an append by its records and notices, but not by its bytes, and each refusal lists every area.

**Open.** No fix has been tried.

**Test.** `test_ss14_*` in `tests/known/test_admitted_rules.py`, which is expected to fail.
