# OP2: a moved member and its successor eject each other

**Found by** the model that tested the operator's tools.

**How it showed.** A ledger member that is moved off a machine of its own and its successor keep ejecting each other.

**Cause.** `init` writes no bundle for a machine with no node left, so it starts its old member again. A keeper removes any member of its own name.

**Fix.** `init` writes the new configuration into the bundle of a machine that has no node left. `node` there deletes its old keys, and says that it has nothing to run.
And a keeper whose disk has held the ledger does not remove a member of its name that listens at another address. So an old machine that never got its bundle waits, while a successor with an empty disk can always take the place.

**Test.** `test_a_member_that_is_moved_*` in `tests/ledger/test_procedures.py`, and `test_a_member_that_was_replaced_*` in `test_recovery.py`.

**Cost.** A disk that is copied to a new machine joins only once the old machine's member has stopped.
