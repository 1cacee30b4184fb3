# Why large grids answered less, and what the misses are

## The problem

Grids of 400 areas answered 89.7% of the core's modes, and grids of 40 answered 94.4%. On `damped` grids of 400 areas, the share had fallen from 63% in release 0.6.0 to 52%.

All figures before [the last part](#on-new-seeds) are from tuning seeds.

## Five causes

1. **One grid made the fall on `damped`.** It held 14 of the 18 lost answers. Its mode grew at −0.6%, but read −0.2 ± 0.4% in one window, was called `forced` there, and then never got a kind.
   The releases had also run different simulators, since a change of damping has become physical. Today's rules answer 100 of 163 on the reports of 0.6.0, which answered 102.
2. **The figure for 400 areas was a replay,** in which only 40 voted, and with no rounds. On 100 such grids, 32 of 134 misses had votes too scattered for a box. With 130 voters on 60 hard grids, 1 of 63 had.
3. **The rule for rough modes gave no credit beyond ten witnesses.** With 40 voters or more, it cost 24 answers and prevented no wrong reading. Its limit now goes on rising, with the fourth root of the witnesses. That gave back 17 of those answers, and changed none on small rosters.
4. **Local modes tilted the line of first phases.** A large grid has hundreds of them, and an area fits a few poles to their blend. Those poles have no true phase, but they lie far out on the line, where they have most leverage.
   Poles over 1.1 Hz are now left out of it. On 55 hard grids of 400 areas, that took the answers from 406 to 420 of 503. On small rosters it is even: 2,695 for 2,697, with 62 wrong readings for 63.
5. **Chance.** A few grids hold most misses, so 100 grids give the share only to about 4 points either way. Release 0.6.0 answers 91.2% of one set of 110 grids, and 88.4% of another.

With equal numbers of voters, the areas' medians are as good at both sizes. On `damped`, 68% were certified and within a point at 400 areas, and 69% at 40.

## The area's fit

Fourteen areas were fitted in hard windows with 824 modes: `damped` and crowded grids of both sizes, close pairs from a second simulator, and outside cases. The *closeness* is the share of the areas that have a vote near the truth,
weighed by a bell of 0.015 Hz and 1.5 points. It is steadier than the *loss* of their median, in which 0.02 is noise. Each is the mean of those six sets. Of 64 variants, these stand for the rest.

| Design | Closeness | Loss |
|---|---|---|
| As before | 58.0 | 0.585 |
| **Fast poles out of the line** | 59.2 | 0.569 |
| The same, with a higher first floor of noise | 59.4 | 0.560 |
| And with a lower bar for a pole | 59.9 | 0.564 |
| Fast poles in the line, but loosely | 58.5 | 0.569 |
| No poles over 1.3 Hz | 53.8 | 0.608 |
| No bins over 1.6 Hz, which loses the modes there | 59.3 | 0.552 |
| A prior on the modes' sizes: shared; each its own | 57.5; 58.2 | 0.635; 0.620 |
| One power of load noise for all modes | 58.1 | 0.575 |
| Keeping a mode's own prior on its decay | 58.7 | 0.602 |
| Adding modes more readily | 57.1 | 0.596 |
| Three channels, for 40% more time | 58.5 | 0.574 |

The fourth row gained nothing more at 400 areas. On small rosters, the third and fourth raised the wrong readings from 62 to 73 and 82, so they were dropped.
A median weighed by the votes' errors lowered the loss by 0.03. Liars would take the highest weight, and the rounds already move a root that way inside its box.

## The coordinator's rules

Each clause was taken out alone, on 25,000 to 30,000 readings from about 1,100 recordings.

| Clause | Wrong readings that it prevented | Now |
|---|---|---|
| A level harmonic is forced | 0, also on 100 new square waves | Deleted |
| A tone's onset, and the limit of 20% on a mode that vouches for another | 0 | Deleted. Its recordings pass without it. |
| A limit of its own on the seconds of an unread tone | 0 | Deleted |
| The coordinator's memory of marks, and its rule after a gap | 0, but no recording had a gap | Moved to the areas: [CK7](bugs/ck7-a-gap-withholds-every-mode.md) |
| A swing that grows out of nothing was not rung | 0 | Kept: two lines that cost no answer |
| Levelling off; steady at the next fault; faint; died away; risen | 1 to 7 each | Kept: they cost 7 answers at most |
| Suspect swings; unread tones; beside a tone | 2 to 9 each | Kept |
| Rough; imprecise; a tone's bias; straying; quickening; slow and travelling | 22 to 106 each | Kept |

So the goal of a third fewer constants is missed: there are 51, for 57 in 0.6.0. Each further one that was tried cost answers or let wrong ones through.

| Looser rule | Answers gained | Wrong readings added |
|---|---|---|
| The votes' scatter counts less among many voters | 6 | 5 |
| A brisk decay after a fault needs no other evidence of its kind | 9 | 13 |
| No limit on the error | 52 | 31 |
| A vote's reach does not grow with its error | 4 on small rosters; 10 on larger ones | 21; 1 |
| Phases that travel far do not count against a rung mode | 20 | 11, and 534 fewer tones named |

**The doubt of a fall** is what holds the traps' controls under 94%. The sharpest witnesses' doubt, its geometric mean, its upper quartile, and the doubt over the error all lie on [the old curve](withholding-rules.md#the-doubt-of-a-fall).
A limit of 7 answers 87% of the controls, for 77%, but leaves 269 stale windows for 170.
One change was kept. In a clear fall, 7 of 12 areas fitted two close modes and had no doubt, while the other 5 were sure. A sure quarter now withholds the mode, which removed 6 stale windows for 2 healthy answers.

A rough mode's range is now two thirds of its interval, for 0.6. Ranges that miss the truth fell by 133 of about 2,050, and as many outside modes were found.

## Limit cycles

They were 80 of 191 misses over every family. Twenty of those were an error in the truth, which counted the other modes' response to a cycle as their own ringing.
The rest are the cycle itself, which the simulator makes from a tone of growing size. Its figure is right, but its kind is `forced`. Watching from its first second did not help: of 7 cycles, 1 became natural, and the others got no kind.
[A tone that is turned up](swing-history.md#limit-cycles) gives the same readings.

## A tone that starts with a fault

On 60 new recordings, a square wave began within a second of a fault, with its third harmonic on a mode. Of 1,177 readings, 51 were wrong, with the rule for harmonics and without it.
Every area fits such a tone and its mode as one pole, and no history can know of the tone. That is now part of [ES3](bugs/es3-tone-published-as-natural-mode.md).

## On new seeds

[The manual](../docs/accuracy.md#ringdowns) has the figures. Release 0.6.0 ran with today's `dynamics.py`, `truth.py` and `cases.py`. The run of 400 areas had every area in its rounds.

| Goal | Measured (0.6.0) | What stops it |
|---|---|---|
| 97% without `damped` | 97.7% at 40 areas; 96.5% at 400 | The sixth cause, below |
| 95% with it, and 92% of every family | 93.1%; 92.6%; 89.3% | `damped` answers 57 to 64%. A trusted fit that is told the poles answers 78 to 89% of it. See [the fits above](#the-areas-fit), and [earlier ones](known-tones-and-modes.md). |
| 0.1% misleading | 0.24%; 0.12%; 0.06% | 26 of the 28 are on `damped`, and most are blends after two faults. Right readings there have the same errors. |
| No later first estimate | 0.1 to 0.2 s later | Not traced |
| At no age more stale windows | 78, 15 and 8 (100, 16 and 6) | The last is within chance. |
| 1 outside reading in 100 wrong | 2 of 94 (2 of 104) | [Five formulas for the error](intervals-and-listing.md#the-error) were tried. |
| No more wrong readings on the traps | 13 of 2,073 (12 of 2,103), on 12 traps of 20 areas | Twelve follow a weak second blow (8), which is CO14. |
| The controls answer 94% | 80.5% (81.4%) at 20 areas; 84.8% (84.1%) at 100, on an earlier seed | The doubt of a fall |

## A sixth cause

The run of 400 areas answered only 79% of the modes of its `unstable` grids. With nobody lying, more areas pass the quorum in the first seconds, while a growing mode still reads level and no other mode rings clearly.
One such reading, such as −0.3 ± 0.6% for a true −1.3%, was published as `forced`. The track then stayed driven, which cost 14 answers on each of two grids. It is the first cause again.

| Design, on 19,000 readings | Answers gained | Falsely `forced` | Wrong | Windows that name a tone, of 3,971 |
|---|---|---|---|---|
| A driven track may become rung once it surely grows | 6 | the same | the same | the same |
| A rung swing is not forced by its first rough readings | 11, and none on 60 new grids | 7 fewer | the same | 138 fewer |
| **A swing that came with a disturbance must be read to 0.3 point** | 31 | 13 fewer | 1 more | 485 fewer |

A tone that is named later is withheld meanwhile, with its warning and its range. This came after the runs above, which were not repeated.

## Open ends

1. Repeat the run of 400 areas, on new seeds. In it, 1.9% of the answerable modes were not even listed, against 0.8% at 40 areas, and that was not traced.
2. A nearly undamped mode can still be called `forced`. Before the last fix, that was 13 of 528 answerable modes on 60 such grids, and 3 windows of the trap `damping_step`, where 0.6.0 has none.
3. After a tone stops, 72% of the modes are answered, and 85% by 0.6.0. One grid makes the difference: `bench accuracy --case stiff/tone_stops/40/9301054`. The changes in this file are not the cause.
4. Fast modes no longer have the line of phases. On `fast` grids their intervals hold 94.7 times in 100, and 96.9 in 0.6.0.
5. `certify` has about 2,870 lines, and 2,731 in 0.6.0. The files of the ringdown rules are 100 lines shorter than they were, and those for notices, sources and the ambient series grew.
6. One test each of CO14 and ES7 now passes, although both bugs are open. They need seeds that show them.
