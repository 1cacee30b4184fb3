# The limits of an area: rate, room and spool

Ends SC1 and SC2.

## The problem

The limits were sized for the simulator, whose sensor stores 236 bytes a second. A PMU of 12 phasors at 60 frames a second stores 3,560.
With 0.6.0's defaults, an area of 150 such PMUs had 81% of its samples acknowledged, and one of 300 had 19%, while `status --wait` succeeded (SC1).
An area kept at most 256 MiB or one hour while the stores were away, and caught up by 18 batches or 500 kB a second. An hour's cut of 30 PMUs lost 18 minutes (SC2).

Each limit was there to contain a liar, so none could simply be raised: 40 liars at a rate that suits 1,000 PMUs would send a store 320 MB/s.

## The rate

| Option | Outcome |
|---|---|
| The area declares its streams' configuration, and the store derives its rate. | Not built. A liar declares the most that is allowed, so only the bound protects anything. The declaration would also have to grow for a backlog. |
| A high bound, and turns at the store. | Chosen. After a batch, the store does not read that link for as long as the batch's share of 64 MB/s takes, divided among the links that are waiting. An area alone gets it all, and a small area's batch never waits. |

So an honest area's rate is whatever its streams send, and nothing has to be derived. The area loads more of its spool at each answer, where it used to wait for the next second.
It keeps under the store's 100 messages a second, which limits a small area's catching up to about 120 times real time.

## The room

A store cannot tell a large honest area from a liar. If f areas may turn greedy at any time, no area can safely be given more than the spare room divided by f + 1, which is about what `largest_share = 4` gave already.
My first plan was to share the disk by each area's measured rate, like water in vessels. It fails on paper when liars start one after another: each takes the level of its day, and together they take the honest areas' future room.

A third design, also on paper, lends an area the spare room at a steady rate, by what its streams are measured to send. To be safe it must keep back the whole shares of f areas, which is 40% of the disk.
A fleet whose largest area has a fifth of the PMUs would then need 1.67 times its samples' size on disk, against 2.0 times now and 1.0 with `pmus`. That is not worth a mechanism.

Only the operator knows better, so the description's `pmus` gives an area room of its own. Without it the old rule holds, and the store says in advance which areas will outgrow their share.

### Derived shares, in a model

`bench archive shares --seed 77` plays a day on one store's disk, with 40 areas of 10 to 1,000 PMUs. Four liars, drawn 50 times, declare the 1,000 PMUs that the defaults must carry, and fill their shares at once.
It is arithmetic, and no running store. The first two rows call the product's own rule. The table gives the honest samples that are refused, on a disk of 1.25 times the fleet's samples.

| An area's share | No liar | With liars, mean | Worst |
|---|---|---|---|
| **Four equal shares, as by default** | 11.5% | 17.0% | 24.4% |
| **By the description's `pmus`** | 0 | 0 | 0 |
| What its streams' configuration needs, up to 1,000 PMUs | 0 | 49.2% | 54.6% |
| The disk in proportion to that | 0 | 26.1% | 30.2% |
| What its streams need, up to its `pmus` | 0 | 0 | 0 |

On a disk of twice the samples, no rule refused any. So deriving wins only on a tight disk with no `pmus` and no liar, and there it lets liars take the others' room.
Under an operator's bound it gains nothing, since a store hears of the streams only from the area. It was therefore not built.

## The spool

It is bounded by the disk. It stops at twice the reserve, since a spool that filled the disk to the reserve would keep a store on that disk from taking the very backlog.
On a full disk it gives up only as many old bytes as it takes new ones.

## Measured

Single runs on two to four cores of a busy 32-core machine, with default settings. A mock concentrator sent PMUs of 12 phasors at 60 frames a second to one large area and three small ones.

| PMUs in the area | Acknowledged, 0.6.0 | Now | Its cores | Its windows that were silent |
|---|---|---|---|---|
| 150 | 81% | 100% | 0.11 | 0 of 36 |
| 300 | 19% | 100% | 0.17 | 0 of 25 |
| 1,000 | 0% | 100% | 0.66 | 28 of 31 |

One of two runs with 1,000 dropped a batch of 0.3 s before the measured span, and said so. I did not catch the cause. The likely one is that the shared disk stalled the spool and the stores for longer than the 8 s that an area kept in memory.
It now keeps 60 s, and logs the reason for each drop.

| Cut | 0.6.0 lost | Now lost | Spool | Empty after |
|---|---|---|---|---|
| 80 minutes, 4 PMUs of 6 phasors | 22 minutes | none | 41 MB | 48 s |
| 6 hours, the same | not run | none | 184 MB | 211 s |
| 1 hour, 30 PMUs of 12 | 18 minutes | none | 384 MB | 36 s, where it took 14 minutes |

With 40 areas flooding beside 20 honest ones on four cores, samples were acknowledged after 3.47 s at p99, against 2.06 s without them.

### Again at release 0.7.0

Single runs of c0105b01, at the lowest priority on two cores that also carried [the soak](soak.md).

| | Result |
|---|---|
| An area of 150 PMUs; of 300 | All acknowledged, and silent in none of 36 windows. It took 0.028 cores; 0.050. |
| A cut of 80 minutes, with 4 PMUs of 6 phasors | Nothing lost. 34 MB, empty after 48 s. |
| A cut of 6 hours, with 2 such PMUs | Nothing lost. 81 MB, empty after 201 s. |
| The [property test](store-first.md#what-the-property-test-found) | Its own 50 cases passed, and so did 879 new seeds from 50,000. |
| `test_lying_areas.py` and `test_limits.py` | All passed. |

The cuts were not waited for. The area's own spool was filled as each would have left it, and the area then started.

## Open ends

- Catching up is bound by the count of batches, at about 50 a second, and not by the link. A store pays for each batch, so the cure is to repack a backlog into larger ones.
- Without `pmus`, f liars can fill 40% of a disk. That takes others' room unless the disk is 1.67 times what the honest areas need.
- A large area without `pmus` got only 4 equal shares of the disk, until [JS21](bugs/js21-large-area-refused.md) was fixed.
- Datagrams that the kernel drops never reach the area. They show only in the stream's share of good frames.
- The spool's names are in memory, about 600,000 for a day of 1,000 PMUs. That was not run.
