# Installing, upgrading and running release 0.7.0

A model that had not written the code followed the manual as an administrator would. Everything ran on two to five cores of a shared AMD EPYC virtual machine.

## The upgrade from 0.6.0

An earlier trial on starved cores had lost windows in mixed clusters of 60 and 104 areas. Beyond 100 areas the new leader asks in turns and through relays, which an area of 0.6.0 does not know, so a real fault was likely enough.

| Run | Cores, and how busy | Windows lost | Worst delay | Promises |
|---|---|---|---|---|
| `drill upgrade`, 40 areas, one machine at a time | 3, 62% | 0 | 1.16 s | P1 to P5 kept |
| The same, one gateway's machine and then all others at once | the same | 5, of 10 allowed | 10.3 s | kept |
| 130 areas, seed 3, one machine at a time, with halts | 5, 52% | 0 | 1.88 s | kept |

The third run halted for 72 s with all coordinators new and 70% of the areas old, again with 30% old, and again with none. It answered 82 of 82, 62 of 64 and 53 of 54 answerable modes.
In the two mixed halts no honest area was silent, and in 3 of 72 windows one was excluded. So the earlier losses did not come back with enough cores. They were not traced.

**The drill was too quick.** It passed through ten machines in 34 s, and its only halt was with one machine upgraded. It now also halts halfway for two ringdowns, with a new leader and areas of both releases.
With that halt, on 9cad4421, before the last fix of ES24, it passed again on three cores that were 74% busy. The roll lost no window, and the other order lost 8, with a delay of 16.9 s.
One of those 8 was refused as `too_few_areas` while only the first machine restarted, 20 s after the cluster had become healthy. It was not traced.

[UP3](bugs/up3-upgrade-drill-judges-by-the-new-estimator.md) and [UP4](bugs/up4-drill-calls-a-late-estimate-wrong.md) were already mended, with tests, and neither showed.
UP3's second judgement also covers a new leader's windows while any old area votes. It excuses a mode only if that is within P4's bound of the old estimator's honest result.

**The changelog's steps** were followed under systemd, on three machines with 12 areas, during a forced swing:

- An acknowledged emergency kept its id and its acknowledgement. It was neither cleared nor raised again, and it cleared when the swing ended. A shelved area stayed shelved.
- `audit --write-checkpoints` wrote to the stores of 0.6.0, and `--from-checkpoint` found the result. That release's `audit`, `backup` and `ledger status` still passed. For this, a checkpoint covered 16 records in place of 16,384, so no sealed segment was read.
- The new `backup` added to the old one's folder.
- The first bundle from the new `init` restarts every node, as the defaults of `[archive]` and `[ledger]` have changed. The changelog did not say so. It also had its steps in five places, and now has one list.

**What a program of 0.6.0 relies on** was compared by script: each command's options and choices, the schemas of descriptions, scenarios and records, the HTTP routes and parameters, the metrics, three CSV headings, and the keys of 14 live answers.
Only `coordinators[].unrecorded` in `/v1/cluster` has gone, which the manual of 0.6.0 did not name. The changelog now says what a program must do about longer `claims` and `withdrawn` events.

`tests/upgrade` opens a folder of each release from 0.2.0, and a backup of each from 0.5.0. It now has those of 0.7.0.

## Under systemd

Three containers of Debian 12 ran systemd 252 under `systemd-nspawn`, in a network of their own, with the wheel in `/opt/swingwatch` and etcd on `PATH`.

| Trial | Result |
|---|---|
| The manual's four commands on each machine | Healthy after 18 s. The nodes had no capabilities, and a read-only root. |
| Stop and start, a killed supervisor, a killed service, a renewed bundle and a reboot, all under `drill record` | P1 to P5 kept, and 0 of 37 answerable windows lost. A stop took 0.8 s. The bundle restarted no process. |
| A container killed and booted again | Healthy after 10 s |
| A restart while every node was frozen | It took 0.8 s. |
| The console, the daily report, an event's package, a COMTRADE replay, and syslog to `/dev/log` | All work under the hardening options. |
| Six `swingwatch@NODE` units on one machine, with a kill and a new bundle | Healthy. Reading that unit found [PK2](bugs/pk2-single-nodes-unit-lacks-policies.md). |
| `token revoke` as root | It locked every client out: [PK1](bugs/pk1-root-locks-the-service-out.md), now fixed. |
| A store's folder linked to another disk | It is read-only there. `ReadWritePaths=` mends that, and the manual now says so. |
| `up --streams` as the service, and `--apply` as root | It starts, and takes the new area. No PMU was connected. The manual had no word on this. |
| `status` just after a restart | [PK3](bugs/pk3-sensors-called-unusable-after-a-restart.md), which is open. |

At first a killed service came back only after 17 s, which looked like a fault of `KillMode=mixed`. Every process had gone at once, but systemd in a container is not told that a control group of version 1 is empty. With version 2 it came back within 3 s.

## Installing

The README's commands and the walk to a first alarm ran from a fresh clone (Python 3.11), from a git URL (3.12), and from a wheel that was built from the source archive (3.13). The concentrator merged 40 simulated PMUs into one stream.
Each gave the same modes for the example, served the console's 37 files, and raised an emergency that a token could acknowledge. The wheel holds every file of the package, with eight modules in place of the C sources.
`--scenario forced` reaches its emergency after 62 s, and `unstable` after 102 s. The README now says to expect that wait.

## The tests on two cores

`./run test` passed on two cores, but took 17 min 24 s for 7,420 tests. The guess was a few long tests. It was wrong: the 22 longest had only a fifth of the time.

| Tests that take over | Their number | Their seconds, of about 1,870 |
|---|---|---|
| 10 s | 22 | 395 |
| 3 s | 108 | 830 |
| 1 s | 363 | 1,238 |

More workers could not help, as the run used 27 minutes of processor time. So a test function is now `slow` if its cases take a second each, or two seconds together and over 0.15 s each. That moved 276 functions, and changed nothing in them.
`tests/live` stays quick, so that the quick set still runs a real cluster. It then passed 6,659 tests in 7 min 20 s, on two cores that other tests were using too. On the final source it passed in 6 min 47 s, on cores that were busy when it began. No run had two cores to itself.

## The drills

[The manual](../docs/drills.md#what-is-checked) has the one run of each. In `full`, `kill-both-leaders` came right after two cuts, and held the records up for 11.68 s. That fits LD1.

## Open ends

- PK3 and [AD60](bugs/ad60-units-and-builds-never-run.md) are open.
- Every trial found etcd on `PATH` or in the cache, so its download was not run, and never under the units' hardening.
- `.ci/run` stops at the first step that fails, so one quick test's failure hides all the slow ones.
- No earlier release has standbys, so the first upgrade with them will be the one from 0.7.0. `drill upgrade` should then take `--standbys`.
