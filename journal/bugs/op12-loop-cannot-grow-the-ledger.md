# OP12: the manual's loop breaks when the ledger grows

**Found by** the model that tested the operator's tools.

**How it showed.** The manual's loop breaks when the ledger grows to five members.

**Cause.** It waits after the first new machine, for a fifth member that has not been started.

**Fix.** The manual was wrong. It now says to start both new machines before the first wait. `status --wait` is unchanged, since it must not pass while a member that it expects is missing.

**Test.** `test_the_manuals_steps_grow_the_ledger_to_five` in `tests/ledger/test_procedures.py`. It follows the new steps, and so replaces the test of the old ones.

**Cost.** None.
