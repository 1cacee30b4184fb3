# PC31: a gateway whose disk hung stopped when it raised `no_records`

**Found by** the third model that tested the core, with a frozen file system.

**How it showed.** It fell silent for 21 and 23 s, until the thaw.

**Cause.** The alarm's file was written from a thread, but its folder was made on the event loop. That waits for a frozen disk even if the folder is there.

**Fix.** Both happen on one thread of their own, which also keeps the writes in order.

**Test.** `tests/gateway/test_hanging_disk.py`.

**Cost.** None.
