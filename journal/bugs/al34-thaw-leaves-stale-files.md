# AL34: after a disk had hung, a restart posted a false alarm about a lost disk

**Found by** the model that tested the fix of PC31.

**How it showed.** The disk hung through a spell of `no_records`. At the gateway's next restart, it said that it had lost its disk.

**Cause.** A write that timed out was cancelled, so only the oldest landed at the thaw, and the reserved id on the disk was stale.

**Fix.** No write is cancelled, and each takes the newest content.

**Test.** `test_al34_*` in `tests/gateway/test_hanging_disk.py`.

**Cost.** None.
