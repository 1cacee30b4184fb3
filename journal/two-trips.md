# Two round trips, and a leader for 4,000 areas

## The problem

At 400 areas the solve took 0.09 s after the reports were in. It asked the areas three times, because the test of reciprocity needs
three replies. Each trip is one wake-up of every area, a round trip between sites, and about 50 µs of a coordinator's CPU for each area.

## Fewer trips

The three replies need not come one after another. `./run bench solver --grids 21 --areas 100 --seed 9600` has 127 answerable modes.

| Design | Trips | Answered | Error, rms points | From the converged fit, p99 |
|---|---|---|---|---|
| Three rounds, as in 0.4.0 | 3 | 95.3% | 0.268 | 0.062 |
| **Two rounds, and a probe with the first** | 2 | 95.3% | 0.270 | 0.073 |
| One round and its probe | 1 | 94.5% | 0.278 | 0.168 |

One round is no longer an iteration with the areas, and it is less accurate. With two, `bench attacks` at 200 areas moved the modes no further
than 0.4.0, and named as many poisoners. It named 8% of the searching adversary's liars, where 0.4.0 named 13%.

**The first reply with the report** was the plan that we began with, and we did not build it. An area can only answer for the last window's plan.
In 279 windows with rounds, on 20 grids, the plan had the same modes as the last in 51%, and no new one in 73%. But that held in only 10 of
the 60 first windows after a disturbance, and those are the slowest. Every goal is a p99, so it would have moved none of them. It would also
have made each report wait for a reply that is often thrown away.

| Also tried, on 60 areas | Result | Kept |
|---|---|---|
| Closing the first round on a bare majority | The rms error rose from 0.307 to 0.311 point. The gain, by our estimate, is 10 ms on one machine and 28 ms across sites. | No |
| Asking a quarter of the areas in the first round, and giving the rest one probe | Faint poisoners that were named fell from 100% to 17%. | No |
| The same, with two probes | All are named, and the error is 0.315. It saves the leader 120 ms at 4,000 areas. | Beyond 1,000 areas |
| An area keeps its quadratic while it repeats a fit | We expected it to serve half of the replies. It served 16%, since plans change and most areas lack one of the modes. | No |

The second probe also closes an old gap: a liar could avoid the test by reporting late.

## Poisoning costs no answers

The accuracy tables showed 78 to 87% answered under slow, informed and mixed attacks, and about 92% under the others. But each attack falls on
different grids there. `./run bench accuracy tuning --areas 40 --grids 36 --seed 21000 --attack slow_poisoning informed_poisoning mixed` puts them on the same ones.
Of 348 answerable modes, 0.4.0 answered 84.5% with no attack and under both kinds of poisoning, and 83.3% under the mixture, which spoils votes too. There was nothing to mend.

## The leader's own work

| Found | Cure |
|---|---|
| The late reports were counted, and the notices listed twice, while every area waited. | Both are done once more at most, while the last replies travel. |
| Half of a survey at 4,000 areas went on ranking the phasors' distances from 120 lines. | Twelve lines give a bound, and only those within it are ranked. The survey fell from 48 to 30 ms, with the same result. |
| Each report and reply caused a `poll`, which was over a quarter of a standby's CPU. Some polls looked at every area. | Only a message that ends a wait causes one. |
| A relayed round that took over 0.1 s was sent again in full. | It is not sent again while replies keep coming. |
| The leader sent as many targets as a standby, and also solved. | It sends half as many. |

`./run bench rounds --areas 1000 --sites --windows 15 --processes 6` has areas that answer at once, from sites 0, 12 and 40 ms away. In three
alternating runs on a 32-vCPU machine with a fifth of its cores otherwise busy, the median append came 324, 307 and 339 ms after the window's end with 0.4.0, and 256, 229 and 235 ms
with two trips. The leader's CPU for a window fell from 274 to 216 ms.

On 21 machines in three sites, 1,000 real areas then had a p50 of 0.25 s and a p99 of 0.44 s to the first gateway, over 54 windows. With the leader paused or
cut off in a round, the worst was 0.81 s. It was 0.99 s with the leader paused at its append, and 1.02 s with a leader that could send but not hear.

## A relay on each machine

An earlier sketch cut the leader's CPU at 4,000 areas to 40% with one. `./run bench rounds --areas 4000` gave these ms of the leader's CPU,
with both standbys relaying, in one run each on a busy machine:

| | Reports and the survey | First round | Second round and the verdict | All |
|---|---|---|---|---|
| Two trips | 201 | 173 | 152 | 526 |
| With turns in the first round, and the smaller share | 167 | 56 | 162 | 385 |

In one site, that leaves about 0.2 s of the goal of 0.6 s for the areas' own work, the ledger and the gateway. Across sites the standbys are too far away
to relay. There, 4,000 real areas on 52 machines had a p50 of 0.64 s and a p99 of 0.84 s over 72 windows, with two trips but before the turns. The leader's
core was full from the close to the verdict, and two thirds of that went on sending and receiving.

So across sites, a relay on each machine is probably what the goal needs. It was not built. It must not be able to forge its areas' messages, so it needs a key
for each area, a direct path for when it fails, and a place in every deployment. Up to 1,000 areas the goal is met without it.

## Thousands of areas could not link

Six runs at 4,000 areas ended with no leader. Another stood at 1,005 links for 80 s, with the coordinator's core full. A handshake costs the coordinator
5 ms, and the kernel queued 2,048 connections, which is 10 s of work. An area gives up after 5 s, so every handshake was for an area that had left.

Greeting the newest first did nothing, since the event loop accepts one connection at a time and the queue is the kernel's. With a queue of 256, all
4,000 linked at a steady rate. TCP makes the others try again.

## Taking over

In the simulation with 20 to 30 ms each way, the silence allowed for 1,000 areas, and reports ready at 0.15 s, the leader was struck at 40 moments of its solve.

| Worst delay to the append | No fault | Paused or isolated | Cut off from the areas | From the ledger |
|---|---|---|---|---|
| 0.4.0 | 0.41 s | 0.95 s | 1.12 s | 1.03 s |
| Now | 0.35 s | 0.83 s | 0.97 s | 0.88 s |

A standby now reads the ledger's head while it still waits. A leader that makes no progress gets the longer of its two allowances, and not their sum.

An overload drill saw 17 takeovers in 37 s, each just before the leader's append. A ledger that is evenly slow did not show that in the simulation, but one
whose delay varies did: 11 takeovers in four minutes. A standby now waits four times as long as its own last read took, and there were none.
