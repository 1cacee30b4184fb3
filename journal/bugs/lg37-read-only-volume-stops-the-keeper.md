# LG37: a machine whose data volume is read-only does not start, and the ledger waits for it

**Found by** the model that tested the core, as a lead. The model that fixed LG49 traced it.

**How it showed.** After a stop of all members, one machine came up with `data` read-only. Its keeper never answered, so the two sound members waited for it, even once the volume could be written again.

**Cause.** `node` set the permissions of `data` at every start, and exited when that failed.

**Fix.** It changes them only if they differ. The keeper then reports its log, and the others start without it.

**Test.** `test_a_machine_starts_on_a_data_volume_that_is_read_only` in `tests/ledger/test_procedures.py`. On a whole cluster, the others served again within 10 s, and the member rejoined once its volume could be written (one run).

**Cost.** None. The whole of a machine's folder may not be read-only, since `run` and `logs` are written at the start.
