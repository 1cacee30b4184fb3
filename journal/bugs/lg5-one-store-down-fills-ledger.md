# LG5: with one of three stores down, the ledger filled up

**Found by** the models that reviewed the ledger and the storage (ST10). The manual admitted a part (AD53).

**How it showed.** Nothing was sealed, etcd reached its quota after about six days, and every append failed.

**Cause.** Sealing needed three machines, even in a cluster that has only three.

**Fix.** Once etcd holds a quarter of its quota, two independent verified copies are enough. The stores' repair makes the third. Until then `ledger status` shows that sealing fails.

A keeper also seals for up to 30 s between two compactions, and a page of records no longer makes etcd count them all. That shortens LG10, in which a full ledger stays full long after the stores return. It does not end it: on an overloaded machine, a full quota of 128 MiB still took no record within 60 s.

**Test.** The last test of `tests/ledger/test_sealing.py`.

**Cost.** Records that are sealed in this way have two copies until the third store returns. That departs from the promise of three copies, on purpose: the alternative is a full ledger that records nothing.
