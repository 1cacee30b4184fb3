# OP8: `restore` reported success, and the cluster founded an empty ledger

**Found by** the model that tested the operator's tools.

**How it showed.** The backup was restored on two of the three ledger machines. Both runs reported success, and the cluster then began again at sequence 1. On one server, a restore that was cut short did the same.

**Cause.** `restore` filled only `ledger-0`, and left no sign on any other member.

**Fix.** `restore` first marks every member of its machine as having had a ledger, so none founds another. It then fills the first member of that machine, whichever that is. If only restored disks hold a ledger,
the one with the most records starts, and the others join it by the rule of [LG6](lg6-true-ledger-deleted.md).

**Test.** `test_a_restore_never_ends_in_an_empty_ledger` in `tests/ledger/test_rejoin.py`.

**Cost.** Each ledger machine now runs etcd during `restore`, and not only the first.
