# BK5: a token that was revoked on a machine works again after the next bundle

**Found by** the model that tested changes, backup, restore and upgrade in 0.7.0.

**How it showed.** Operators' tokens were revoked on a gateway's machine, and got 401. After a later copy of a bundle, they could shelve alarms again.

**Cause.** The gateway remembered its last eight lists by the inode and date of `tokens.json` alone. ext4 uses inode numbers again, and `rsync -a` puts the date back, so a list from before the revocation was found again.

**Fix.** A list is remembered by the inode, size and change time of every file that it was made from, `revoked-tokens` among them. No copy can set a change time.

**Test.** `test_bk5_*` in `tests/gateway/test_tokens.py`, and `test_no_order_of_bundles_*` in `tests/cluster/test_new_settings.py`.

**Cost.** Each look-up of a token makes three `stat` calls in place of one.
