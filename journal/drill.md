# How the drill aims, cuts and judges

## The problem

A fault test is worth only what it could have caught. Three things threatened that: faults that miss the
moment that matters, partitions that are not real, and a checker that cannot fail.

## Aiming

A solve is over in a fraction of the 2 s between windows, when it starts depends on the load, and a
quiet window has none. A kill timed from outside would often miss, and nothing would say so. The drill
wraps the closing of a round and the append in each coordinator: once armed, the leader sends itself
SIGSTOP there, and the drill then kills, cuts or keeps it. In the first 400-area run all 10 aimed faults
landed, and 9 were finished by another coordinator from a checkpoint.

The stop before the append was added for the planted fault. A leader stopped inside a round has several
chances to hear of the new epoch before it writes. Stopped at the append it has none, and with fencing
off two such pauses gave 9 breaches of P1 and 3 of P2.

## Partitions

| Option | Why not |
|---|---|
| Proxies between nodes | They acknowledge packets themselves, so TCP never backs off. |
| Firewall rules on loopback | Every connection leaves from 127.0.0.1, and the rules would be the host's. |
| A network namespace a machine, routed through the drill's own | Chosen. |

The drill unshares its own network and mounts first, so a SIGKILL leaves no rule, link or mount, and an
ordinary user can run it. One supervisor forks all nodes, and each moves to its machine's namespace,
which saves starting an interpreter for each of 22 machines.

## A checker that can fail

- `watch` says `overdue` by itself, so a recorder built on it could never see P3 broken. The recorder
  reads each gateway's raw stream. A gateway owes every window while its heartbeats keep coming, so the
  checker needs no list of faults to excuse it.
- A gateway may serve recent records from memory after the ledger has lost them. The ledger is also read
  back directly.
- Seven faults are planted in real nodes, and seventeen in made-up histories in the tests.

## What went wrong

- **The recorder blamed the cluster.** One window showed 3.47 s although it was decided at 1.34 s. The
  history had no entry of any kind for 2.66 s: `nft` had blocked the recorder's event loop. It now runs
  in a thread.
- **A blackout hid its successors.** Its hole stays in the window for 20 s, and those windows were
  charged to it, which left the next two faults with none. It now lasts that long.
- **A false P4 alarm.** After a blackout at 200 areas, three revisions had a mode where the reference had
  none. The areas had died at second 40 and reloaded what came before. The reference kept their samples up
  to the window's end, since an area that is not silent was thought to be alive then, and so saw a disturbance
  at second 43 that no area had recorded. With the same outages played again, the old reference gave no
  estimate for those three windows. One that leaves the outage out gave 7.51, 7.05 and 6.92%, against
  the published 7.26, 7.08 and 7.00%.
- **A false P5 alarm.** A rolling upgrade between two builds reported 56 bad replays. The forgers' frames
  had changed between the builds, and the old sensors were checked against the new simulator.
- **A real one.** The next such upgrade could not start: a store's status message had gained a field with
  no default. New fields must come last and have one.
- **A saturated machine.** At a load average of up to 740 on 32 cores, windows often took over 1.2 s, and
  two answerable windows missed their deadline. Every promise held. The 1.5 s target needs spare cores.
- **A starved recorder.** At a load average of 160, a drill of 400 areas failed P3 on one window. The history has no
  entry of any kind for 2.07 s, and then both gateways' `overdue` at the same 4.39 s. Judging by arrival cannot tell
  whose fault that is, and we let it fail sooner than excuse anything.
- **A check slower than its history.** At 1,000 areas it had not finished 26 minutes in 20. Frames were compared area by
  area, and the simulator works out the whole grid for each block of time. Once the history outgrew its cache, it did so
  again for every area. One pass through time fixes that. Neighbouring windows also share their samples now.
  What is left is the fit itself, 900 times a window. Checking only some windows would be faster, and was rejected: a breach
  of P4 is rare, and would be in the others.

## Checked from outside, before release 0.6.0

Each run took ten minutes, with short circuits, two forced swings, a mode that falls to 2%, and f areas that attacked the votes and the alarms.
The faults were a leader that was paused, cut off or wiped in mid-solve or before its append; a paused gateway; lost disks; a stall of two ledger
members; a site cut off; slow ledger disks; overload; clocks an hour ahead; and a power cut of all coordinators, ledger members and stores.
Records were sealed and samples expired meanwhile. P4's reference was `analyze --without`.

| | 400 areas | 1,000 areas |
|---|---|---|
| Breaches of P1 to P7 | 0 | 0 |
| Other checks that failed | **2** | 0 |
| Longest wait for a window's record or `overdue` | 3.51 s | 3.52 s |
| Answerable modes answered, with no fault | 88 of 88 | 102 of 103 |
| Furthest from the honest-only estimate | 0.74 point | 0.36 point |
| Misleading modes, counting each version | **4 of 582** | **3 of 734** |

- For 32 s, one forced swing had two alerts, 0.033 Hz apart. The second took its frequency from a rough notice.
- A gateway was paused between building a C37.118 frame and sending it, so one frame of 15,538 arrived 10 s old and marked as valid. Its time stamp was right.
- All the misleading modes were in the first window after a step in damping, which gave the old figure. One read 6.0% when the damping had just fallen to 2%.
- In an earlier run, a gateway that restarted with its clock an hour ahead sent one `overdue` for a future window, before it had heard a coordinator.

## The drill at release 0.7.0

### What is checked

The recorder streams from each gateway, looks up new and old records, asks for acknowledged ranges and
replays samples while the faults are in force. Afterwards it reads back the whole ledger, directly and
through each gateway, and replays every acknowledged span. The checker sees only that history, and
judges times by when the recorder received a thing.

| Promise | A violation is |
|---|---|
| P1 | A record that does not name each area once; two bodies for one version or one place in the ledger; a broken hash chain; a served record later denied, or absent from a read-back. |
| P2 | Two solvers for one window and version; a record from a coordinator that no longer led. |
| P3 | No record or `overdue` in time, from the gateways together or from any one that was alive; a gap or swap; a first estimate that arrives as `record` after 4 s or after `overdue`, on a resumed stream too; a `late` for an estimate that was on time; a stale `latest`; a window that never gets a record. |
| P4 | A mode outside those bounds. The reference is the estimator, run on what the honest areas' sensors sent; where that withholds the mode, the median of their own estimates. |
| P5 | A replay that fails, or whose SHA-256 differs from that of the frames that the sensors sent. |
| P6 | A swing in an honest area's report that the window's highest version lacks, or has smaller or milder; one that more than f honest areas report and that is not confirmed; a notice that a revision drops; an alarm that is not active, although the honest areas' notices alone would make it so. |
| P7 | A confirmed notice or alarm with a kind, size or damping that no honest area reported. |

For P6 and P7, the honest areas write down every report that they send, and the recorder reads the alarms' log back.
`--scenario false-alarms` has liars who aim at the alarms. A deployed cluster's areas write nothing down, so
`drill check` leaves those two out, and says so.

A cluster that refused everything would keep P1 to P5. So a drill also fails if fewer than half the answerable modes
are answered or half the samples acknowledged, or if the cluster is not healthy 90 s after a fault.

### Faults

Each lasts 4 to 8 s unless noted, and the next waits until the cluster is healthy.

| Kind | What happens |
|---|---|
| `kill-leader`, `pause-leader` | SIGKILL or SIGSTOP for the leading coordinator, inside a round. |
| `pause-leader-at-append` | It is stopped between deciding and writing, and writes when it wakes. |
| `kill-leader-machine`, `pause-leader-machine` | The same for its whole machine: ledger member, store, gateway and areas too. |
| `kill-both-leaders`, `pause-both-leaders` | The same, after etcd's lead has been moved to that machine. |
| `isolate-leader`, `deafen-leader`, `mute-leader` | Inside a round, its machine loses packets both ways, inward only, or outward only. |
| `cut-leader-from-areas`, `cut-leader-from-ledger` | It loses the machines without a ledger member, or those with one. |
| `step-leader-clock` | Its machine's clock steps by −1 h, −3 s, 3 s or 25 h, and back. |
| `kill-etcd-leader`, `pause-etcd-leader`, `kill-etcd-leader-machine` | etcd's leader, or its machine. |
| `deafen-etcd-leader`, `mute-etcd-leader` | That machine loses packets inward only, or outward only. |
| `pause-gateway`, `isolate-gateway` | While there are estimates, a gateway is stopped, or its machine cut off, for 12 s. |
| `kill-store`, `pause-store`, `kill-gateway`, `kill-area-machine`, `restart-machine` | One drawn by the seed. A restart is by SIGTERM. |
| `wipe-machine`, `roll-back-machine` | A ledger member's machine comes back with empty disks, or with a snapshot 8 s old. |
| `long-partition` | Such a machine is cut off for 25 s. |
| `full-disk` | The file system under `machine-1` is filled to the last byte. |
| `no-quorum` | Two ledger members are killed. |
| `stall-ledger` | Two members are stopped for 8 s, just as an estimate is appended. |
| `old-vote` | Two members take records alone. One dies, and the other returns with a disk from before and meets the third. |
| `overload` | For 40 s, every node shares one core with busy programs that stand for more areas: 160 in all. |
| `blackout` | Everything but the gateways is killed. |
| `no-coordinator` | All three coordinators are killed for 80 s. The swings of that time must still reach the records. |

The last six fail several machines at once. The promises are checked as usual, except that replays
need to succeed only afterwards. The delays of these faults are reported separately.

`--standbys` gives every area a standby. Unless several machines fail at once, the drill then also fails if an honest area loses a sample, or is silent during a fault of one of its two machines.
`./run drill pairs` does so, with faults of its own:

| Kind | What happens |
|---|---|
| `kill-half`, `pause-half`, `isolate-half` | A machine with areas and standbys is killed, stopped, or cut off for 25 s. |
| `cut-between-halves` | The two machines of a pair cannot reach each other. |
| `flap-first`, `flap-standby` | One half is killed four times, a few seconds apart. |
| `empty-standby` | A standby returns with an empty disk, and its area is killed as soon as `status --wait` would pass. |
| `lying-first`, `lying-standby` | One half stores false frames. The stores must notice, and the other half's must replay byte for byte. |

So that a fault comes during a solve, the leader stops itself at a random round of a window's first solve, and the drill
then causes the fault. The report's `resumed` counts solves that another coordinator finished from a
checkpoint. Delay runs from a window's end to its record reaching the recorder. A window is `lost` if it
was answerable and was refused as `missed_deadline`, `too_few_areas` or `solver_failed`.

### Planted faults

`./run drill --plant NAME --areas 20` puts a deliberate bug into the cluster, to show that the checks can find it. Each of these makes the drill fail:

| Name | Planted | Caught as |
|---|---|---|
| `fencing-off` | Appends compare nothing. | P1, P2, P3 |
| `gate-off` | etcd votes with whatever disk it finds. | P1, P2, P3 |
| `altered-record` | Gateways change one byte of every fifth record. | P1 |
| `swapped-order` | Gateways swap two records in five. | P3 |
| `late-as-current` | Gateways serve a late estimate as `record`. | P3 |
| `biased-estimate` | Coordinators add 1.5 points to each damping. | P4 |
| `altered-frame` | Areas flip one bit in what they store. | P5 |
| `always-refuses` | Coordinators publish no mode. | too few answers |
| `no-hand-over` | Coordinators ignore the reports that areas hand over after an outage. | P6 |
| `lost-notice` | Coordinators leave out each record's first notice. | P6 |
| `trusted-notice` | Coordinators confirm every notice, at its loudest area's size. | P7 |
| `lost-alarm` | Gateways raise no alarm for a swing. | P6 |
| `trusted-alarm` | Gateways take every notice for confirmed. | P7 |

### Checked from outside

A recorder and checker that share no code with `drill` watched raw SSE, HTTP, the webhook and the C37.118 output of three gateways,
and judged by arrival. They caught each of 31 faults planted in a history. The cluster ran on separate machines in three sites, where the delays are given.
These runs were made before release 0.6.0, and have not been repeated with its fixes.

With 400 and with 1,000 areas, none of P1 to P7 was broken. Two lesser checks failed, and 7 of 1,316 modes were misleading. [The journal](drill.md#checked-from-outside-before-release-060) has the faults and each case.

### On a simulated network

`./run bench failover` runs the real state machines and solver for 10 areas on a simulated network,
clock and ledger, and gives the history to the same checker. The same seed always gives the same run. Most faults hit
the leader as it solves: crashes, pauses, lost machines, partitions either way and wrong clocks.
`--storm` lets them overlap, and adds lost quorums, late samples, blackouts, and messages that are
lost, repeated and delayed. The tests run 200 short seeds.

| `--first-seed 5000` | Faults | Failovers | Violations | Worst delay |
|---|---|---|---|---|
| `--seeds 300`: one machine at a time; a refusal or a delay over 1.5 s is a violation too | 6,000 | 3,526 | 0 | 0.81 s |
| `--seeds 200 --storm` | 4,000 | 1,753 | 0 | 7.9 s |

In the storms, 6 of 4,499 estimates were recorded after 4 s, and came as `late`.

### Limits

- SIGKILL keeps what was written but not synced, so a drill on one machine is no power cut.
- Partitions never cut the sensors or the recorder off, and the clock step does not reach etcd.
- P5's 24 hours are not waited for; `bench archive day` covers them.
- The reference for P4 takes an area's samples from the simulator, less what it had not stored before a restart. Where
  the area's marks say that it fitted 0.4 s ahead of the close, so does the reference. It takes no older fit.
  `audit --window` recomputes a record from the very samples that it used.
