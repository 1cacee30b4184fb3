# AD51: with one machine gone, a second restart stops the ledger

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** Two sound members of three have no quorum after one of them restarts, until an operator runs `ledger lost`.

**Cause.** The restarted disk cannot be told from an old copy that has lost a write which only the absent member shares.

**Fixed for an orderly stop.** A keeper that is told to stop leaves a digest of its log in the memory of one other keeper. If it returns with that log, and there is no quorum to join, it resumes.
That covers a restart of the service and a reboot. [The proof](../start-gate.md#after-an-orderly-stop) shows why the digest is used only once, and given to only one keeper.

**Fixed for a crash of the keeper.** Its supervisor outlives it, and looks at the log at once. The next keeper resumes if the log is unchanged, another keeper is absent, and there is no quorum to join ([the proof](../start-gate.md#after-a-keepers-crash)).

**Tried, and not kept: an orderly stop when only the supervisor dies.** The keeper's parent-death signal was SIGTERM in place of SIGKILL, so that it left its digest as at any orderly stop. Of three machines on loopback, one was killed, and then the supervisor of a second, which was started again 2 s after its keeper had ended.

| At the supervisor's death | The keeper outlived it by | A quorum within 15 s |
|---|---|---|
| Without the change | 0.13 s | No, in one run |
| The keeper is healthy | 0.42 to 0.70 s | Yes, in three of three |
| The remaining processes are killed at once, as `KillMode=mixed` in the service files does | 0.10 and 0.12 s | No, in two of two |
| The keeper is paused | 0.18 s | No |
| Its etcd and the other keeper are paused | 2.5 s | No |
| A call of the keeper to its disk is held up for 20 s | 19.5 s | No |

So it works for a `node` that is run by hand, and gains nothing under the service files. systemd itself was not run: the test killed those processes in its place.
It also breaks the promise that no node outlives its supervisor. A keeper that hangs cannot act on SIGTERM, and keeps its ports and its lock from the next supervisor. A process has only one parent-death signal, and anything that enforced a limit would itself have to outlive the supervisor.

**No fix is possible after a power cut, or once the supervisor and its keeper have died together.** The members' keepers and disks alone cannot settle it, while any two members that can talk may commit, and one disk may be old. Take these two runs of members A, B and C.

1. C dies. A and B commit. B crashes, and restarts on its own disk.
2. C is cut off from A and B, which commit as in run 1. B's disk is copied. A is cut off, and B and C meet and commit a record. C dies. B crashes, and restarts on the copy.

A sees the same in both runs, and B has the same disk. If they go on in run 1, they go on in run 2, and lose an acknowledged record. They could first remove C from the members, but then B and C could not go on in run 2,
which only moves the outage to another pair of faults. Five members avoid both.

No other process can help. In run 2, let the cut go round the machines of B and C, and let a coordinator on one of them write the record. It dies with its machine.
Everything that is left has then seen the same in both runs. So asking the coordinators for their newest record settles nothing where one shares a machine with B or C, as in the manual's layout.

**Test.** `tests/ledger/test_witness.py`, and `test_a_keeper_that_crashes_*` in `test_procedures.py`. `test_ad51_*` in `tests/known/test_admitted_storage.py` shows the failure of a machine, and is expected to fail.

**Cost.** An orderly stop reads the newest log file once, and can wait 2 s for a keeper that hangs. Keepers exchange four more fields, which 0.5.0 ignores.
The supervisor lists the log's folder when a keeper dies, and would wait there for a disk that hangs. The next keeper can take 2 s more to reach the gate.

**Checked** by a model that did not write this. The argument holds for a power cut. The trial of an orderly stop at the supervisor's death came from that check.

**Weighed: a counter outside the disk.** One that rises at each start does not tell the runs apart, as the copy in run 2 is taken after B's last start. It would have to rise before each of etcd's acknowledgements, on storage that is never put back.
A setting which says that no disk is ever put back is `ledger lost` given in advance. It would lose records without a word on the day that it is untrue, so it cannot be the default.
