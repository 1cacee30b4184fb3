# Which etcd, and reads that do not depend on it

## The problem

The default was conda-forge's 3.4.16, from 2021. Upstream has since fixed stale linearizable reads after a
paused process (etcd-io/etcd 20418, in 3.4.42 and 3.5.28), and `latest` and every 404 rested on those reads.

## Where a build can come from

| Source | Version | Verdict |
|---|---|---|
| conda-forge | 3.4.16 was the newest that we could fetch | Dropped, with its installer, py-rattler |
| Debian 12, 13 | 3.4.23, 3.5.16 | Both lack the fix |
| **Debian testing** | 3.5.30; runs on Debian 12 | First choice. It is the one that we could test, and sites that block the web often allow their mirror |
| **Upstream's archive** | 3.5.30, static, also for Arm | Second. Debian drops a package when the next one arrives, and this does not. We could not fetch it, so its hashes are from Kubespray's `checksums.yml` at 46dbdd3 |
| 3.6, 3.7 | | None could be fetched. Refused, since `wal.py` reads a private format and 3.7 renames a flag |

An old etcd on `PATH` is passed over, not refused: Debian's own is old, 0.2.0 advised it, and 3.5.30 reads its
files. A newer one is refused, not passed over: its files may be unreadable to 3.5.30.

The renamed flag, which skips checking a peer's address against its certificate, cannot simply go. Members
dial from whichever address the route gives, on loopback and behind NAT alike.

## No single build

The first choice was pinned to Debian's 3.5.30-2 by its hash, and Debian drops a build when the next one arrives. Any build
from 3.5.28 to the end of 3.5 is now taken, on the word of Debian's signed lists, and it is run once to see that it works on
this C library. That outlasts new builds, but not Debian's move to 3.6, after which only upstream's archive is left. We looked for a
lasting source that we could test: conda-forge still ends at 3.4.16, and the repackaged copy that we found on PyPI is 3.5.1.

An archive that is carried to a machine with no network has no signature with it. So `ledger download` prints its hash, and
`ledger install` demands that for any archive that it does not know.

## Reads

| Option | Why or why not |
|---|---|
| Trust the fix | It was found by simulation years after the code shipped. There may be another |
| Ask a majority, and take the newest | A member may acknowledge an entry before it applies it, so the newest applied can still be old |
| Send every read through Raft's log | Safe, but a page of history would cost each member several `fsync`s |
| **Send the head through the log, and check later reads against its revision** | Chosen. Gateways already read the head first, and share that read among requests |

A transaction goes through the log only if it may write, so this one also deletes a key that never exists.
That works on a full quota, and makes no new revision. Coordinators keep the cheap read, as an old head only gets
them fenced. `test_a_stale_read_index_gives_neither_an_old_head_nor_an_absence` plants the fault.

## Why etcd's memory crept

It had not finished filling two bounded things. `bench ledger --only growth` writes 36 hours in five minutes:

| Hour | 1 | 2 | 4 | 8 | 12 | 24 | 36 |
|---|---|---|---|---|---|---|---|
| Its own memory, MiB | 74 | 116 | 179 | 186 | 200 | 200 | 195 |
| Mapped files, MiB | 40 | 54 | 84 | 140 | 161 | 162 | 163 |

The first is Raft's last 5,000 entries, which 3.5 keeps for slow followers and has no flag for: they take about
three hours to arrive. The second is the database, which counts as resident until sealing caps it after ten hours.

## What 3.5.30 lacks

This is OS11. In January 2027 the newest 3.5 was 3.5.37, and only 3.6 and 3.7 were within etcd's written policy of support. We looked again for a build that we could install and test.

| Source | Newest |
|---|---|
| Debian `forky` and `sid`; `experimental` has none | 3.5.30 |
| conda-forge | 3.4.16 |
| PyPI, repackaged | 3.5.1 |
| etcd's own archives | Out of our reach |

So the tests still run on 3.5.30. The archive that `ledger download` prefers is now 3.5.37, with the hashes of Kubespray's `checksums.yml` at bd87c7f3f. Its hashes of 3.5.30 are the ones that we had.
3.6 stays refused, since a series that reads differently would be worse than an old one.

| Fix that 3.5.30 lacks | What stands in for it |
|---|---|
| 23096 and 22472: the folder is not synced after a defragmentation, or after a received copy | The keeper syncs it within 0.1 s of any change, and before a learner's promotion. A power cut in that time can spoil that one disk. |
| 22688: a forced start can ruin the disk | [It runs on a padded copy.](last-disk.md) |
| 22652: a leader that has removed itself gives a stale read | A keeper removes only its own stopped member, or one that it replaces. Gateways read through the log. |
| 21737: updating a learner's address promotes it | Only a voter's keeper updates its address. |
| 23081: timeouts are not applied to peers' connections | Probably the cause of PC11. The keeper restarts an etcd that stays without a quorum. |
| Fixes of roles, tokens and limits on handshakes | We use no roles or tokens. The keeper [ends most connections that show no certificate](bugs/js38-etcd-keeps-idle-connections.md). |

3.5.38 was not released yet. It will log a warning for each request again (23152), which costs only the history in etcd's own log, since that is rotated at 2 MB.
