# On separate machines

## The questions

One machine has answered what it can. Its drills cut links with no delay, its killed processes keep what they had not synced, and its 32 cores are too few for 1,000 areas.
Two questions are left that only separate machines can answer.

1. **Does the fleet lose nothing when a centre is lost at peak load?** That is 5,000 real PMUs in 40 areas with standbys, in two centres and a witness with real delays between them.
   A centre goes silent during a ringdown, and loses all that it had not synced. It returns, both copies are made again, and then the other centre is lost.
   The smallest cluster is the manual's five machines, with further ones for the sensors and the recorder, which must outlive both centres.
2. **What is the p99 delay of 1,000 areas across three sites,** with today's leader, relays and turns? Only release 0.5.0 [was timed so](cost-and-delay.md#on-separate-machines), on 54 windows.
   The manual asks for a core to 12 areas, so the areas alone need 84 cores.

**All figures here are rough.** They come from AMD EPYC virtual machines, whose processors can differ by a factor of 2. Their traffic went through tunnels that used the same cores.
The three sites were 12, 28 and 40 ms apart, as round trips. The only client was the recorder.

## How to repeat it

Deploy a `[simulation]` by [the manual](../docs/install.md#several-machines), with `init`, the bundles, `node` and `status --wait`. Those worked as written. systemd was not used.

- `drill record` and `drill check` judge P1 to P5.
- `bench deployed` gives the delays in that history, and scores its answers against the grid's eigenvalues.
- `bench tap listen` runs beside the sensors, and hashes each second of each stream that they send. `bench tap replay` and `bench tap compare` then ask the stores for all of it, acknowledged or not.

## The fleet in two centres

The layout was [the manual's](../docs/deployment.md#with-a-witness). Each of the centres' four machines had 8 cores, an 8 GB disk, 10 areas and 10 standbys. The centres were 12 ms apart.
A centre was cut off during a ringdown, and within a second lost its power and its unsynced writes. It returned 30 to 40 s later. Once `status --wait` had passed, the other was lost.

**Nothing was lost in any of the six losses.**

| | Run 1, seed 9101 | Run 2, seed 9102 | Run 3, seed 9102 |
|---|---|---|---|
| The cut comes | between solves | during a solve | during a solve |
| Seconds of 80 streams that replay as they were sent | all 23,200 | all 17,200 | all 17,200 |
| The same for the first outage, from the centre that had missed it, while the other is down | all 4,800 | all 9,440 (that replay outlasted the outage) | all 4,000 |
| Windows with a record in time, and no area silent | all 137 | all 105 | all 105 |
| Answerable modes that were answered | 219 of 221 | 110 of 115 | 110 of 115 |
| Misleading modes | 0 of 410 | 0 of 213 | 0 of 212 |
| P1 to P4 | kept | kept | kept |
| Delay after the last frame before any loss, p50 and worst | 0.26, 0.36 s | 0.36, 0.42 s | 0.39, 0.45 s |
| The worst at each loss | 1.20, 1.28 s | **2.52**, 1.67 s | **2.55**, 1.82 s |
| p50 in each outage | 0.30, 0.31 s | 0.46, 0.51 s | 0.38, 0.43 s |
| p50 and worst once the first centre is whole again | 0.51, 0.70 s | 0.67, 0.94 s | 0.46, 0.66 s |
| Greatest age of an area's newest acknowledged sample (3 s without a fault) | 8.9 s | 10.5 s | 9.3 s |
| From each centre's start until `status --wait` passes | 43 s, **never** | 45, 45 s | 42, 45 s |

The goals of 0.4 s, and of 1 s during a fault, are missed. The delay is to the first gateway. The 2.5 s is [SM4](bugs/sm4-half-the-areas-lost-in-a-solve.md).
In run 3 the host took 18 to 46% of one machine's processor time in nearly every reading. That may explain why the runs differ. It does not explain why each was slowest after the first centre's areas had taken their votes back, and we did not find that cause.

### What failed

**`drill check` passed none of the three runs.** P5 rests on the tap instead.

- **Run 1** had four areas that "replay other frames than sent", although the tap matched from the 30th second on. We suspected the processors' rounding. In run 2 we compared the first 8 s frame by frame, and found two faults of the checker (SM2). Run 1's data was gone by then. Run 3, after the fix, had no such breach in 72 replays.
- **Run 1's second return** was not whole within 120 s. When we looked, three minutes later, the disks were full. The shares had probably run out first, since the shorter runs passed.
- **Run 2** was checked by mistake before its read-back had ended.
- **Run 3's** read-back had done 37 of 40 areas after 11 minutes, when we stopped it ([SM5](bugs/sm5-read-back-chases-new-samples.md)). Here and in run 1 the disks filled meanwhile, and the gaps of that time were counted too.

| Id | Fault | Fix |
|---|---|---|
| SM1 | `drill check` compared an area's replay with its first stream only. | Each stream has its own digest. |
| SM2 | It cut the expected frames at 30 a second, where 60 were sent. It also expected every stream from the instant at which the first had connected. | It cuts by frame. For an area of several streams, it leaves out a range's first 2 s. |
| SM3 | `init` asked for one core for a machine with 2,500 PMUs. A simulated fleet's areas had no `pmus`. | It adds a core for 3,000 `pmus`. That gives these machines 2, and they used 1.0 to 2.7 with their tunnels. |

### An empty machine

In run 4 (seed 9103), a machine with a store, a ledger member, 10 areas and 10 standbys was replaced by an empty one under load.
Its store copied 1.4 GB in 14 s, which is **100 MB/s**, of which 10 were new samples. On the idle cluster, one TCP connection from the other centre had carried 214 MB/s to the old machine, and three from all its peers 390 MB/s.
So the refill has a quarter of the link's speed, and the goal is half. `status --wait` passed 45 s after the start.
All 12,000 seconds of streams that were sent before the replay began were the same. We had also asked for the 20 s after that by mistake, and those were partly missing.

## 1,000 areas in three sites

Each site had a machine of 8 cores with a coordinator, a ledger member and a gateway, four of 8 cores for areas, and two of 4 cores for a store and for the sensors. The scenario was `hostile`.
The runs took turns on the same machines. The leader and the recorder were in the middle site, and the delay is to the slowest of the three gateways.

| With no fault | 0.7.0, seed 9201 | 0.6.0, seed 9202 | 0.7.0, seed 9202 |
|---|---|---|---|
| Answered windows | 120 | 74 | 113 |
| Delay, p50 | 0.35 s | 0.35 s | 0.27 s |
| Delay, p99 and worst | 0.51, 0.67 s | 0.45, 0.46 s | 0.33, 0.37 s |
| Answerable modes that were answered | 266 of 273 | 115 of 133 | 180 of 181 |
| Misleading modes | 0 of 451 | 0 of 197 | 0 of 319 |
| First versions that call a living area `silent` | 34 of 158 | 73 of 89 | 11 of 138 |

**The p99 is 0.33 to 0.51 s.** The two runs of 0.7.0 differ by more than either does from 0.6.0, so these runs show no gain in delay. They do show that fewer areas are left out.
The area machines were 10 to 16% busy. The host took 10% or more of five of them in the first run, and of one in the last.

Two machines were each cut off during a solve, and then lost their power:

| Lost | Worst delay | Answerable modes answered | Checked |
|---|---|---|---|
| The leader's machine, at the end of the first run | 0.89 s | 28 of 28 | `drill check` passed the whole run: P1 to P5, with 1,950 replays. Another coordinator resumed the solve. |
| A machine of 84 areas, at the end of the last | 0.38 s | 56 of 56 | P1 to P3, and no misleading mode. We did not wait for the read-back that P4 and P5 need. |

The first run lost that area machine too, but only after the recorder had stopped timing.

## Open ends

- SM5 is open. Fix it first, and then show `drill check` passing on the whole fleet. SM4 was fixed later.
- Find why the fleet is slower after a centre has returned, and why a refill is at a quarter of the link's speed.
- `init` counts no cores for a store's bytes. No fleet has run on as few cores as it asks for.
- Two centres with no witness, and 0.6.0 under the fleet, have not run on separate machines.
