# Fast swings, and swings in voltage

**The problem.** Release 0.6.0 resampled every stream to 30 samples a second, searched up to 5 Hz, and never read a voltage's magnitude. A mock concentrator
with 100 mHz and 60 MW at 19 Hz gave `quiet` (US1), and so did a swing of 4% in voltage at 0.63 Hz (US2). This design ends both, and also OS2, ES45 and AD15.

## Choices

**Each source's own rows go to detection,** as `arrays.Readings`, beside the samples at 30 a second. The fit still reads only those, so an audit needs nothing new.

**The fast band learns nothing.** The slow bank needs a learnt level because the grid's modes are narrow peaks too. Above 5 Hz there are none, so the spectrum beside a
peak is its ambient level. That needs no state, and works from the first 4 s. A third view of the filter bank was not built: it would have needed a level for each rate.

- The noise is the 70th percentile of the spectrum of the signal's changes, in which a step is level. The median would take a spike in every half second for a row of tones.
- A span of 2 s would name a faint swing sooner, but four times ambient is then only about 7 times a bin's noise at 6 Hz, with few bins to measure that. This was calculated, and not tried.
- The size is the energy in a band, because a beat or a wander spreads it. With 3% to each side, 391 of 400 swings of five times ambient were named. The misses that were looked at were beats above 20 Hz. With 5.5%, all 400 were, on other seeds.
- The least swing is 4 mHz, where the slow band has 0.8. The standard for PMUs allows them 5 mHz of error from harmonics, whose images are steady tones.

**Its kind goes by time, and not by damping.** At 20 Hz, a ringing that halves in 2 s has a damping of 0.3%, so the rule of 3% would make every torsional ringdown a warning.
One exponential is also too strict, as converter swings beat. `lasting_kind` asks only that it has lasted for 3 s and is not halving within 14 s. A slow swing that is far larger
in voltage than a mode would be takes the same short way. Otherwise its warning would wait for 8 s of trend, and its alarm could not come within 10 s.

**Voltages are further rows of the slow detector,** each with its own level. They do not stir an area, since every tap change would.

| Change, in turn | Windows with a swing | With a warning | Of |
|---|---|---|---|
| Jumps are dropped from the voltage | 137 | 39 | 4 hours |
| And from Mvar, which had been overlooked | about 13 | about 3 | the same |
| The same, on new seeds | 149 | 99 | 24 hours |
| Jumps that alternate are kept only if they are evenly spaced, and a jump is sought over three rows | 32 | 15 | 24 other hours |

Those days have a run of taps, a capacitor or a fault every two minutes, which may overlap. The one remaining warning that was traced came from two runs of taps that made an even square wave.

**A wrong guess:** that the spike filter of the powers could stay as it was. It took the first second of a fast swing for spikes, and its medians gave slow swings at 1.5, 3 and 4 Hz. A spike must now stand out from its own neighbourhood too.

**Images.** Both frequencies are given. A faster stream in the same area settles it. An angle can show that the higher one is true, since it swings by A / f. It cannot show that the lower
one is, because a PMU that filters its frequency, or derives it from the reported angles, gives the same ratio for an image. So `image_hz` stays even then.

**The report keeps the layout of 0.6.0,** with the new figures behind it. A new format would have silenced every upgraded area for old coordinators. A fast swing has 5.5 Hz in the old place, which is the most that those
accept. The larger report first cut the reports that an area hands over from 180 to 150, which lost a swing in a test of a long outage. Kept reports now end with their last swing.

**`watched` is true of every area that it does not name.** The worst area's figures would let one liar or one slow stream empty it, and the median's would be untrue of half. A start's first window cannot hold two cycles of
0.05 Hz, and now says that it covers 0.15 Hz and up (AD15). It also looks back through itself in steps of 2 s, for a swing that is already over (OS2).

## Measured on a live cluster

With `up --scenario converter --areas 12` on two cores, the alarms came 6.3, 6.3, 6.1 and 8.1 s after the swings at 8, 19 and 23 Hz and in voltage alone began. A second run, on the source of 0.7.0 with `--seed 5201`, gave 6.2, 6.3, 6.3 and 8.3 s. Chromium showed each at its own frequency within 0.6 s more. `docs/detection.md` has the other figures.

## Fast tones in mains sockets

With the slow swings' limits, `bench mains` on the test set of the Signal Processing Cup gave 124 alarms in 10 hours, where 0.6.0 gave 7. Of those, 118 were fast, in 18 of 60 files, and up to 19 in one.
They were real tones at 5 to 12 Hz, of 14 to 78 mHz (median 27), which is 2.5 to 7.2 mrad (median 3.7). There were 82 emergencies, 30 alerts and 6 advisories: 101 `sustained`, 13 `unconfirmed` and 4 `growing`.

That had two causes. The limits were too low for such tones, and a tone that moved by 4% was a new swing (SW1). From one window to the next, the tones that wander move by up to 13%.

The table counts fast alarms. The records were made once, at the default pace and with a tolerance of 4%, and replayed through the alarms. The training set chose nothing, but it is from the same grids as the others, and probably the same sockets.

| Limits in mHz above 5 Hz | Tolerance | Test set, 10 h, tuned on | Practice set, 5 h | Training set, 19 h |
|---|---|---|---|---|
| As below 5 Hz | 4% | 118 | 26 | 241 |
| | 8% | 73 | | |
| | 12% | 56 | | |
| | **15%** | 47 | 17 | 92 |
| | 25% | 44 | | |
| | 15%, as a step at 5 Hz | 43 | 16 | 62 |
| | 15%, reached only at 6.4 Hz | 56 | 17 | 103 |
| 8 times as high | 4% | 35 | | |
| [18 times as high](one-account.md#four-sizes) | 4% | 0 | 0 | 0 |
| **18 times as high** | **15%** | 0 | 0 | 0 |

One team's own recordings for the Cup, 5.5 hours that chose nothing either, raise no fast alarm.

**The limits end the excess, and the tolerance ends the repeats of a swing that is large enough to alarm.** A made-up swing of 120 mHz that wanders between 8 and 10 Hz raised five alarms in two minutes, and now raises one.
A tolerance of 25% gains little more, and would join swings at 19 and 23 Hz. The price of 15% is that nearer swings share an alarm, and that liars can misplace a fast notice by that much.

**The step lost, although it did best.** The proof of P6 needs a centre within half a swing's tolerance to be the same swing as its whole group. With a step, that fails just above 5 Hz.
It holds while the tolerance grows by under about 0.85 Hz for each Hz, so the tolerance widens from 5 to 5.8 Hz.

**A limit in angle was not built.** The sockets reach 7.6 mrad, and 100 mHz at 19 Hz, which must alarm, is only 5.3 mrad. No angle parts them, but 90 mHz does.
An area does ask for 2.5 mrad before it warns of a swing in frequency alone, which had taken 191 alarms to the 124.

## Real PMUs

Three recordings have voltages: ISO New England's event, a utility's export of 7 minutes, and a capture of 30 s. None gives a swing above 5 Hz, or one in voltage alone.

| | Real PMUs | Least swing | Alarm from |
|---|---|---|---|
| Calm voltage from 0.2 to 5 Hz, at most | 0.03%, and 0.11% in the export | 0.12% | 0.25% |
| Voltage in the event of 16 mHz and 63 MW | 0.47% | | |
| Above 5 Hz, in 99% of windows | 0.3 mHz, 0.004%, 0.2 MW | 4 mHz, 0.12%, 2 MW | 90 mHz, 0.25% |

IEC 61000-4-15, as an open flickermeter's test gives its table, has flicker visible from 0.125% at 8.8 Hz and 0.32% at 19 Hz, from zero to peak. So the voltage limits are of the right size. No operator's published alarm limits were found.

## Faint swings that lose windows

Of 150 swings of five times ambient in frequency, under 5 Hz, 13 were `quiet` in some window. Only one of those was in the band and over the size that `watched` gave.

| A peak must be so many times ambient | Swings that lose a window | Windows lost | False swings in 21,492 calm windows |
|---|---|---|---|
| **4** | 13 | 53 | 1 |
| 3.5 | 5 | 20 | 6 |
| 3.2 after six cycles | 8 | 34 | 2 |
| Ever less with its cycles, down to 2.5 | 7 | 24 | 2 |

None reaches zero. The last was built in full, and undone: on a grid that grows 1.5 times noisier it gave 17 false swings for 8, and one that grows five times noisier was not quiet again in its test.

### Why they are lost

Nine such swings of `--seed 31000` were traced.

- The benchmark's ambient level is one sensor's. The detector's is the mean of the loudest of the three, which is higher. The nine were only 3.5 to 5.0 times that, against a limit of 4.
- Ambient motion adds to each reading or takes from it, so a swing near the limit flickered. Six were lost after they had been named.
- A slow filter learns the swing's own start, until it reads 3.2 times. The level then rises toward the swing.

| Design, on those 100 swings in frequency | Swings that lose a window | Windows lost | Ordinary windows of 42,336 with a swing, and a warning |
|---|---|---|---|
| As it was | 9 | 60 | 32, 3 |
| A reading teaches as twice ambient at most | 8 | 52 | not run |
| A reading teaches only after 16 further calm seconds | 8 | 50 | not run |
| A peak of 8 cycles needs only 3 times, if it is 6 times the spectrum beside it | 6 | 46 | not run |
| A named swing is kept while its peak is 2.8 times | 5 | 17 | 43, 6 |
| The last three together | 4 | 15 | not run |
| A limit of 3, with keeping and the late teaching | 1 | 1 | 290, 9 |

Keeping gains most, and cannot begin a false swing. But a long spectrum still holds a swing that is over, which doubled the windows with a false warning.
So the chosen design keeps a swing down to 2.5 times, and only while the bank, which reads three cycles, still has it. For 28 s after a disturbance it keeps none, so a ringdown's notices end as before.

| On new seeds (`--seed 52000`) | Swings in frequency that lose a window, of 100 | Ordinary windows with a swing | With a warning |
|---|---|---|---|
| A limit of 4, and no keeping | 10 | 31 | 1 |
| **A limit of 4, with keeping** | 6 | 36 | 2 |
| 3.5, searched from 2.8 | 3 | 172 | 3 |
| 3, searched from 2.6 | 1 | 546 | 11 |
| 2.5, searched from 2.2 | 1 | 3,809 | 749 |

**What stops it.** No limit reached zero, and each half step multiplies the false swings by three to seven. Those counts are for one area. With a limit of 3, and 40 areas that err independently, two records in five would have a false notice.
Most of the remaining losses are in a slow swing's third cycle, when there is nothing longer to average. The false swings that were looked at were nearly all in Mvar or voltage, and the losses are in frequency. A lower limit for frequency alone was not tried.

With keeping, the Cup's training set raises 6 alerts on grid H, as before, and none in the other 16.5 hours, at the default `--ambient-every 60`.

## Ordinary days against 0.6.0

On the same 24 new hours with switching, 0.6.0 has a swing in 942 windows and a warning in 356. Now it is 32 and 3. Those 3 are of about 2 Mvar, in runs of small taps.
The earlier 15 warnings were one run of unequal jumps, so a square wave's jumps must now agree within a quarter.

Voltages are now checked for a fallen noise floor only when the floor is due. The new bands then add 0.6 to 1.2 ms to a window, for 1.2 to 1.5, in six runs each on a busy host.
Since [the kernels](detection-cost.md), they add 0.27 ms at 30 frames a second, and 0.37 ms at 60.

## Open ends

- The limit of 90 mHz is a cliff at 5 Hz, which only mains sockets need. A limit of 9 mHz for each Hz, up to 90, would halve it and still lie above their 7.6 mrad. That was calculated, and not run.
- A fast swing that jumps by over 15%, or that pauses, still raises a new alarm. So can one that wanders near 5 Hz.
- Only about ten minutes of real voltages have been through the limits, and none with a converter's swing.
- Areas with different rates report one swing at two frequencies, and nothing joins those notices.
- The fast band reads one peak as one swing, so two tones within 5.5% are one. A harmonic of a fast swing is reported at its image.
- In an area that meters power, `up --play` sends only the terminals' voltages. The drill's judge knows nothing of `[[converters]]`.
- [SG3](bugs/sg3-faint-swing-is-quiet-at-times.md) and [SG4](bugs/sg4-small-taps-get-a-warning.md) are open. Try a lower limit for frequency alone first, and check it with `bench mains`.
- `bench accuracy` was not run again after swings came to be kept.
- On eight older outside ringdowns, 0.7.0 finds 9 of 15 modes with 2 of 37 readings wrong, and 0.6.0 finds 11 with 4 of 44. The WECC brake lost both its ranges, with or without keeping. That has not been traced.
