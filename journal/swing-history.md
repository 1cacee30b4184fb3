# Judging a swing by its history

## The problem

Release 0.3.0 asked each area whether one window agreed with the seconds before it. That removed most wrong
answers, but `model_fails` became a large cause of misses, a quarter of all windows doubted a healthy mode, and
tones were still published as modes. Nobody knew which gate did what.

The figures below come from replaying the coordinator on stored votes: 341 simulated grids followed for 40 s, with
a tenth of the areas calming or silent; 23 traps at 24 areas; and the outside field cases. They are tuning figures.
[docs/accuracy.md](../docs/accuracy.md) has those from new seeds. Storing the votes once made a trial take seconds, and `bench gates`
does the same for the simulated grids.

## What each gate of 0.3.0 removed

With every gate, it published 7,200 right and 14 misleading modes on the grids, 54 wrong of 6,598 on the traps,
and 4 wrong of 62 on the field cases.

| Gate | Right, grids | Wrong, grids | Right, traps | Wrong, traps | Wrong, field | Outcome |
|---|---|---|---|---|---|---|
| Forced or natural | 746 | 310 | 806 | 341 | 76 | Kept, and rewritten |
| Error over 3 points | 271 | 8 | 443 | 38 | 2 | Kept |
| Error over 0.025 Hz | 16 | 3 | 2 | 0 | 0 | Tightened to 0.02 Hz |
| A tone beneath a ringdown | 43 | 42 | 40 | 9 | 0 | Kept |
| Phases that travel | 8 | 29 | 57 | 3 | 8 | Kept, and used more |
| Growth that slackens | 0 | 0 | 0 | 34 | 0 | Kept |
| Area: drift within the span | 6 | 0 | 179 | 5 | 0 | Kept, but history can overrule it |
| Area: agreement with the lead | 51 | 0 | 255 | 27 | 0 | **Deleted** |
| Area: a second fit, before the onset | 44 | 0 | 31 | 3 | 0 | **Deleted** |
| A `sustained` notice marks a tone | 34 | 0 | 0 | 0 | 0 | **Deleted**. Liars and one honest area could plant it. |
| Harmonics | 0 | 0 | 0 | 0 | 0 | **Deleted** |
| Modes too close; a second camp | 1; 12 | 0 | 0; 24 | 0 | 0 | Kept: they are for attacks |

The two deleted checks of the areas took 13% of the fit's time. They are in `area/check.py` at 894917f.

## What was built

**Nearly every modulated tone was published in a recording's first windows,** or from a track that began there. Switching on had rung
the real modes, so the tone was "in company", and a lone decay was natural by default. Now a swing is natural only if something rang
it. Where no area saw an onset, it must be a standing wave, or decay by 20 standard errors. That took the three modulated traps from
over 20 wrong to none, without the lead check. Allowing company at a quadrature of 0.15, or a decay of 12.6 errors, brought 23 to 26 back.

**Most other wrong modes were wrong in frequency, and were rough.** A logistic regression over 20,749 readings found two features: the error
in hertz, and the distance from the track's sharpest reading. Dropping the worst 3% by those removed three quarters of them, and 14 answerable ones.
So a fading swing's distance from its sharpest reading is added to its error. The same rule stops a tail that load noise sustains, and takes
it out of the record. With the other changes, the traps went from 54 wrong of 6,598 to 23 of 7,595, and the controls from 88.5% to 93.1%.

**Estimates from 5 s.** Votes from a 5 s span gave a first right damping after 7.7 s and not 9.9 s, but three more were too safe, as a short span can
hide a second disturbance. Their error is therefore widened by half. With the gates that followed, the median is about 8.4 s.
The area's state stays `disturbance_in_progress`, so detection and an older coordinator behave as before.

**The veto.** The scatter was taken between quartiles, and with under 5f witnesses a liar sat on one. It is now the narrowest span that holds as many votes.

**Doubts.** Most were rough readings of load noise. They are listed only if over f areas see a swing there. That took windows with a groundless
doubt from 18.7% to about 5% in the replay. Dropping died-away modes even where areas still see a swing gained 0.7 point, and left 5 more dangerous windows with no warning.

**Honest exclusions** were mostly single false pulls, by areas that blurred two modes, and nearly never twice running. One such pull now
costs the area its say, and adds suspicion. Letting votes stray by 13% of the damping cleared more honest areas, but let a forger go unnamed; 8% does not.

**A second camp** refused 1.7% of answerable modes with no attack beyond the budget. Every one that was examined lay above 1.5 Hz, where different plants
have modes at one frequency. There it now withholds that mode alone.

## Three constants that served one recording each

| Was | Is |
|---|---|
| `BROAD_AND_FAINT`, an error floor set on one ringdown | An area multiplies its error by its misfit. The coordinator adds a term that grows with the square of the damping, which took misleading modes from 46 to 31 of 20,800. |
| `LEAST_SPARE`, six degrees of freedom | One for each power of the noise that is learnt |
| `PASSED_ON` | Gone with the old rule for sources: [source-location.md](source-location.md) |

## What failed

- **Correcting the low bias.** Dampings over 9% read about 0.4 of an error too low. Scaling each vote up by 2 to 4.5% of itself for each point of
  its error lost 1 to 6 points of `damped`, because it scatters the votes, and doubled the wrong field readings.
- **Tuning the fit for `damped` grids.** A third channel, a tighter prior on decay rates, keeping half of a mode's own prior, rougher votes and a lower bar
  for poles each moved them by about a point. Those misses are the votes' own error, which two channels of one area cannot lower.
- **A smaller error.** Halving the allowance for modes that few areas see answered 0.1 point more, and took the traps from 53 wrong to 81.
- **A gate of a quarter of the damping** for heavily damped modes gained 1.6 points of `damped`. It also published votes that span 11 points.
- **Asking every rough, travelling reading for an earlier one** halved the wrong traps again, and delayed the first right damping by 1.9 s. Only
  phases that are far from any line are asked now, which is enough for a tone that starts just before a fault.
- **Forgetting a tone once the ringdown falls to 0.6 of it.** A ringdown out of phase hid one, and its blend was published 24 times. It is 0.4.
- **Remembering rough tones,** with errors up to 3 points, removed 4 of 9 misleading modes beside tones, and cost 1.3 points of the answers there.
- **Removing the areas' check altogether,** once the misfit widens the error, is nearly free: 22 wrong traps for 19, and 3 field readings for 2. Wrong answers come first.

## Not done in 0.4.0

A limit cycle is no longer called forced if its growth was read, but it is not certified either. The simulator's is a tone whose size follows a
logistic curve, and its phases travel like any tone's, so nothing at the coordinator can part the two once it is level. It is most of what is still
missed outside the `damped` and `faint` grids. A faint mode that load noise sustains from its first window has no sharper reading to be held against.

## On new seeds

The answered share gained less than on the tuning grids: 1.8 points on the core, and 0.5 on every family. A first set of new seeds showed 32 misleading
modes for 0.3.0's 8, of which 24 were one hidden tone. That was mended, and those seeds were not reported. Three things are worse than in 0.3.0.

- Ranges on `damped` and `faint` grids hold the truth 89 times in 100. The misses that were examined were mostly local modes of about 25%, whose votes the deleted floor used to widen.
- Forgers are named later: 45% of those that add 10 points within five windows, as the first 12 s are not judged.
- In the trap with a step in damping, honest areas were excluded 126 times, against 16. The likely cause is that a mode which its history passes is still used to judge them.

`bench gates --seed 8000` gave, a few changes before the end, these right and misleading readings removed: forced or natural 149 and 318; too uncertain 229 and 10;
a tone beneath a ringdown 18 and 12; phases that travel 15 and 9; a fading swing 11 and 0; a blur 3 and 0; the areas' check 2 and 0. The last three earn their place on the traps and the named scenarios.

## A rough mode's range

It was first cut to three quarters of the 95% interval, so that more ranges would be narrow enough to be useful. On 44
`damped` and `faint` grids, those ranges held the truth 88.9 times in 100, against the 95 that a record promises. With the whole
interval they hold it 91.4 times, and the share under 10 points wide falls from 36 to 25%. We kept the whole interval, which
also needs no constant. The rest of the shortfall is all on `damped` grids.

## Origins in place of flags

### The problem

Release 0.4.0 kept three flags and a list of dampings for each swing, and had four known wrong answers. A tone that started after a fault
was natural for a few windows. One that faded after a fault read about 2%. A mode beside a tone that had stopped read too low. A faint tone on a mode caused
most wrong trap readings. No limit cycle was certified. `bench/traps/tones.py` has five traps for these. The figures here are from replaying
the coordinator on stored votes: 457 simulated grids of 40 areas with a tenth calming or silent, 420 trap recordings of 30 areas, and the field cases.

### The two designs

The first is `certify/kind.py` at cdabcc8. The second gives a track one origin, keeps each reading's amplitude and phases, and remembers tones apart from tracks.
Both ran on the same votes. The second was designed on about 70% of them. The rest was then run once, and led to two more changes, so the last
column is a tuning figure too.

| | Unseen: flags | Unseen: origins | All: flags | All: origins, final |
|---|---|---|---|---|
| Answered: every family; `near_zero` | 87.1; 86.7% | 89.2; 98.0% | 86.8; 88.2% | 89.4; 96.0% |
| Answered: core | 95.0% | 95.0% | 95.3% | 95.3% |
| Answered: `limit_cycle` story; `limit-cycle` scenario | 0%; not run | 0%; not run | 0; 22% | 4; 75% |
| Misleading on the grids | 15 | 16 | 25 | 23 |
| Shared traps: wrong (too safe) of those published | 20 (0) of 3,033 | 20 (4) of 3,041 | 72 (11) of 10,006 | 37 (6) of 9,861 |
| `model_check` traps | 17 (5) | 0 | 26 (6) | 1 (1) |
| `tones` traps | 80 (58) | 1 (0) | 269 (214) | 59 (47) |
| Controls answered | 96.1% | 96.3% | 95.7% | 95.5% |
| Field: wrong of those published | not run | not run | 3 of 157 | 3 of 130 |

The second is kept. It is not smaller: it has about 150 more lines and two more named constants, though several bare numbers of the first got names.

### What each part earns

Each was taken out in turn, on all the votes.

| Part | Without it |
|---|---|
| A travelling swing that fades slowly is no mode | 130 more wrong on the `tones` traps |
| A doubtful tone widens the interval over it | 22 more wrong on the traps. Withholding instead cost answers in 0.4.0. |
| A rough mode under 4 mHz was not rung | 16 more wrong on the traps, and 17 more right field readings. Such modes read a whole error too low in the median. |
| A swing that outgrows its own damping came later | 7 more wrong, and 170 fewer tones named |
| Allowing for noise in the phases | 1.6 points less of `near_zero`, and 2.8% fewer trap readings, but 18 fewer wrong fading tones |
| A steady swing is a tone however it began | 16 more misleading modes |
| A rough mode beside a tone is withheld | No change in wrong readings, as the low ones stay within three errors. It is for the ringdown after a tone stops, which read 2.6 to 4.5% for 6.3. |

Judging a rung swing by its sharpest agreeing reading replaced three special cases for rough ones. The old mean of all readings was a fault in itself: while
the span still grows, each reading holds all the samples of the earlier ones, so the mean only brought back their blur.

Four constants changed nothing that mattered, and went: the size of the companion mode, the steady mean's share of an error, 2.1 errors in place of 1.96, and the factor
on a fading swing's error. The rule for growth that slackens went too. `CLEAN_ERRORS` changes no result here, but only because no case opens on a ringdown with
travelling phases, as a user's trimmed file can.

### Limit cycles

A ramp as the power n of time grows by k^n while its rate falls k times, and an unstable mode has no such limit. So growth is natural once it has doubled
and outgrown n = 2.5. That is all that the votes show. From a quarter of its final size on, a limit cycle's rate fell as 1, 0.70 and 0.28 at 25, 50 and 90% of that size.
A tone turned up along half a cosine gave 1, 0.70 and 0.31. Looser rules buy the one with the other:

| Rule | `limit_cycle` answered | Further wrong tones |
|---|---|---|
| **Power 2.5** | 4% | 0 |
| Power 3, allowing each rate a quarter of its error | 17% | 195 |
| Power 3, allowing half | 41% | 795 |
| Power 6, allowing a whole error | 50% | 1,298 |

The margin is thin: power 2 let one slow ramp through for 58 windows, and asking for four growing readings and not eight gave 116 wrong ones. The benchmark's limit cycles
are mostly past half their size when its first window ends, so they stay its largest miss. The scenario's is seen from the noise up, and is certified.
Slow growth now waits until it has doubled, so the `above_band` trap publishes 72 readings, not 95. The ISO New England swing, which doubles every 6 s, is
now natural in three windows. The rule cannot tell a mode that a machine undamps from a drive that grows at one rate.

### What failed

- **Fitting the amplitude history itself.** A vote's amplitude belongs to the start of its span, so it is nearly constant for 20 s after a fault, and it moves by a third
  as witnesses come and go. It can show a swing that came late, and no more. A ringdown that falls to a level shows in the damping, which drifts down as
  the span grows. Over a tone of 1.6 mHz that drift was 1.2 points, against an error of 1.4.
- **Dropping the companion mode** as evidence of a fault: 2 more misleading modes on the grids and 3 on the field cases, or else 1.9 points of the core.
- **Forgetting a tone sooner,** by the fit's noise alone. That gained half a point at best on the grids with tones, as the noise is what binds.
- **Averaging the agreeing readings** changed 3 wrong readings in 100, and was dropped.
- **Refusing every swing that is first seen late** called 12 more windows of a true mode forced.
- **Allowing for noise in the phases where no onset was seen** published a modulated tone four times in a recording's first windows.

Three faults were found on other data afterwards, and mended. One PMU's phasor always lies on a line, so a load's tone in a mains recording
counted as standing, and was natural. Phases from under three areas now count for nothing. A standing tone that a recording opened on counted as rung, because load
noise had rung another mode; it must now decay by one error. And a tone of 13 mHz at 0.18 Hz was read too roughly to be remembered; any swing over 4 mHz that
was not decaying now is, which removed 4 misleading modes and 17 right ones.

A second set of new seeds then showed the price of trusting standing phases alone. A tone with a quadrature of 0.04 switched on, rang the modes, and was natural at 0.0%
for 14 windows. Asking for a companion mode of like size did not help, since it had one. A rung swing must now lie 0.15 of its 95% margin from zero. That took `near_zero` from 96 to 91%,
against 88% in 0.4.0. Asking ever more of travelling phases had also cost 3 of 39 modes on 24 other field ringdowns, whose true shapes travel. The demand now stays level between
a travel of 1 and 1.5, and 38 are published, as in 0.4.0. The table above is from before these changes, which add two constants.

Of the other constants in `tuning/certify.py`, each was neutralised in turn, in the replay or in `bench attacks --areas 40 --grids 4 --trials 4`. Three changed no result that mattered, but stay:
`LEAST_PENALTY` keeps a penalty above zero, `BROAD_ERROR_PCT` removed two wrong readings, and `APART_PCT` is for attacks beyond the budget, which were not run.

Still wrong: a tone that starts with a fault, stands like a mode and fades (47 of the 59 above); a tone that starts on a ringing mode, for two or three
windows; and a tone on a mode that is too faint for a quorum to see.

### The final rules on new seeds

Nothing was changed after this run. It has 64 grids with the harder events and 81 trap recordings. Both coordinators had the same votes, and the newer one also has this release's other gates.

| | 0.4.0 | Now |
|---|---|---|
| Answered; `near_zero`; `limit_cycle` | 82.8; 94.9; 0% | 84.9; 90.9; 25% |
| Misleading on the grids | 0 | 0 |
| Steady tones published as forced; modes called forced | 76%; 33 | 61%; 39 |
| Shared traps: wrong (too safe) of those published | 20 (2) of 2,786 | 3 (1) of 2,597 |
| `model_check` traps; `tones` traps | 7 (4); 39 (31) | 1 (1); 1 (0) |
| Controls answered | 98.2% | 97.8% |

`near_zero` and the share of tones called forced are worse here, though they were better or level on the tuning grids. Each rests on a few grids.

## A standing tone, once more

The seeds that were kept for the release's figures held one more such tone, and it was natural at 0.0% for 11 windows. One reading lay 0.3 of an error from zero by chance,
and stayed the best for as long as the others agreed with it. Those seeds (43000) were then replaced by new ones. These figures replay the stored votes of the cases with tones or low dampings.

| Rule | `near_zero` answered | Other tones published as natural | Modes called forced | That tone, windows |
|---|---|---|---|---|
| As it was | 91.0% | 1 | 6 | 11 |
| A margin of 0.7 in place of 0.15 | 71.8% | 0 | | not run |
| A lone swing is rung only if it decays | 91.0% | 0 | 6 | still published, as a faint companion came late |
| And a companion counts only in the first five readings | 91.0% | 0 | 21 | not run |
| **And, in place of that, the mean of the sharp readings must be apart from zero too** | 89.0% | 0 | 6 | 3 |

A tone that stands like a mode, and a mode with no damping at all, are the same signal. Both raise an alarm, so only the stated cause can be wrong.

## The rules at release 0.7.0

### Tones beneath a ringdown

Every area fits a mode and a tone beneath it as one pole, with a wrong damping. So the coordinator remembers as a **tone** any swing that was not dying away at a disturbance, or that no disturbance explains, unless it is known to be a mode.
It forgets a tone once a ringdown has fallen well below it, or nothing has been seen there for 10 s. A tone that was read only roughly, or that the ringdown dwarfs, only widens the interval.

### Forced or natural

One window shows only that a swing hardly decays. Its track adds an **origin**.

| Origin | The evidence | Kind |
|---|---|---|
| rung | It followed a disturbance, and another mode rang too or its own phases stand. | `natural`, while it cannot be a tone |
| unstable | It doubled, at a steadier rate than a tone that is turned up. | `natural`, even once it levels off as a **limit cycle** |
| swelling | It grew by half, and lost half its rate. | None |
| driven | It is level, and nothing speaks for a mode. One that came with a disturbance must be read to 0.3 point. | `forced` |

A mode is nearly a standing wave, while a tone's phases travel away from its source. The more they travel, the further from zero a mode's damping must lie. A swing without a kind is withheld, and is alarmed by its size and range.

The kind is outside P4: liars can tip a marginal case. A limit cycle whose growth was not read may be called `forced`, and so may a mode within 0.05 point of zero. A standing tone that starts with a fault and fades passes for a mode, until its fading quickens.
