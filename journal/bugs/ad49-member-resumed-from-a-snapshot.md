# AD49: a member that is resumed from a snapshot votes with an old log

**Open. It is narrowed where the keeper can see a resume, and no fix is possible elsewhere.** The two runs below are alike to the members in every bit, so only a sign from the hypervisor can tell them apart. `init` states the operating rule for all machines.

- **First attempt: let a coordinator notice the loss.** That keeps P2, but not the records. It is under "Fixed in part" below.
- **Second attempt: notice the resume.** From Linux 7.0, the device `/dev/vmclock0` has a counter that the hypervisor changes before a resumed machine runs. A keeper reads it twenty times a second (`ledger/resumes.py`). If it has changed, the keeper kills etcd and goes to the start gate. `test_a_member_whose_machine_shows_a_resume_*` in `tests/ledger/test_keeper.py` plays the faults that lose 100 records, and loses none.

A file stands for the device in that test, since no virtual machine could be resumed. The counter's place is from the kernel's `vmclock-abi.h`. The guard is a race. A resumed follower has 50 ms against an election's 0.8 s. A member that led at its snapshot needs no election, so a write in those 50 ms can still be committed over a lost one. The units in `deploy` hide all devices but this one, which they make readable. `systemd-analyze verify` accepts them, but they have not run on a machine that has the device. For those reasons the manual still forbids such snapshots.

These other signs were rejected:

| Sign of a resume | Finding |
|---|---|
| The kernel's event `NEW_VMGENID=1`, which any user can hear | By public reports, Linux 6.8 added it and 6.9 took it out again. |
| The generation id itself | By the same reports, Linux gives it only to its random numbers, and to no process. |
| The kernel's log line "crng reseeded due to virtual machine fork" | It is exact. But the service has no `/dev/kmsg`, and no right to read the log. |
| A step of the wall clock | It comes late, and an ordinary correction on two machines would send both to the gate and stop the ledger (AD51). |

The race can be won. With the leader killed and the other two members frozen for 3 s, they took 0.86 to 1.52 s from the thaw to elect one, in five runs on busy cores.

The rest of this file is as of release 0.8.0.

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** One member lags, the leader's machine fails, and the third goes back to an earlier state. The ledger then answers with 50 records, although it had confirmed 150.

**Cause.** The start gate is what notices an old disk, and a keeper that is resumed from a snapshot of its memory is already past it.

**Fixed in part.** A coordinator that knows of a later window than the ledger's last now treats that as [a loss](ad52-version-used-again-after-restore.md): it skips those windows, so no version is used twice (P2).
That needs a coordinator which has kept running, and a loss of at least one first version. The keeper of the member that had the records keeps its disk when it restarts, and says that the running ledger lacks them.

**Open: the members go on without the records, and no rule of theirs can prevent that.** Take these two runs, in which A leads.

1. At one instant, the machines of B and C are frozen, and A dies. Later B and C are thawed.
2. At that instant, C is frozen, and a snapshot of B's machine is taken. A and B commit a record, and A dies. Later C is thawed, and B is resumed from the snapshot.

B and C have the same memory, disks and clocks in both. If they go on in run 1, they lose the record in run 2. To wait for A in run 1, they would have to notice the freeze. Nothing inside a frozen machine shows it, and a freeze
need last only as long as one append. So they would have to wait after every loss of a member, which is no replication at all. A step of the wall clock is a hint, but it comes only once the clock is corrected, and an election takes 0.2 s.

**Test.** The cases without a mark in `tests/protocol/test_after_a_loss.py`. `test_ad49_*` in `tests/known/test_admitted_storage.py` shows the loss, and is expected to fail. It takes no real snapshot: it starts the keeper past its gate on the old disk.

**Cost.** None.

**Weighed, and not built.**

- Have coordinators or gateways append the lost records again. In run 2, let the coordinator that wrote the record and the gateway that served it be on A's machine, as in the manual's layout. Nothing that is left has then heard of it.
  Where one has, the members may have given its sequence to another record before it is asked.
- Ask the hypervisor's generation id. Where a guest is given one, that does tell the runs apart. But etcd resumes together with its keeper and asks nobody before it votes, so the keeper could only race it. No hypervisor was at hand to try it.
- With five members, serve a record only once four have it. The loss of two machines would then stop the ledger, and bearing that is what five are for.
