# NO1: a damaged file of records in a backup was never mended

**Found by** a model that ran the manual's commands on release b56f6088, as separate processes.

**How it showed.** One sealed file was cut in half, or had a bit flipped. Each later `backup` exited with 0, and `restore` then restored nothing.

**Cause.** A backup asked only whether the file's name existed. `restore` stopped at the first bad segment.

**Fix.** Each run reads every sealed file, and the samples that the stores will soon drop, and fetches what is damaged again. `restore` goes on past damage and names it. The file of the newest records has a spare. [backup.md](../backup.md#a-plain-run-finds-damage) has the options.

**Test.** `tests/cluster/test_damaged_backups.py` flips, shortens and deletes each kind of file.
