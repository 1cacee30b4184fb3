# Sealing in two steps

## The problem

Estimates at 400 areas fill about 350 MiB of etcd a day, and its quota is 2 GiB. A rejoin copies the
whole database, so smaller is also safer. Old records must move to the stores and stay readable, and a
moved version must never be written again.

## Options

| Option | Why or why not |
|---|---|
| One transaction lists a segment and deletes its records | Simple, but it puts a key. On a full quota etcd refuses every put, so the ledger could never make room |
| Raise the quota when it is hit | Needs a restart of every member, and has no bound |
| **Delete the bodies first, and list the segment afterwards** | Chosen. A plain delete works on a full quota |

Only the last was built. Its risk is a crash between the steps, which leaves records in the stores
that no catalogue names. So a segment is named by its last sequence and that record's hash. The oldest
record left in etcd carries both, and each segment carries them for the one before: any keeper can walk
back and list what is missing. This is the only path, so the recovery code runs at every sealing. In
between, a reader gets `Unavailable`, never "absent".

Reads use plain ranges for the same reason: they must work on a full quota, where 3.4.16 refused
even a transaction that only reads.

## Why a sealed version stays taken

There is no list of sealed slots to consult. Version 1 must come after the head's last window. Version
`n + 1` needs the slot of version `n` to be in etcd, and slots leave in the order in which they were
written, so when `n + 1` has gone, `n` has too. The cost is that sealed windows cannot be revised.

## Size

The head is rewritten with each record, so the leader compacts every 16 revisions. etcd then reuses the
freed pages, and the file stays flat with no defragmenting, which would block a member. A member
defragments only when a quarter of the quota is waste, as after days without stores. etcd keeps its
Raft log in memory between snapshots, by default 100,000 entries, which would be over 1 GB of ours; the
keeper asks for a snapshot every 1,000. [The manual](../docs/recovery.md#how-long-it-takes) has the results.
