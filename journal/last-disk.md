# `recover` works on a copy, and the log is read by etcd's rules

It ends OS8, OS9 and OS10.

## The problem

A reading of our code against etcd's source found three mismatches. `tests/ledger/test_last_disk.py` shows each on real etcd, and fails on 0.6.0.

- **OS8.** `recover` ran `--force-new-cluster` on the only disk. If a crash had left the database ahead of the log, etcd wrote its changes of members beyond a gap, and panicked.
  Every later start said "failed to read WAL, cannot be repaired". On 0.6.0 the test ends with exactly that.
- **OS9.** The reader checked only the last 256 KiB, because its CRC was in Python. etcd cuts at the first torn record, and one append may have 8 MiB.
- **OS10.** The reader counted a snapshot beyond the saved commit index, which etcd ignores.

The test damages one real log in seven ways, and asks etcd where it ends.

| Damage | etcd | 0.6.0 | Now |
|---|---|---|---|
| A page or a sector lost, far from the end | 12 | 16 | 12 |
| A bit flipped, or less than a sector lost | refuses | 16 | refuses |
| A snapshot that was not committed | 16 | 9000 | 16 |
| A length lost, or the file cut in a frame | | as etcd | as etcd |

## The rules

They come from `server/wal/decoder.go`, `repair.go` and `wal.go` of 3.5.30.

1. Every record of every file is checked against the running CRC. `google-crc32c` makes that cheap.
2. A bad record in the last file is a torn write if it runs past the file's end, or its part of some sector is all zeros. The log ends before it. Any other bad record makes the log unreadable.
3. The log starts at the newest snapshot that is not beyond the last saved commit index.
4. A later entry replaces those from its index on. A gap makes the log unreadable.

One class, `Log`, now applies them. Before, five functions each read the files in their own way.

## Options for a start alone

| Option | Verdict |
|---|---|
| `etcdutl snapshot restore` | It takes only the database, which trails the log by up to 10 s here, so etcd must first replay the log, and that needs the forced start. It also sets the term back to 1, and [generations](start-gate.md#generations) live in the term. Debian's server package lacks it. |
| Rely on etcd 3.5.36 | It refuses such a disk cleanly, so `recover` would still not finish. |
| Read the database's own index, and pad the log to it | A second private format to parse. |
| **On a copy, add 10,000 empty entries, commit them, force the start, and then start it plainly** | Chosen. |

etcd skips the entries that its database has, so too many do no harm. A follower that is over 6,000 entries behind gets a snapshot, so no crash leaves a longer gap. If there is one all the same, the copy fails, and the disk is as it was.

The plain start must show one member, and the newest record that the old log shows to be committed. The copy is then synced and renamed to `approved`, which is the one step that decides.
Before it, a crash leaves the old disk untouched. After it, the next keeper finishes the switch. The test saves the folder at six steps, and goes on from each.

At first the rename ran in a worker thread. A stop could then have dropped the draft while that thread approved it, which a rereading found.

So the mark `recovering` is no longer written, and the serving etcd is never forced.

## Cost

A start alone needs room for a second copy. The empty entries make the first learners take the database file in place of the log, as they do from any ledger that is over three hours old.

A flipped bit in the last 256 KiB of the last disk's log used to pass for a torn write, and `recover` cut the log there. That disk now counts as unreadable, as etcd counts it.
