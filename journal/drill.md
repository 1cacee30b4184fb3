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
