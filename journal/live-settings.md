# Settings change while the cluster runs

Ends the half of [AD59](bugs/ad59-frames-lost-in-a-restart.md) that concerned changes of settings. Standbys end the other half.

## The problem

In 0.6.0, every change meant restarting every machine. In a trial as a reliability coordinator would make it, one new PMU and one new alarm limit took 92 s, cost each area
10 to 13 s of samples, and raised `unseen`. A bundle that was copied in part stopped its machine at the next start.

## The design

1. **A bundle is checked, and then copied.** `cluster.json` has a version, and for each machine a checksum of that version and of its keys. The supervisor reads all those files into memory, checks them, and saves them
   as one file. Nodes read only what is unpacked from that file, so they never see a copy in progress, and a restart finds the last sound bundle.
2. **One table says who restarts** (`cluster/changes.py`). A setting that has no row restarts everything, so a new setting is safe before anyone has thought about it.
3. **The other nodes get a signal, and their context gets the new configuration.** Code follows it in one of two ways: a function that is called after each change, or a task that is started afresh when some value changes.
4. **Certificates are loaded into the TLS contexts that already exist,** and links whose peer is gone or revoked are closed. etcd reads its certificate for each handshake, so it needs nothing.

I removed the sync at a start, thinking that the saved copy made it needless. But the tokens and a trial's grid are read where they were copied, and a power cut then left them empty, so that a machine
never started again (CK3). The start syncs again, and those files are synced whenever they are copied.

## One checked, ordered thing

In 0.7.0 the checksum left out the settings and the tokens, and an older bundle could be put back. That caused BK1, DR6, DR7 and DR8.

`cluster.json` now has the checksums of the keys and of the tokens, and one of itself. One function verifies a bundle, whether it was copied, kept or unpacked, and a lower version is refused.
What `token` does on a machine is kept beside the bundle, in `revoked-tokens` and `added-tokens/`, so it acts at once and spoils no checksum.

| Option | Outcome |
|---|---|
| A checksum of the decoded settings | No. A later release with one more default would find every bundle damaged. It covers the keys that the file has. |
| Take a damaged copy for a first start | No. An old bundle beside it would then bring revoked keys back. The unpacked files are a second copy already. |
| Revoke for good every token that a new bundle lacks | No. A `tokens.json` that was mislaid in the folder of `init` would end every token. The settings list those that were revoked. |
| Refuse other content under the same version | Only for bundles of 0.7.0, where nothing else shows damage. A restored folder of `init` can repeat a version, and `status --wait` could not tell that it had been refused. |

Two bundles of 0.7.0 with one version can have different tokens, and nothing says which is later. That ends with the first bundle of the new `init`.

## Options

| Option | Outcome |
|---|---|
| Restart for every change, and let standbys cover it | It does nothing for one server, or for areas with no standby. |
| Restart areas with their sockets kept open | Built earlier, for AD59. Every restart still left a gap of 0.1 to 2.3 s in the acknowledged ranges. |
| Keep the settings in the ledger | Not built. Areas may not reach etcd, keys would still travel in bundles, and a cluster with no quorum could not be given the settings that mend it. |
| Nodes read the copied folder directly | Not built. A node that dies during a copy would find a certificate without its key, and a power cut would leave no sound bundle. |
| A command to reload | Not built. A forgotten reload would take effect at some later restart. `up --streams` does need `--apply`, since half a description can be a valid one. |
| The checksum covers `cluster.json` too | Not at first, since the manual of 0.6.0 tells users to edit `retention_s` in it before a restore. That was a mistake: see above. |
| Coordinators change their roster as they run | Not built. The roster and f reach the quorums, the clock's vote, the checkpoints and the reputations. A restart is an ordinary failover, and cost no window in the tests. |

## While machines hold different versions

- **P1 and P2** rest on the ledger, which does not know of versions. A leader has one roster and one f for its term, and each record names both.
- **P4** holds for each record by the f that it names. A new leader no longer resumes a checkpoint that was made with another roster or f.
- Areas choose their ambient partners from the roster. With two rosters in use, a liar could have two readers, and so spoil three votes where the rule allows for two. An area now gives no ambient vote to a leader with another roster.
- An area's stations can change while a change bit is up. A ruling lists doubts by position, so it would have fitted only the frames of one of the two layouts. The splitter now numbers each layout's part of a stretch apart.
- A new store cannot catch up with stores that do not know it, so the manual's loop first stopped at its machine. The configuration now says which version brought each node, and `status --wait` asks nothing of it until every machine has that version.
- A new map makes a step in the powers that it corrects. I expected detection to ignore a step, and two runs agreed. In the third it fell in a ringdown, whose notice then had 65 MW that were not there.
  A span now has only the newest map's powers and voltages of such a station. Of ten times in a ringdown's cycle, one gave 63 MW before, and none gives any now.
- Gateways already agreed on their limits through the alarm log. A gateway starts its alarm service afresh when limits or names change, as after a restart, and an alarm that is up keeps its id.

## Measured

`tests/cluster/test_live_changes.py` runs the manual's loop as it is written, on three machines with six areas, a splitter on each and no standby.

| Change | Restarted | Samples lost | Windows with a silent area |
|---|---|---|---|
| A new PMU, a map that doubles and reverses every current, and two alarm limits | Nothing | 0 | 0 |
| One area added, one removed, and f from 0 to 1 | The coordinators | 0 | 0 |
| All certificates renewed, with the old ones expiring during the test | Nothing | 0 | 0 |
| A ledger member moved | Members, coordinators and gateways | 0 | 0 |

Other trials, once each:

| Trial | Result |
|---|---|
| The first trial's own case: 12 areas on three machines, and one new limit | No area lost a sample, against 8 to 10 s each in 0.6.0. |
| 30 changes of limits, stations, addresses and certificates in 90 s, each copied to all machines at once | No sample lost, and no silent area in 49 windows. The slowest was decided 0.15 s after its end. |
| A new PMU, with every change bit up for 40 s | No sample lost, no silent area and no alarm. |
| Standbys added to four areas, and removed again | No sample lost, and no silent area. `half_lost` rose for its least time. |
| An area added or removed ten times, on all machines **at once**, against the manual | No sample lost. Of 41 windows, one had no area and one lacked one, since all coordinators restarted together. That is why the loop waits. |
| Six changes under 130 areas with fork servers | Every area took each version. The four cores were too few before the changes too, so this says nothing of their cost. |

## What it cost

I meant this and [two concentrators](two-concentrators.md) to add 150 lines to the source. They added about 990, of which about 700 are for this design. It replaces a procedure, and no code, so there was little to delete.
A search of `cluster`, `cli`, `net` and `phasor` for unused names and for repeated logic found nothing of size.

## Open ends

- A change of stores, coordinators, `[archive]` or `[estimator]` still restarts the areas. The shipper's links and the area's list of coordinators could follow.
- A stream that moves between an area's own socket and the splitter is connected afresh. That happens when a second area on a machine begins to use the same UDP port.
- A changed map makes its area learn all its ambient levels again, and not only those of the channels that changed.
- An area keeps the number of areas that it started with for two rough rules: when to draft fits, and how sure a warning must be.
- A new node's port is not checked before its bundle is accepted. If it is taken, that node restarts every 2 s and the log says why.
- A splitter's version is taken from its machine's areas. The operator's `status` shows that a machine lacks a version, but only the machine says why.
- Every area parses the whole configuration at each change. Its cost at 400 or 1,000 areas on one machine has not been measured.
- Once any key has been revoked, each `init` makes a new version, as the list of revoked keys is signed afresh.
- Nothing records who changed a setting.
