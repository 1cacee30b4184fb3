# AD51: with one machine gone, a second restart stops the ledger

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** Two sound members of three have no quorum after one of them restarts, until an operator runs `ledger lost`.

**Cause.** The restarted disk cannot be told from an old copy that has lost a write which only the absent member shares.

**Fixed for an orderly stop.** A keeper that is told to stop leaves a digest of its log in the memory of one other keeper. If it returns with that log, and there is no quorum to join, it resumes.
That covers a restart of the service and a reboot. [The proof](start-gate.md#after-an-orderly-stop) shows why the digest is used only once, and given to only one keeper.

**Open after a crash or a power cut.** The members' keepers and disks alone cannot settle it, while any two members that can talk may commit, and one disk may be old. Take these two runs of members A, B and C.

1. C dies. A and B commit. B crashes, and restarts on its own disk.
2. C is cut off from A and B, which commit as in run 1. B's disk is copied. A is cut off, and B and C meet and commit a record. C dies. B crashes, and restarts on the copy.

A sees the same in both runs, and B has the same disk. If they go on in run 1, they go on in run 2, and lose an acknowledged record. They could first remove C from the members, but then B and C could not go on in run 2,
which only moves the outage to another pair of faults. Five members avoid both.

**Untried.** That argument leaves out every other process, and two of them can tell the runs apart.

- **A supervisor that outlives B's keeper** could keep the digest of the log that etcd left, as the witness does. That would cover a crash of the keeper, but not a power cut.
- **The coordinators** know the newest record that was acknowledged to them. If all of them have run throughout, and A or B has that record, nothing acknowledged is missing.
  The keepers would first have to stop them from writing through C, and a coordinator that has restarted knows nothing.

**Test.** `tests/ledger/test_witness.py`. `test_ad51_*` in `tests/known/test_admitted_storage.py` shows the crash, and is expected to fail.

**Cost.** An orderly stop reads the newest log file once, and can wait 2 s for a keeper that hangs. Keepers exchange four more fields, which 0.5.0 ignores.
