# ST57: a flipped bit in `alarm-copies` logs an alarm that was never raised

**Found by** the second model that tested the operator's tools.

**How it showed.** A store kept copies of `no_records` alarms while the ledger was down, and was then stopped. One bit of an alarm's id was flipped in its file. After its start, the log got a third alarm, with the damaged id. That repeated twice.

**Cause.** The file had no checksum, on stores and on coordinators, and whatever still decoded was passed on.

**Fix.** Both write it with a checksum, and ignore a file that fails it. No release has written this file before.

**Test.** `test_st57_*` in `tests/archive/test_kept_alarms.py`.

**Cost.** A damaged file loses all its copies. The gateway, the coordinators and the other stores have their own.
