# OP41: `restore` fails with a bare "Errno 2"

**Found by** the model that tested the operator's tools. Its trigger was lost. The model that fixed it ran the real `restore` on 36 damaged backups and folders.

**How it showed.** Three of them ended with only `[Errno 2] No such file or directory`. In each, the ledger member's certificates were missing, from the backup or from a folder that already had its `cluster.json`. A backup without `setup/cluster.json` was reported as a fault of the new folder.

**Cause.** The errors of Python's `ssl` name no file. `restore` had already found what the backup lacked, but listed that only if it got to the end.

**Fix.** `restore` names a certificate or key that the member lacks. If it fails with a backup whose setup is damaged, it lists the damage as well. Any node or command that cannot read its own certificate or key now names the file.

**Test.** `test_op41_*` in `tests/cluster/test_backup_faults.py`.

**Cost.** None.
