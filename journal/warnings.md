# When a swing is a warning

## The problem

In 0.3.0, 7 to 12% of a healthy event's windows had a groundless warning at 40 areas, and a quarter or more at 400.
Listing them showed three causes.

- **Load noise sustains a local mode.** One at 1.2 Hz and 5.5% holds 5 to 12 mHz for ten seconds now and then, and
  its envelope looks steady. Every area has such a mode, so the chance grows with the roster.
- **The memory passed the mistake on.** One such warning before a fault stood for 30 s, at the ringdown's 368 mHz.
- **A drifting clock** shifts an area's frequency, which made a `split` notice.

## Options measured

Each area's swings and fits were stored for 54 grids of 40 areas, 10 of 400, and 22 traps, and each rule was replayed
on them. `split` notices are not counted here. A dangerous window is *masked* if nothing in its record warns.

| Rule | Groundless, of 864 at 40 areas | Of 160 at 400 | Masked, of 646 |
|---|---|---|---|
| As in 0.3.0 | 23 | 40 | 11 |
| Sure by 3.5 standard errors, for 2.5 | 19 | 39 | 11 |
| At least 5 times ambient | 9 | 32 | 11 |
| Seen twice, unless 10 times ambient | 11 | 28 | 13 |
| Lasts 16 s | 10 | 8 | 29 |
| No warning where a mode of that size is certified healthy | 22 | 39 | 23 |
| Evidence of 100 s times the root of the roster, with the two repairs below | 4 | 4 | 11 |
| **The same, but less below 1 Hz** | 5 | 4 | 7 |

The first guess was to raise the number of standard errors with the roster. That did nothing, because the errors are
not the fault: the envelope really is steady for a while. What tells the two apart is how long it stays so, and how far
above ambient. *Evidence* is the seconds times the square of that ratio, which is the swing's energy against the noise.
A loud swing has enough at once.

The same threshold at every frequency masked a 0.35 Hz mode at 2.7% on a second set of seeds: 19 windows against 7.
Slow modes are shared by all areas, so more areas do not give more chances of a false one. With the threshold lowered
below 1 Hz, that set had 7 masked again, and its groundless windows went from 31 to 17 of 864 and from 49 to 4 of 192.

Two repairs won back masked windows. A healthy fitted mode no longer overrules the envelope if a poorly damped one lies
beside it. And a warning that was given is kept through a dip, since a beat with a ringdown halves a swing for a moment.

## Letting a certified mode overrule a minority

This looked like the obvious cure, and it lost. It removed 1 groundless window in 160, and it doubled the masked ones.
A plant or a small island that grows at nearly the frequency of a healthy inter-area mode is just the minority that
must be heard. Limited to `poorly_damped` notices it masked nothing more, and removed 3 of about 2,000 windows. That is
not worth an exception to P6, so a certified mode never changes a notice.

## Wrong clocks

The replay left `split` notices out, so the first full run was a surprise: 7.4% had only fallen to 6.2%. Two thirds of
the rest were areas whose clock drifts by hundreds of parts per million. Such an area still follows the grid's changes
in frequency, and an island does not.

| Follows the grid's change to within | Wrong clocks' windows cleared, of 116 | A true small island's windows lost, of 138 |
|---|---|---|
| a half | 94% | 29% |
| a quarter | 83% | 16% |
| a sixth | 76% | 9% |
| a tenth | 59% | 3% |

A fifth was chosen. An island is told in most windows, which is enough for its alarm, and its swings have their own
notices in all of them. The test is not applied to more than f areas.

## What it costs

A local swing of 6 times ambient becomes a warning 10 s later at 40 areas, and 48 s later at 400. It is an `oscillating`
notice meanwhile. On 17 traps with a new seed, silent windows went from 18 to 17 of 1,828 and masked ones from 29 to 35.
All six were of `lone_plant`, one area's mode near 0.8 Hz that grows from about 5 mHz. So the threshold below 1 Hz now
falls with the fourth power of the frequency, where the table has the square. On that seed `lone_plant` then had 25
masked windows, against 28 with the square, 24 with no threshold at all, and 27 in 0.3.0. In the replay it cost 4 and 2
more groundless windows of 864. The alarm on the ISO New England event did not move.
