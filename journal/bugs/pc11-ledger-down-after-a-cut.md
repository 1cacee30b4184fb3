# PC11: the ledger stayed down long after a cut had healed

**Found by** the check of clients' requests against every promise (also PC4).

**How it showed.** After the members had lost one another for 58 s, the ledger stayed down for 49 s more. After 112 s, it stayed down for 102 s more.

**Cause.** etcd keeps its connections through a cut, and they then wait for TCP's next retransmission.

**Fix.** The keepers' own links end after 3 s of silence, and are dialled again. When one returns to the same keeper, a cut has healed. If etcd then has no quorum for 1 s, although a quorum's keepers answer, the keeper restarts it on the same log.
The keeper keeps etcd's last status meanwhile, so that it can call the election at once.

| Option | Outcome |
|---|---|
| Set `TCP_USER_TIMEOUT` on etcd's sockets from outside | Not tried. It needs the right to trace etcd, which containers and hardened services deny. |
| Pass the peers' traffic through the keeper | Not tried. Every append would wait for Python. |
| Restart after 1 s and eight times the longest recent wait for the disk | Tried. On a busy machine, one cut took 9.2 s to heal, with no restart. |
| **Restart after 1 s in which no member's disk was busy** | Chosen |

At first the restarted members stood 0.2 s apart. On a busy machine, one deposed a leader that it could not yet see. etcd's announcement of itself was lost with that leader, and it served nobody for 11 s.
They now stand 1 s apart, and an etcd that still does not serve is restarted up to twice more. With three survivors of five, those slower turns then took 18 s to reach the only log that could win.
A restarted member knows where its log ends, so it now leaves the election to one with a longer log.

**Test.** The slow test of `tests/ledger/test_healing.py`, in which etcd's old connections never recover. On a whole cluster, cuts of 58 s and 112 s no longer broke the promise of healing. [The manual](../../docs/recovery.md#how-long-it-takes) has the times.

**Cost.** A member that a cut left without a quorum restarts etcd once. A keeper's report has one more field.
