# NO3: a backlog could expire between two backups, unnamed

**Found by** a model that ran the manual's commands on release b56f6088, as separate processes.

**How it showed.** An area was cut off during one backup, and its samples were acknowledged just afterwards. They expired before the next backup, which exited with 0.

**Cause.** A run looked for expired samples only after the newest time that any area had reached at the last run.

**Fix.** A sample expires by the time of its acknowledgement. So if the stores have dropped nothing that could have been acknowledged since the last run, nothing is missed. Otherwise the run is late, and it names each area's gaps as far back as a backlog can reach. It cannot tell those from gaps in which the area had no frames, so it says "may". A mark for each area would have failed every backup while one area is switched off, and would have missed a gap that lies behind newer samples.

**Test.** `test_a_backlog_that_expired_between_two_backups_is_named` in `tests/archive/test_repeated_backups.py`.
