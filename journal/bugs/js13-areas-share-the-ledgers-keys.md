# JS13: an area shares its machine's keys to the ledger

**Now.** It is fixed for clusters of `init`. Areas beside a service have a bundle and a user of their own. `up` still has one user. The tests are in `tests/cluster/test_users.py`. See [who is trusted](../trust.md). The rest of this file describes 0.8.0.

**Found by** the model that tried the flaws which the journal and the manual admit.

**How it showed.** `init` put an area's key and a key that the ledger accepts into one bundle, with no warning. `up` always has that layout. The ledger was not rewritten in the trial.

**Cause.** A machine's nodes share one user and one folder: see `cluster/bundles.py` and `deploy/swingwatch.service`. The supervisor also reads every key before it forks, so an area has them in its own memory, unless a fork server started it.

**Fix.** It is open. A fix was built, and it kept the keys from the area. It was not released, because it cut areas off from their streams on ordinary machines. It has four parts, in about 160 lines:

- Each area confines itself with Landlock. It reads the system's folders, Python's and its own keys, and writes only in its own data folder.
- A rule holds for an inode, and a new bundle's files come by rename. So the supervisor opens the new settings and the area's key, and passes the descriptors through a socket.
- Every area starts from a fork server that has run `exec`, even an area that is added later.
- An area restarts if its data folder is deleted or replaced. Without this, it never had a folder again, and logged nothing.

We ran three machines on loopback, each with all four services and two areas. A hook in the area's process tried to open the files, and we searched its memory from outside:

| An area, on a machine with 8 keys of other nodes | Before | With the fix |
|---|---|---|
| Files of those keys that it could open | 16 of 16 | 0 |
| It could open the packed bundle and its parent's memory, and write the settings | yes | no |
| Those keys in its own memory | 8 | 0 |
| The machine's memory (PSS), MiB | 211 | 271 to 278 |
| Nodes restarted by `--renew` and `--rekey area-0` | none | none |
| Runs with a gap in area 0's acknowledged samples across those changes | 0 of 1 | 1 of 2 |

The gap was 0.5 s long, and was read about 6 s after the changes. It also shows without the fix, and is [ZX1](zx1-a-new-key-costs-an-area-frames.md).

The tests of the supervisor, of `up` and of new settings passed. We did not run an upgrade from 0.7.0, full or hanging disks, or a kernel without Landlock, where the area would only warn. It would also only warn if it could not make its data folder. The splitter was not confined, and an area could still signal the other nodes.

A second model then tested the fix on real processes, and it failed in four ways:

| Case | Before | With the fix |
|---|---|---|
| Streams are given by name, and `/etc/resolv.conf` is a link into `/run/resolvconf` | 4 of 4 connect | None does, and the area logs nothing |
| `tls_key` is in `/etc/swingwatch`, `sed -i` replaces `/etc/hosts`, and the streams drop | 4 of 4 connect again | None does |
| `tls_key` is in `/etc/ssl/private`, which the service may enter but not list | 4 of 4 connect | Every area fails as it starts |
| The fork server is killed | A small machine has none | An area with a stream of its own lost 5.2 s, against 0.6 s when only it was killed |

The first two have one cause: the resolver's files may lie anywhere and be replaced at any time, while a rule holds for an inode. A standby, a killed area, a deleted or linked data folder, a map elsewhere, a trimmed log and `up --play` all worked.

A user of its own for each area was not built. It needs a bundle for each, since a supervisor verifies all its machine's keys, and it would not help `up`.

**Test.** `test_js13_*` in `tests/cluster/test_users.py`. It looks only at the bundles, so a fix by confinement needs another.
