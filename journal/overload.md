# Answering when machines are too slow

## The problem

An area's cost doubles in a ringdown, so a cluster that is sized on a quiet day fails when it is needed. Release 0.3.0 failed all at once.
With 400 areas on 4 cores it answered 0 to 2 of 36 windows. On 2 cores, 27 to 33 windows got no word within 4 s, which breaks P3.

| Cause | Rule now |
|---|---|
| The services got one share each among hundreds of busy areas. | Areas lower their priority. |
| Rounds queued behind the next window's fits. | At 2.7 s, or at once if over f areas are behind, the leader publishes the certified medians. P4 rests on the witness rule, not on the solver. |
| Late areas skipped different windows, so none had a quorum. | A late area skips its fit, never its window. |
| Standbys deposed a leader whose areas were slow. | The wait for progress includes the time that the reports took. |
| Each miss, and each slow area, ordered a refit by every area. | No refit of a window during or before an overload. An area that reports after the record is no reason for one. |
| The leader gave up on votes after 0.6 s. | It waits until 2.7 s, but only if the missing votes could publish a mode. |

## Which fits to leave out

The first prototype had every late area skip the odd windows, with their detection. That halves the answers at best, and leaves half the
windows without notices. It also needs all areas to agree that they are late, and those that the scheduler runs first never are.

[Confirming a fit](turns.md) gave a better way, with no state. An area reads the clock between detection and the fit. After 1 s it fits only in its
turn, and after 1.5 s not at all. A fit that was done is not wasted, since it can be confirmed for three windows, so the votes build up to a quorum.
On 3 cores this answers 23 to 26 of 30 windows. The prototype was not run again at that size; its ceiling is 15.

## Priority

Single runs of 18 windows, 400 areas on 2 cores:

| Areas' scheduling | `missed_deadline` | Records with notices | Slowest record |
|---|---|---|---|
| Niceness 10 | 7 | 11 | 3.5 s |
| Niceness 10, and time slices of 40 ms | 8 | 10 | 3.7 s |
| **Niceness 19** (on a slightly cheaper build) | 0 | 17 | 2.8 s |

At niceness 10, 200 busy areas on a core still outweigh a service twenty times. But at 19, one ordinary busy program would starve a small cluster.
So the niceness follows the number of areas: together they weigh as much as four ordinary processes, as far as Linux's range allows.

We expected long time slices to save cache misses, by letting each area finish. On 32 cores they took 4.68 cores against 4.47, at the same p99.

## The wait for a silent leader

At 1,000 areas on separate machines, a live leader was deposed twice. We did not reproduce that, and changed three things that could cause it. A
heartbeat used to leave after the step of the solve that fell due with it, and now leaves before. The wait for progress follows the reports' time. And the
wait for a heartbeat follows the cluster's size and the leader's longest gap in the last minute.

At first any gap under 0.5 s counted. A short pause of a small cluster's leader then slowed the next failover, and the worst delay in
`bench failover` rose to 0.90 s. Now a gap counts only if the cluster's size can explain it. On seeds 2000 to 2099 the worst is 0.78 s, as in 0.3.0,
and storms break no promise. One run of 1,000 areas on one machine kept its leader through solves of up to 1.2 s.

The price at 1,000 areas is 0.05 s more for a leader that really is dead, and up to 0.3 s more just after it has been very busy. The goal of 1 s
there has not been shown.
