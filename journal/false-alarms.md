# False alarms on real grids, at any pace

## The problem

On 22 hours of mains from Wuhan, the alarm rules raised 1 alarm with an ambient record each minute, and 7 with one every 8 s,
which is a cluster's pace. Six of the seven came from the ambient series.

The rule asked for two records in a row. Areas refit every 18 s, so at a cluster's pace the two records were usually one reading.
And two readings share all but 18 s of their samples, so a second one proves little either. A faster pace only gave more chances
for a 95% interval to be wrong.

## What counts as a second piece of evidence

| Candidate | Outcome |
|---|---|
| More records, or a fixed wait for all | Every real fall would wait too. |
| The mode has become louder (the reason `changing`) | All 47 simulated falls that alarmed had it at their first alarm. One of the six false alarms did. |
| The reading stays low for 60 s | 11 alarms, with half the loudest amplitude as the bar for a main mode |
| The reading stays low for 180 s | 6 alarms with that bar, and 1 with three quarters. Areas renew an unchanged reading this often. |

So a changing mode alarms on its first record, and any other must last 180 s. The first alarm of each of 47 falls came at least
8 s sooner than before. The price is that a mode which was always poor alarms three minutes later.

Two simplifications of "main mode" were tried and given up.

- **One share of the loudest amplitude for all modes.** It looked free, because the fall benchmark always lowers the widest mode, which
  is then the loudest. When another mode was lowered, on 25 grids, it lost 4 of 23 alarms and delayed 3 by 48 to 112 s. So half the
  amplitude is still enough for a mode that was well damped. That now means most records of the last half hour. It used to mean any
  two readings 120 s apart, which three stray ones met.
- **Letting a lone uncertain peak be a main mode.** A peak of 0.2 mHz then alarmed, in a file whose real main modes were not yet listed.

The files last ten minutes, which flatters any rule that needs time. Joined end to end in ten runs of over two hours, they gave 13
alarms before and 4 after. Three of the 4 are readings of `changing`; one that we traced lasted 16 s. Waiting for a second reading would
delay every real fall by 18 s, so it was not done.

## Other grids showed other faults

The day-long recordings of Wuhan were not available. Two other sets were put aside until the rule above was fixed: 3.4 hours from another
recorder in Wuhan, and 5 hours from the grids of the IEEE Signal Processing Cup 2016. The ambient series raised no alarm on them, where it
had raised 3. But the window series raised 22, against 0.3.0's 24 in all. One socket had taught us one grid's habits.

| Alarms | Cause | Rule now |
|---|---|---|
| 11 | Tones of 2 to 4 mHz at 3.125 Hz, which is the sampling rate over 128, and so probably the recorder | Above 2.5 Hz a swing must be noticeable. |
| 5, with 3 emergencies | Ordinary wander of 6 to 15 mHz at 0.04 to 0.06 Hz | Below 0.075 Hz it must be large. That is a quarter under 0.1 Hz, the most that liars can pull a frequency. |
| 1 emergency | A tone of 0.7 mHz, certified as a mode at −0.3% | No window alarms on a faint swing, certified or not. |
| 5 | One grid that does swing by 100 mHz | None |

These three rules changed no alarm on the simulated runs, the 23 outside cases or the ISO New England event.

A third set, of 19 hours from nine grids, was then run once and not tuned on. Eight grids gave 1 alarm in 16.5 hours (0.3.0: 11; the
earlier rules: 6). The ninth gave 17 in 2.5 hours (0.3.0: 18), for wandering tones of 5 to 11 mHz near 2 Hz. They are probably local to that
socket, which a second area would show. We left them, as a real local oscillation of that size should alarm.

## Advisories beside an emergency

A ringdown beside a tone made single areas say "poorly damped" for four or five windows. One area's word needed four windows, and a
confirmed notice five. Now the area's word is never the quicker one. That delays a local tone's advisory by 2 s.

Harmonics were harder. Any rule by which others' evidence silences an area is one that liars can use. Letting the emergency's *alarm*
cover its harmonics was rejected: a `low_damping` alarm stays up for half an hour, and would have masked another mode all that time. The
rule that was kept looks at one window, silences only advisories, and needs the area itself to report the fundamental.

## Forty liars, eighty alarms

A liar's claim looks exactly like an honest area's. 0.3.0 kept ten minutes of lies under 40 log entries only because it never told an
area's second swing, which breaks P6. One shared alarm for the overflow would let liars strip an honest area's alarm of its
frequency and size. So each swing keeps its alarm, and the screens fold them.

Judging a record under 100 liars takes 16 to 19 ms, where it took 20. Finding a sighting's swing by bisection took a third or more off the
tracker's share. The rest is the search for each liar's last report. That is 1% of a core, so it was left without a cache.

## Rules that were taken out

Nineteen special cases were removed in turn, and the alarms and events of about 60 recorded runs compared. Ten changed a result or failed a
test, and one more failed a test of the gateway later. Six others bound the log, guard against one stray window or serve revisions, which those
runs do not try. Two went: the exceptions for a tone that fades and for one that builds up. Without them, a limit cycle asks less often to be
acknowledged again.

## A count that liars could restart

On new seeds, the searching adversary delayed an emergency by 20 s (seed 3025). Where a window lacks the honest notice, a faint listing of
the swing makes the tracker take the notice's return for a new disturbance, and windows were counted for each disturbance apart. They are now
counted by frequency.

## Grid H was a switching load

Its 17 alarms were no swings of the grid. The voltage in those files dips by 5 to 10% in pulses, several times a second, as beside a welder. Each pulse moves the
phase, so the frequency's noise jumps fourfold at once, with peaks at the pulses' rate. Detection compared those peaks with the usual noise, and they seemed to stand 4 to 15 times above it.

No alarm rule could tell this from the record, which has neither the voltage nor the present noise. So the remedy is in detection.

| Detection, on grid H | Alarms | Of which emergencies |
|---|---|---|
| 0.4.0 | 17 | 4 |
| With a trend judged against the noise of its own window | 7 | 0 |
| A trend's error is taken from its own scatter, in its first form | 17 | 0 |
| With that, a peak above 1 Hz must be 4 times the noise of its own window | 1 | 0 |
| The same, but not within 20 s of a disturbance, to save time | 5 | 0 |
| With that, only a warning needs it, so no swing is dropped and ringdowns cost no more | 1 | 0 |
| **The error from the scatter, in its final form, and no test against the window's noise** | 6 | 0 |

The test against the window's noise was left out, because a ringdown lifts that noise too, and could then hide a true local warning. That risk was not measured.

## The Cup's test set

These 10 hours had not been used. 0.4.0 raised 13 alarms on them, all emergencies. The first run of this release raised 5, also all emergencies. Three were in a file that does swing by 100 mHz. One
was a load's tone of 5 mHz, which was certified as a natural mode; the estimator no longer does that. The last was wander of 21 mHz at 0.03 Hz, which 0.4.0 met in two files. Below 0.075 Hz, an emergency now needs twice the large
size. A threshold that rises with the period would have removed that alarm altogether, but liars can move a frequency, and so would have moved the threshold.

## The counts at release 0.7.0

### Measured

`analyze --alarms` on the ISO New England event gives one alarm, `growing` at 1.14 Hz.
It is an advisory from Sub 2 at 68 s into the recording, confirmed at 70 s, and an emergency with Sub 2 as its source at 76 s, 11 s before the peak.

`bench mains FOLDER` counts the alarms on recordings of mains sockets, where nothing is known to call for any. Each socket is one area, so nothing outvotes a local tone.
The Cup's practice and test sets were run with this release, and the others with 0.6.0 and `--ambient-every 8`.

| Recordings | Hours | Tuned on | Alarms | Emergencies | Cause |
|---|---|---|---|---|---|
| Wuhan: `ghuawhu/ENF-WHU-Dataset`, `H1_ref` | 22 | yes | 0 | 0 | |
| Wuhan: `cjxyyzs/ENF-SAH-Dataset`, `ref_audio` | 3.4 | yes | 0 | 0 | |
| IEEE Signal Processing Cup 2016, practice set | 5.0 | yes | 4 | 4 | One file that swings by 100 mHz |
| Its training set, without grid H | 16.5 | no | 1 | 1 | An ambient mode at 1.6%, perhaps falsely |
| Its grid H | 2.5 | yes | 6 | 0 | A load beside the socket |
| Its test set | 10 | yes | 6 | 5 | Two files that swing by 40 to 100 mHz |
| One team's own recordings | 5.5 | no | 68 | 65 | 150 mHz at 0.2 Hz, probably on a generator set |

The Cup's recordings are the University of Maryland's, from `mrinmoysarkar/SignalProcessingCup_2016`. The goal of one false alarm a day is missed beside a load such as grid H's.
There, shelve the band or raise the noticeable size. A swing that wanders in frequency for hours raises many alarms.

`bench alarms --areas 40 --grids 3 --minutes 4 --seed 300` runs simulated grids, on which the rules for unconfirmed alarms were tuned. Each swing has one alarm.

| `--scenario` | What happens | First confirmed alarm |
|---|---|---|
| `default` | healthy ringdowns | none |
| `unstable` | damping falls to −1% between 40 and 80 s | 64 to 66 s |
| `limit-cycle` | a mode grows out of the noise from 20 s | 44 to 56 s |
| `forced` | forcing from 40 s | 58 to 62 s |
| `forgery` | a mode at 2%, and forgers | 24 to 28 s; `areas_excluded` at 70 to 78 s |

ambient.md gives the time to an alarm when a quiet grid's mode falls.
