# Who waits for whom, in three sites with standbys

## The problem

On separate machines, 1,000 areas with standbys ran in three sites that were 12, 28 and 40 ms apart. With no fault, 32 of 38 windows were revised.
The leader had enough reports after 119 ms, but opened its first round after 215, and an append took 50 ms. After a cut had healed, the lead changed five times in 47 s.

This kernel has no `netem`. So the runs below put each site in a network namespace, and joined those by a small router that delays each packet. [The scripts](trials/three-sites.patch) are kept.
They had three cores of a busy machine, so the counts say more than the times do.

## Why windows were revised

**Two honest halves do not report the same swings.** Each learns its own ambient level, from the moment that it starts, and each follows the swings that it has already named. A small difference thus lasts.
In 170 s of 24 pairs with no faulty report, 7% of the standbys' reports with a swing differed from their primary's by more than the tenth that was allowed. That share did not fall with time.
Any such report made the leader list the window's swings again, and one new notice made a revision. With 1,000 pairs there is nearly always one. The first such report also spent the window's first turn, so the others gave a second revision.

| Option | Outcome |
|---|---|
| Make the halves agree | Not possible. They would need the same history, and a restart changes that. |
| Ignore faint swings | They differed on swings of up to 60 times the ambient level, in the first seconds of a ringdown. |
| Ignore a swing while the record has a larger one | A faulty area could then hide it with a decoy. |
| Have the standby report before the first version | It doubles the wait for a core. |
| List the difference among the next record's `earlier_swings` | It only moves the bytes. |
| Leave out what the other half sees differently by chance | Built, measured and taken out again. See below. |

### Two rules that were taken out

Both held only if the half with the vote had every sample, and the record had a notice.

1. A healthy swing of the other half was not listed. Commit 73786610 keeps this rule.
2. The other half's steady warning was not listed if the voting half had that swing, and also a warning, at four fifths of its size. Commit 3215a66e keeps both.

The second was for one area with a forged swing. Its halves differed on a warning's kind, on its share of the swing by up to 18%, and on whether its harmonic was a warning.

| Windows that were revised | With neither | With the first rule alone |
|---|---|---|
| 1,000 pairs on separate machines | 32 of 38 | 2 of 27, and 5 of 82 |
| Real processes, 30 pairs, the seeds 21, 22 and 23 | 6, 14 and 12 of 26 | 0, 3 and 0 |
| Reports of 1,000 pairs that were made offline, seed 11, on which the rule was chosen | 8 of 21 | 0 |
| The same for 250 pairs and 220 s, seed 12 | 13 of 94 | 0 |

With both, the reports of three real runs could revise 1 of their 134 windows. The rules were chosen on those runs.

**They bought that with a weaker promise.** The manual says that a swing which either half sees is listed. Under the rules, a voting half that lied or erred could keep a healthy swing of its area out of the record, shrink a warning by a fifth, or give it a milder kind.
We had reasoned that such an area is faulty, so that P6 does not speak of it. But the promise for pairs does, and a revision costs only bytes. `test_what_only_the_other_half_sees_is_listed_beside_any_other_notice` now holds that promise.

### What is done in their place

Resting standbys report from 1.0 to 1.5 s after a window's end, which is just after its first turn. That turn is usually unspent. While only their reports wait, the leader now keeps it until 1.6 s.
No deadline moves, since their next turn is at 2.9 s. A report that came before the first turn, any other late report and a confirmation by more than f areas do not wait for them.

We made the reports of 1,000 pairs offline, on the new seed 31, and played them through the protocol in virtual time. Each standby was up to 0.5 s late.

| Of 21 windows | Before | Now |
|---|---|---|
| Windows that were revised | 13 | 13 |
| Revisions | 20 | 14 |
| A window's last revision, after its end | 1.1 to 2.9 s | 1.6 s |

The price is that the first standby's news comes up to 0.6 s later. This was not run on separate machines.

### Why the goal of one window in twenty is missed

In those reports, 469 of the standbys' 12,240 differed from their primary's. The first versions lacked 82 of their swings.

| What the first version lacked | Swings |
|---|---|
| A healthy swing that the primary did not report, where no notice was confirmed | 71 |
| A healthy swing that was larger than its confirmed notice | 4 |
| A warning of a graver kind than the primary's, or over a tenth larger | 4 |
| A warning that the primary had too, in a report that differed on another swing | 3 |

- **A confirmed notice cannot stand in for more than it does.** It already tells every healthy swing up to its size. A warning needs its area's own claim, which P6 promises. Warnings alone revised 5 of the 21 windows.
- **Comparing swing by swing, and not report by report,** would spare the last row, and so 2 of the 13 windows. It would list less than the last release did, and was not built.
- **No cheap cause makes the halves differ.** They differ where a swing is near the threshold, as a ringdown fades or the frequency dips after a disturbance. Their levels then decide, and those depend on every sample since each began. Halves that began within 0.1 s of each other differed in 1.8% of their windows, and those that began 2 to 3 s apart in 7.8%. They would have to share their levels, and then a faulty half could blind the other.

## Why the first version was later

We had guessed that the standbys close their windows with the areas. They do not, as they rest until a second later.
But each coordinator called the standbys of all areas that were missing 5 ms after all but f had reported. Those are the slowest tenth, in every window. Their standbys then did a whole close on the same busy cores, and the rounds did not begin until each pair had reported.

A standby is now called 80 ms later, and at once as before if its primary's link breaks. The rounds begin meanwhile, and only the last one waits. It is still called by 0.6 s after the window's end.
The price is 80 ms in the one window in which up to f primaries hang.

| 30 pairs, the seeds 21, 22 and 23 | Before | Now |
|---|---|---|
| Standbys that were called in a window | 2.4, 2.5, 2.9 | None |
| From all but f reports to the first round, in ms | 39, 32, 53 | 17, 13, 16 |

## The round trips

| Stage | It crosses the network | With the leader in the middle site | In an outer site |
|---|---|---|---|
| The reports | Once | 14 ms | 20 |
| Two rounds | Four times | 56 | 80 |
| The read before the append | It overlaps the solve. | 0 | 0 |
| To etcd's leader, its commit, and on to the furthest gateway | Three or four times | 26 to 62 | 32 to 68 |

**The append had a detour.** A coordinator asked the first member, wherever that was, and after one slow answer it stayed with any other. It now returns to the member on its machine, or in its site, within 10 s of that one answering promptly.
Each figure is the median of seven appends of 22 kB, in ms, by a writer in the third site.

| Round trips | etcd's leader is | Through the first member | Through its own |
|---|---|---|---|
| None | anywhere | 7 to 8 | 6 to 8 |
| 2 ms | on the writer's machine | 16 | 11 |
| 2 ms | on the second; the first | 15; 11 | 13; 12 |
| 12, 28 and 40 ms | in the writer's site | 118 | 36 |
| The same | in the second site; the first | 71; 58 | 47; 58 |
| The same, with packets of 1,500 bytes and 0.4 s between appends | in the writer's site; the second; the first | 158; 98; 82 | 47; 63; 78 |

**That explains most of the rise from 7 to 23 ms in one site (NJ40).** An append is about 6 ms of work and one round trip. Moving etcd's leader to another machine adds one, and asking a third member adds another. Round trips of 1 to 3 ms were measured between those machines.
The larger cost with small packets is probably TCP's slow start after a pause, which was not confirmed.

**The lead began wherever it happened to.** The coordinators already measure their round trips to each other. When the cluster starts, one that hears of a peer with shorter ones now waits 0.4 s before it claims. By the table, that saves 30 ms in two starts of three.

## The lead after a cut

There were three causes.

1. **The leader stalled.** A returning area offers all its reports of the last ten minutes again. For each offer, the leader read all 2,000 reports of up to 32 windows, to find those that repeat their primary's, and it did not count that as work. It now reads only those that were offered, counts them, and takes the offers of a tenth of a second together.
2. **A follower that was just back took one lost heartbeat for a failure.** For a minute it now gives the leader a second for each window, and then goes by the ledger. Other followers give that second only while they hear its heartbeats, so they replace a dead leader as fast as before. They do the same after a takeover, since the links to the lost areas end at different times for each coordinator.
3. **The lead followed whichever coordinator the returning areas reached first.** A peer now counts as better placed only by the areas that it has heard for 10 s.

| | Before | Now |
|---|---|---|
| 1,000 pairs in virtual time, with a site cut off for 60 s: the leader's processor time for late reports in the next 23 s, under a profiler | 8.6 s | 1.9 s |
| The same: its steps of over 0.25 s; changes of the lead | 4; 1 | 0; 0 |
| Twelve simulated cuts, each followed by 2 to 10% loss for 20 s: changes of the lead; cuts with more than one | 8; 2 | 2; 0 |

The two changes that remain are those of a leader that was itself cut off. `bench simulation` now ends each plan with such a cut, and counts a second change as a breach.
The price is that a leader which dies within a minute of a cut is replaced after 1 s, if every follower was cut off from it. That is the usual case with two centres.

We weighed giving every leader that beats a whole second, at all times. A leader that is cut off from the areas alone would then cost over a second.

## What still stands in the way

- With 1,000 pairs, [most windows are still revised once](#why-the-goal-of-one-window-in-twenty-is-missed) while the grid rings.
- **etcd's leader is never placed by distance.** In the next run on separate machines, the middle site's coordinator led, and etcd's leader sat in the furthest site. The append took 70 ms, of which 56 were its two round trips of 28. With etcd's leader in either other site, they would take 24 at most. Each keeper could report its round trip to a majority, and the leader could hand over to one whose is clearly shorter. That was not built.
- After a failover, the lead stays wherever it lands, which can cost 30 ms. Moving it back would be a change of the lead with no fault.
- In that run, the lead did not change, but a follower tried to claim it twice, and lost only because a record landed first. That was not traced.
- The last round waits for the slowest machine's areas, which reported after 180 ms where nine tenths had after 93.
- A standby that rests still costs over half as much as its area, though not while a record is being made.
