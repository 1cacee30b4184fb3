# OP29: a flipped bit in a gateway's history is served for good

**Found by** the model that tested the operator's tools, and as CL29 by the one that tested the clients and connectors.

**How it showed.** One flipped bit in `history.sqlite` made a gateway give an event 76.179 mHz where the other gave 36.179. A flip in a key made `/v1/events` answer 500, and stopped that gateway's holds, until the file was deleted.

**Cause.** SQLite has no checksums, the rows had none, and a body that could not be decoded was not taken for damage.

**Fix.** Every row of every table ends in a CRC of all its columns (`history/rows.py`), and each read checks the rows that it gets. A flip in an index or in a column that a query filters by can hide a row from that check, so the gateway also checks the file's structure and every row at its start and each hour.

A damaged file is set aside, as before. Its sound rows of what the ledger cannot give again are now copied to the new file: alarms, late arrivals, node changes and the events of earlier releases. The alarms that the ledger still has are read again, which restores the row that was hit. Events and baselines are worked out again.

A file of an earlier release gets its checksums when it is first opened, in one transaction. A figure that was damaged before then cannot be detected, but a body that cannot be decoded is.

**Measured.** One bit was flipped in each of 1,276 copies of a file with 30 rows, 276 of them in the header. After the check, none gave a wrong row. 630 had every row, 563 lacked the one that was hit, and 80 lacked more. In 3, the header's byte 18 made SQLite treat the file as read-only. That now counts as damage too, unless the disk itself is read-only.

**Test.** `tests/gateway/history/test_damaged_history.py`.

**Cost.** With the most alarm events that are kept (200,000 of 1 kB), adding the checksums took 2.6 s once, and a check 1.7 s of work, of which 0.45 s holds up other reads of the file. A row that a flip hides can be missing from answers until the next check. Each table has one more column, so 0.5.0 cannot write to the file afterwards.
