# BK3, DR9: a moved area goes on running on a large machine

**Found by** the models that tested changes, backup, restore and upgrade.

**How it showed.** The moved area was restarted on its old machine, with no key, and spooled frames that nobody could store. A PMU that serves one client then gave the new machine nothing, until the old one's service was restarted. With 8 areas it was stopped.

**Cause.** `serve_forks` in `cluster/supervisor.py` chooses its nodes by name alone, so a moved area counts as changed and not as removed.

**Fix.** A fork server keeps only those of its areas that are still on its machine. It costs nothing.

**Test.** `test_bk3_*` in `tests/cluster/test_readiness.py`.
