# JS60: a keeper that dies on a hung volume blocks the supervisor

**Found by** the model that read the journal and manual of 0.7.0 for flaws, as a lead. The model that tested the operator's tools reproduced it.

**How it showed.** The ledger's own volume hung, and the keeper and then the gateway were killed. After 30 s the gateway had not been started again.

**Cause.** `Legacy.note_death` looked at the log in the supervisor's only thread.

**Fix.** It looks only if the keeper voted in the last 2 s, since the result is of no use otherwise. It does so in a thread, and gives up after 2 s. The member then goes through the gate.
Testing the age first would alone have left a keeper that dies just as its volume hangs. A child process that hung would hold the supervisor's locks.

**Cost.** Other restarts can wait for 2 s. A thread can outlive that wait, inside a system call, while the supervisor forks. It holds no lock that a node uses.

**Test.** `test_js60_*` in `tests/ledger/test_legacy.py`.
