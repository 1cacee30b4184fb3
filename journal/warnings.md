# When a swing is a warning

There were two designs. The first counted evidence against the ambient level. [The second](#a-test-on-the-swings-own-scatter) replaced it.

## The first problem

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

## A test on the swing's own scatter

The evidence rule left a groundless warning in 5% of windows at 40 areas and 11% at 400, and at 1,000 areas it raised a false emergency
after a tone stopped. We stored each area's signals and fits for 102 grids and about 20 traps, and listed every false warning. There were four kinds.

| Cause | What showed it |
|---|---|
| A tone at another frequency | A frame of one cycle hears a tone 0.1 Hz away. A blend at 0.217 Hz was given the level envelope of a tone at 0.262 Hz, over 69 s. The phasor turned all the while, but only its size was read. |
| Load noise, or two modes that beat | The trend's error assumed that frames err independently. Noise moves a mode in a random walk, and the ambient level is capped far below a local mode's real motion. |
| A fit of the first seconds after a fault | Close modes blend into one that is poorly damped, and the memory kept it for 30 s. |
| Wrong clocks | A fifth of the grid's change is nothing while the grid is steady. |

Load noise moves a mode's phase as much as the log of its size. So the scatter of both measures the random walk, and needs no ambient level.
These are the windows in which some area's envelope gave a warning, on 84 recordings.

| Rule | Groundless | Right |
|---|---|---|
| Under 3% by 2.5 of the old errors | 81 | 857 |
| And the phasor does not turn | 32 | 856 |
| Under 5% by 5 of the old errors; by 10 | 32; 20 | 842; 768 |
| Under 5% by 4 errors from the scatter; by 5; by 6 | 12; 6; 1 | 831; 815; 780 |

The first design had found that more standard errors did nothing. That was true only of the wrong errors. The new ones worked at
every frequency, so the evidence rule and its fourth power went. Taking the stretch with the least error, in place of the longest, won back most of the right windows.

Three older mechanisms then cost more than they gave.

| Taken out | False warnings | Dangers with no warning |
|---|---|---|
| The cut at a jump of the phasor | 4 more at 400 areas, until the limit on smoothing below | `lone_plant`: 3, from 10 |
| Four cycles of trend | 1 more | Simulated grids: 10, from 19 |
| Keeping a warning through a dip | 3 fewer | 1 more |

We also took out the slow view's trend for swings under 0.4 Hz, as no trap or grid missed it. That was a mistake: a steady tone of 6 times ambient at 0.2 Hz then
had a warning in only 73 of 240 windows. It is back, for the time since the last disturbance alone, and that tone has 239.

**Smoothing makes noise look like a swing.** Real mains with a switching load still gave 473 windows with a warning, at 2 to 5 Hz. A smoothed
frame of 4 s passes a narrower band than a 5% mode has there, so no noise can fail the test. Smoothing now stops at such a mode's decay time, which
is 3.2 cycles. That left 103 windows, and none from the envelope at 400 areas. That grid's 17 alarms fell to 6, and its 4 emergencies to none. It was tuned on.

### What lost

- **No exponential at all.** We chose the stretch by its scatter alone, which needs three fewer constants. `lone_plant` had 3 masked windows, but smoothing turns
  an onset into a clean growth. False warnings rose from 12 to 63 of 1,320. The median step, and giving growth no credit, brought them only to 41.
  `bench detection --scatter-only` runs it.
- **Student's correction.** It is the honest way to treat an error from three cycles, and it cut the false warnings of a loud, noise-driven mode from 70 windows to 18.
  But a swing at 0.06 Hz waited one more cycle, and 34 windows had no warning in place of 20. So the false rate below 1 Hz is measured, and is far above the nominal one.
- **Waiting for a second fit.** False warnings fell from 23 to 11, and 8 more dangerous windows had none. The goal was met without it.
- **A memory only as long as the warning had stood.** False warnings fell from 23 to 16, but 58 more dangerous windows had no confirmed warning.

### Clocks, again

An area now follows the grid if it strays from the grid's change no further than other areas do, times a factor. Their figure is the one that more than f of them reach.

| Factor | Wrong clocks told, of 132 windows | A true island told, of 150 |
|---|---|---|
| A fifth of the grid's change, as before | 37 | 136 |
| 1 | 63 | 139 |
| **2** | 5 | 131 |
| 3 | 1 | 114 |

Liars could lift that figure to the one furthest honest area's, and so hide a small island. It is now at most twice what more than 2f areas reach.
The table was measured before that limit.

### Doubts

Of 127 windows that doubted a well-damped mode, half had a peak of barely f + 1 votes, at a frequency where no swing was seen. That is load noise
on local modes. Not listing such a peak left 62, and cost one of 410 doubts about real dangers. But on the outside cases it hid two true modes of 2.3%, which few
areas see, so it was taken back. Asking also that the votes be half an error under 5% left 24, and cost 54 doubts about real dangers.

## The rule at release 0.7.0

### When a swing is a warning

Load noise can keep a healthy mode swinging for some seconds. So a swing is only `oscillating` until its envelope, or the area's fit, reads a damping under 3% that is far under 5%:
by 4.3 standard errors for one area, and by 5.6 among 1,000.

- Growth needs three cycles after a disturbance.
- Under 0.09 Hz, where a grid wanders, a trend needs five cycles. Above 12 times ambient, it needs fewer in proportion.
- A swing above 5 Hz, or mainly in voltage, needs only 3 s and three cycles, unless it is halving within 14 s. A fast one in frequency alone must also turn the angle by 2.5 mrad.
- A small harmonic of a larger swing is no warning.

A warning stands for up to 30 s while a disturbance hides the trend, unless the swing halves. A certified mode never overrules it, as a plant can swing at a healthy mode's frequency.
