# LF7: after half a day, each look at a member's log takes 9 s

**Found by** the model that tested the ledger and failover in 0.7.0.

**How it showed.** With one machine gone, the orderly restart of another stopped the ledger. Its keeper was killed after 4 s, before it had told its witness. A promotion took 110 s in place of 18 s.

**Cause.** Python parsed every frame of the log, several times for each start. etcd keeps two files of 64 MB, which is up to 580,000 frames of an idle cluster. No test ran that long.

**Fix.** One C loop makes a table of the frames and their CRCs. The rules for damage, torn writes and replaced entries stay in Python, and work on that table's columns.
A look at 580,000 frames in 130 MB took 15 s of processor time before, and takes 0.3 to 0.4 s now.

The old and the new reader were compared on 6,000 made-up logs, a third of them with a flipped bit. They differed on 37. In the five that were looked at, the new one refused a damaged frame that the old one took.
It is meant to be stricter in one way: a field may not run past the end of its frame.

**Not taken.** Remembering the last look does nothing for a keeper that has just started. Reading only the newest file would miss damage for which etcd refuses the log.

**Test.** `tests/ledger/test_long_log.py` counts Python's calls, and holds the C loop to plain Python. `test_os9_os10_*` still compares the reader with etcd itself.

**Cost.** One more C module. A look holds the log's files in memory, as before.
