# JS38: etcd keeps connections that show no certificate

**Now.** `init` writes firewall rules that keep other hosts from the ledger's ports. Without them, the keeper ends any unfinished handshake of a host that has no use for the ledger. What is left is among the README's limits. See [who is trusted](../trust.md#the-firewall), and `tests/ledger/test_strangers.py`. The rest of this file describes 0.8.0.

**Found by** the model that read the journal for admitted flaws, and reproduced by the model that tested the operator's tools.

**How it showed.** Ten connections that never began TLS were all open on etcd's client port after 70 s. No harm was measured. The journal also admits that a power cut just after a copy or a defragmentation can spoil a member's disk, which was not tried.

**Cause.** etcd 3.5.30 has no limit on a handshake's time at that port: see [the choice of its release](../ledger-etcd-release.md). Debian's newest was still 3.5.30 and conda-forge's 3.4.16, so no release with a limit could be tested.

**Fix.** It is fixed in part. Every 5 s, `ledger/strangers.py` borrows the sockets of the keeper's own etcd with `pidfd_getfd`, and reads how much etcd has sent on each. It ends a connection on which etcd has sent nothing at two looks running. If more than 100 have had less than 4 KiB, which is more than a handshake, it ends those too. A host cannot make etcd send more without a certificate.

These connections were still open after 13 s, on three machines on loopback with six areas, in one run each:

| What each sent | Connections to each member | Before | After |
|---|---|---|---|
| Nothing | 10 | all | none |
| One byte | 10 | all | none |
| A whole ClientHello | 10 | all | **all** |
| Nothing, or a ClientHello | 500 of each | all | none |
| Nothing, or a ClientHello, to the peers' port | 10 of each | none | none |

No window or sample was lost in either run, and no node restarted.

**What is open.** Up to 100 connections that stall after their ClientHello stay. By the kernel's counters they look like our own connections that have carried one or two requests, and ending those all the time would cost a handshake just when a spare one is needed. Nothing limits how many a host opens within 10 s. Before Linux 5.6, or where `pidfd_getfd` is forbidden, the keeper ends none.

**Cost.** During a flood, our own little-used connections are ended too: 31 of 81 went in those 13 s, against 17 of 89 without the fix. With no flood, 18 went in both runs.

**Test.** `tests/ledger/test_strangers.py`, and for what is open `test_js38_*` in `tests/known/test_records_members.py`.
