# ST11: revoking an area made its samples and windows unreadable

**Found by** the model that reviewed the storage code.

**How it showed.** `replay` and `audit --window` said that the cluster had no such area. Repair and backups skipped it.

**Cause.** All of them went by the present configuration.

**Fix.** Stores tell each other of which areas they have samples, and repair those too. A reader asks the stores about an area that it does not know. `audit` leaves out an area that has left and has no samples. Keeping former areas in the configuration was considered, but would not help clusters that have already revoked one.

**Test.** The two tests on revoked areas in `tests/archive/test_changes.py`.

**Cost.** A request for an unknown area now asks the stores, and is 503 while they are down.
