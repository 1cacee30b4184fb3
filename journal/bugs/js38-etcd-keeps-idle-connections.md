# JS38: etcd keeps connections that never begin TLS

**Found by** the model that read the journal for admitted flaws, and reproduced by the model that tested the operator's tools.

**How it showed.** Ten connections that never began TLS were all open on etcd's client port after 70 s. No harm was measured. The journal also admits that a power cut just after a copy or a defragmentation can spoil a member's disk, which was not tried.

**Cause.** etcd 3.5.30 has no limit on a handshake's time: see [the choice of its release](../ledger-etcd-release.md).

**Fix.** It is open. It needs a release that has one. We looked again, and Debian's newest was still 3.5.30 and conda-forge's 3.4.16, so none could be tested.

**Test.** `test_js38_*` in `tests/known/test_records_members.py`.
