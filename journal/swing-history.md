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

## Not done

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
