# QC2: a file that the settings name could stop every backup of one server

**Found by** a model that installed the release and followed the manual.

**How it showed.** With `url_file = "../etc/duty.url"`, `backup` exited with 1 and copied no record.

**Cause.** It used the check of `init`, which `up` does not make.

**Fix.** It warns that the file is not copied, and goes on.

**Test.** `test_a_named_file_that_is_not_in_the_folder_stops_no_backup` in `tests/cluster/test_backup_faults.py`.
