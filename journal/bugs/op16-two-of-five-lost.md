# OP16: no command restarts three members of five

**Found by** the model that tested the operator's tools.

**How it showed.** With two of five ledger machines gone, no command restarts the other three.

**Cause.** An order names one lost member, and `ledger lost` needs all the others to answer.

**Fix.** `ledger lost` takes several names, as long as a majority of the keepers answers. If one of two is named, its message gives the command with both. Every entry is on three of five disks, so one of the three that remain has it.

**Test.** `test_three_members_of_five_*` in `tests/ledger/test_recovery.py`.

**Cost.** None. With two members lost, nothing is left to make up for an old disk, which the command's help says. A keeper of 0.5.0 does not understand an order with two names.
