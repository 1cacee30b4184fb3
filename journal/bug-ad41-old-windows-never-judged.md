# AD41: old windows are not judged when the gateways start

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** A swing that was recorded an hour before any gateway started raises no alarm. One of 20 minutes before does.

**Cause.** `_read_records` in `alarms/service.py` reads the newest 2,400 records, and decides only on the last 1,200.

**Open.** No fix has been tried.

**Test.** `test_ad41_*` in `tests/known/test_admitted_rules.py`, which is expected to fail.
