# Naming a swing's source

## The problem

The first design named the areas whose frequency phasors stood furthest from the others'. On 14 forced
oscillations from two outside simulators it was right twice and wrong five times. On a mode's frequency
the far end of the mode swings most, so frequency alone cannot tell.

## What an area measures

Dissipating energy flow ranks the source first in 12 of those 14. Both misses are exciter faults, and the
source there is not merely second: it is among the largest *sinks*. Of 36 further exciter cases, generated
for tuning, it missed 13. An exciter modulates voltage, the loads turn that into swings of power, and every
machine damps them, the guilty one included.

The same tables showed what does stand out. A passive machine is a voltage behind a reactance, so its
Mvar fall as the voltage rises. At the forcing machine they rise with it, in all 36 cases. So we tried
energy flow plus k times ω ΔQ Δln V / 2, on 368 windows of 92 tuning cases (69 exciter, 23 governor):

| k | Exciter right, wrong | Governor right | Someone named with the source's PMU removed |
|---|---|---|---|
| 0 | 168, 6 | 92 | 22 |
| 0.5 | 254, 4 | 92 | 17 |
| 1 | 257, 4 | 92 | 19 |
| 1.5 | 263, 0 | 92 | 37 |
| 2 | 266, 0 | 88 | 39 |
| 5 | 255, 0 | 88 | 44 |

A weight of 1.5 removes the one wrong case, in which a neighbouring unit's regulator answers a 0.22 Hz
swing, but doubles false naming when the source is unmetered, which is common on real grids. We kept 1,
which also needs no constant. On 59 cases generated apart and never tuned on, it names 54 rightly and
none wrongly; plain flow, told the frequency and start, ranks 42 first. The tuning cases that remain unnamed are
exciters near a mode, where the two terms cancel.

The largest flow in either direction would need no sign, but in three of the first six exciter cases it is
an innocent sink.

## From flows to an area

The outside cases meter plants, where the largest outflow is the answer. ISO New England's event meters
lines, and there the largest flow is an *inflow*, 2.4 MW rad/s at Sub 2 from beyond the metered grid. Net
outflow names Sub 10, whose feeding line has no PMU (0.3). So an area's supply is what passes through it,
less what the strongest other area could have sent it. Sub 2 then wins by 9. Inflow counts only up to
three times what is passed on, or a plant that merely absorbs would look like a point of entry.

| Margin, least share of the largest flow | Simulator right, wrong (of 1,284) | Named in pure load noise (of 150) |
|---|---|---|
| 2, 0.1 | 1,035, 58 | 35 |
| 3, 0.1 | 1,007, 25 | 15 |
| 3, 0.2 (chosen) | 1,006, 24 | 11 |
| 4, 0.1 | 969, 15 | 10 |

Of the 24, 13 are from a grid whose mode is undamped with no one place to blame. Requiring the
winner to outweigh all others together did no better than the higher margin. Load noise also made lone
areas name themselves, for swings of 4 to 5.7 times their ambient level, so those need 8.

A short circuit during a tone was named in its place in 4 of 180 windows: it is a real source, once. Counting
a flow only as far as it goes on in the last quarter of the span raised right answers from 320 to 328 of
360, at 0.2 ms an area. Wrong ones stayed near 1%.

## Liars

Always taking the far end's reading lets one liar frame any neighbour. Taking the worse of the two
readings stops that, but one neighbour's large lie still hid the source in every window of 120, and took its place in
24. Setting aside an area that its far ends contradict, its worst line not counted, brought that to 109
right and 1 wrong. Directions and far ends are applied by the coordinator, since an area that chose its own far
ends could accuse anyone.

Flows follow the fixed part of a report, and are read only for swings that are driven. As fixed
fields they would have added over 1 kB to every report of a quiet night. Weighing only the 64
areas with the largest flows halves the cost at 400 areas, to 5 ms.

## Wrong names, and the rules that replaced the first ones

Operators are told to phone the source, so a wrong name is worse than none. Four kinds were found. Lines that carried
only noise had a source in 43% of windows. Two lying neighbours made an honest area a corroborated source. Mixed current
directions named a sink. And a bystander was named where the source had no PMU.

**Noise.** A flow now carries a standard error, from the amplitudes beside the swing. The table gives windows named
rightly of 504 outside ones (plain; with a brake's ringdown added), false names in 300 windows of noise, and right names
in 60 simulated windows with a short circuit every 36 s.

| Noise is read | Errors needed | Outside | Noise | With short circuits |
|---|---|---|---|---|
| not at all | | 485; 411 | 130 | 55 |
| on both sides, over the better of the two spans | 3 | 470; 375 | 6 | 44 |
| on both sides, as a lower quartile, over 28 s | 3 | 476; 366 | 11 | 39 |
| above, over the better of the two spans | 3 | 469; 388 | 3 | 53 |
| **above, over the last 7 s** | **2** | 476; 394 | 3 | 55 |

Our first guess, both sides over 28 s, lost half of the simulator's windows. Below a swing lie the common fall and the
slow modes, and a short circuit anywhere in the span fills every bin. The chosen one is also the cheapest. It replaced
the rule that a lone area's swing must be 8 times its ambient level.

**Liars.** Naming an area by its neighbours' word is safe only if more than f neighbours agree, and no area has 40
neighbours. So that rule went, and a far end can now only lower a supply. The price is that a source which denies it is
no longer found: 0 of 360 windows, from 322. We also tried to delete the rule that sets a contradicted area aside. A
neighbour that claimed the swing was then named in 55 of 360 windows, through lines that only it meters, so the rule came back.

**Energy from outside.** The factor of three on what an area passes on existed for ISO New England alone. Now an area's
supply is never more than it sends on, and inflow only shows that this energy cannot be from other areas. Sub 2 wins by
3.9 in place of 9, and an area with a large sink and a small supplier is no longer a point of entry.

**No PMU at the source.** The winner was compared with the largest single flow. It is now compared with all that the
others absorb. True sources that were named supplied 0.27 of that or more. Bystanders supplied 0.68, 0.22, and then under 0.1. The limit is 0.25.

**Directions.** Five terminals that all draw power were taken for plants counted inwards. But five load substations that
meter their incoming lines look the same. Requiring both readings of such areas to name one source failed a plain grid
with one importing line. So the winner must not be in doubt itself, and the other reading must not name someone else.

On 288 windows of 36 cases that were generated after all this (right, wrong):

| | Before | After |
|---|---|---|
| As recorded | 267, 8 | 257, 8 |
| The source has no PMU | 0, 42 | 0, 20 |
| The same, with a ringdown | 0, 40 | 0, 8 |
| Half of the currents reversed | 82, 23 | 79, 0 |

**Still wrong.** In one case a forced governor's own plant absorbs energy, while a neighbour supplies more than all the
rest. Where exciters are forced, a neighbour's regulator can supply energy as well. No rule on flows can tell those
from a source, because they do supply the swing.

## Bystanders after a short circuit

Two runs of a faulted cluster had three windows that named a wrong area, each 1 to 13 s after a short circuit. We took them for new, but the rule and the flows were those of 0.6.0,
and the one window that a replay reproduces is wrong in 0.6.0 too. Each had its own cause.

**The source had no flows.** It was silent on the cluster. In the replay its far ends contradicted it, so it was set aside. An area two lines away then won with a supply of 0.45 kW rad/s,
while the source's neighbours read 3.1 coming out of it. Now nobody is named if more comes out of an area without flows than the winner supplies. This rule can only take a name away.
A liar can use it to hide a source, as it already could by claiming to absorb. It cost no right window in the replays below.

**One clear flow vouched for a whole supply.** A neighbour of the short circuit sent out 69 with an error of 22, while its line from the fault read 0 with an error of 612.
Now the supply itself must be twice its standard error, which is that of all the area's flows together. A replay of that window fell just short of the margin, so the test holds its figures.

| Rule | Right windows in ten replays | Right outside windows, of 112 | ISO New England is first named at |
|---|---|---|---|
| Before | 270 | 92 | 60 s |
| **Both rules, with two standard errors** | 264 | 92 | 60 s |
| Three standard errors | not compared | 84 | 68 s |

The third window is [SO60](bugs/so60-short-circuit-misleads-the-source.md), which ended when both spans had to name the same area. So did [SO61](bugs/so61-unstable-mode-gets-a-source.md).

## The rule and its figures, at release 0.7.0

### The method

For each swing that it detects, an area reports its eight largest flows. Let ΔP, ΔQ, Δθ and Δln V be the complex amplitudes, at the swing's angular frequency ω, of a
terminal's active power, reactive power, voltage angle and logarithm of voltage. Its flow is

```
½ Re(ΔP (jω Δθ)*)  +  ½ Re(ΔQ (jω Δln V)*)  +  ½ ω Re(ΔQ (Δln V)*)
```

The first two terms are the dissipating energy flow (Chen, Min and Hu 2013). The third term finds faulty exciters, whose
own machines often absorb energy. The flow is calculated over the last 28 s, and again over the last 7 s (or three cycles).
Its standard error comes from the noise at five frequencies above the swing.

An area's supply is the energy that it sends out and cannot have received from other areas. Where a line is measured at both ends, each end is credited
with the less favourable measurement. An area is set aside if several far ends contradict it. An area is named if all of these hold over both spans:

- It supplies three times as much as the next area.
- It supplies at least a quarter of what all the others absorb. Otherwise the true source is probably not metered.
- Its supply is over twice the standard error of all its flows together.
- No area that sends no flows, or is set aside, supplies more by its neighbours' measurements.
- No neighbour is unheard, unless the area meters their line itself. An area is unheard if it is silent, or sees the swing and sends no flows. So is one whose four places hold other swings, and it is taken to swing as much as the least of those.
- It is corroborated, or else no corroborated area would be named in its absence.
- It is corroborated, or else no unheard area has a larger swing in MW.
- If its swing is under 7 times its ambient level, it would also be named if every area that sends no flows were unheard.

An unconfirmed notice gets no source if only some of the areas' readings of a swing match its frequency, since a liar can choose that frequency.
While any area is unheard, energy that arrives from an unknown place does not count as an area's supply.

[The journal](source-location.md) gives the trials behind these rules.

### Measured

`./run bench outside_sources FOLDER` is told each swing's frequency, and looks for its source. The table counts 112 windows of 14 governor and exciter
faults, on three grids simulated with ANDES and TOPS. Such cases were used in tuning.

| Case | Right area | Wrong area | None named |
|---|---|---|---|
| As recorded | 94 | 0 | 18 |
| The source has no PMU | | 0 | 112 |
| Half of the currents are measured inwards, and no `lines` say so | 35 | 0 | 77 |
| Each area has three plants | 93 | 0 | 19 |

On 36 harder faults, which were not kept, release 0.5.0 named the right area in 257 windows and a wrong one in 8, and a wrong one in 20 if the source had no PMU.
So 36 were made afresh for 0.7.0: nine exciters and three governors on each grid, at random plants and from 0.2 to 1.6 Hz. It names the right area in 279 of 288 windows, and never a wrong one, even if the source has no PMU.
They are other cases, and may be easier, so this shows no gain over 0.5.0. Fleets whose PMUs also meter inner lines do worse: see [SG1](bugs/sg1-energy-counted-at-each-station.md) and [SG2](bugs/sg2-source-behind-an-unmetered-line.md).

`./run bench sources --seeds 300 330` tries 180 windows on 30 grids of 40 areas from our own simulator. In the scenario `forced`, a short circuit
strikes every 36 s. Each cell counts the windows with the right area, a wrong area, and none.

| Case | `forced` | `limit-cycle` |
|---|---|---|
| With `lines` | 154, 0, 26 | 180, 0, 0 |
| Without `lines` | 124, 0, 56 | 132, 0, 48 |
| A lying neighbour claims the swing, or blames others | 152, 0, 28 | 174, 0, 6 |
| The source lies, and denies the swing | 0, 0, 180 | 0, 0, 180 |

Both benchmarks give the rule every area's flows. The whole estimator [names fewer sources](bugs/pc5-neighbour-named-as-source.md), since an area that sends no flows can leave the question open.
