# CL28: a download is cut although its reader never stops

**Found by** the model that tested the clients and connectors.

**How it showed.** A client that read the CSV of an area of 300 stations at a steady 64 kB/s was cut off after about 7 MB.

**Cause.** The 30 s for progress applied to a whole chunk, here 2.6 MB. The kernel's send buffer of 4 MB hid the progress too.

**Fix.** A chunk is sent in pieces of 64 KiB, each with its own 30 s, and the kernel and the transport hold little that is unsent. The choice of the slowest download, when a ninth comes, goes by the same pieces.

**Test.** `test_cl28_*` in `tests/gateway/api/test_downloads.py`.

**Cost.** None was seen. Answers and formats are unchanged.
