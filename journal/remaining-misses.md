# What the remaining misses and wrong answers share

## The problem

Release 0.4.0 answered 95% of the core's modes at 40 areas and 91.5% at 400. On `damped` and `faint` grids its ranges were
wider than 0.3.0's, yet held the truth less often. It also published a mode's old damping after that had fallen.

Two rigs gave the figures below, and all are tuning figures. The *replay* stored every area's votes on 350 simulated grids, 40 trap
recordings and the outside ringdowns, and ran the coordinator on them with a tenth of the areas calming or silent. Of a grid of 400 areas it kept 50.
The *quick score* fitted 8 areas in about 800 hard windows. Its *loss* is the mean distance of the votes' median from the truth, in points, and 2 at most.
A change of 0.015 in it is noise, because any small change sends some fits to another minimum.

## Why modes are missed

The same 69 `damped` grids were fitted with one kind of noise turned down.

| Noise | Medians within tolerance |
|---|---|
| As simulated | 69% |
| A tenth of the sensors' noise | 70% |
| A tenth of the load noise | 93% |
| A tenth of both | 94% |
| A hundredth of both | 98% |

So the model is right, and the misses are load noise that a mode's neighbours pass on to it. All areas share that noise, and more areas do not lower it.
Starting from the true poles gained nothing. That rules out seeding the fit with the last window's poles, which would also have let liars
move honest votes. Grids of 400 areas were no different in kind: one set of 44 answered 95%, and another 87%, as a few crowded grids hold most misses.

## The onset

Of all that the fit could be told, only the true onset helped. Never starting late took the loss on `damped` grids from 0.88 to 0.85, and never
starting early took the outside grids from 1.49 to 1.44. A sharp disturbance is seen at once. A far one is seen up to 1.4 s late, and smooth.

| Rise time of what is seen, in steps of 0.1 s | 0.9 | 1.6 | 2.5 | 3.2 | 4.7 |
|---|---|---|---|---|---|
| Steps late, median | −0.3 | 1.0 | 2.3 | 3.7 | 6.2 |

The onset is now dated back by its rise time, which gave 0.84. Fitting again from the time that the modes' phases give gained nothing more, for a third more CPU.
One fit in 60 also began late because a trip's fall, or a fast decay, passed for a jump of the angle. A jump must now overshoot the levels on both sides.

In the replay, with one coordinator for both fits, `damped` rose from 71.0 to 73.2% and the traps' controls from 91.6 to 94.6%. The core stayed at 92.4%.

## Ranges

Nearly every range that missed was of a mode with f + 1 to 2f votes. Only one or two of those counted as surely honest, so the error was that of the
sharpest vote, and the scatter was zero. Such a peak now takes its error from the majority of its votes. Ranges then held the truth 99.0 times in 100, up from 97.0.
For modes with a quorum, a search over fifteen features found no formula much better than the one in use.

| Share of the interval in the range of a `too_uncertain` mode | Ranges under 10 points | They hold: `damped`; outside | Outside modes found |
|---|---|---|---|
| 1 | 27% | not counted; 96% | 49 |
| 0.75 (**0.8** was taken) | 35% | 97%; 93% | 53 |
| 0.6, and 0.8 where witnesses are too few | 47% | 94%; 90% | 55 |

Leaving out every doubt that has too few witnesses and no swing behind it took windows with a groundless doubt from 3.4 to 2.5%.
But it hid 3 of the 59 outside modes that were found, two of them damped by about 2%. Such doubts are listed.

## A damping that falls

A mode fell from 10% to 0.5% a few seconds into its ringdown, and was published at 10% for 8 s more. Repeated votes were suspected, but most of the votes were fresh,
and most had failed their check. The coordinator overruled them because the reading had not moved. It cannot move: a fast decay is read from its first seconds,
and the rest passes for load noise. Only a mode under 3% is now spared. That took 26 stale readings to 7, and cost one answer of 1,700.
A failed mode's range now reaches zero, so 39 of 211 lie wholly above the truth, and not 124.

## A weak second disturbance

Every too-safe reading had a span of 8 to 10 s, and was 3.1 to 3.5 errors off. The widening after a disturbance now fades out until 12 s, which took 7 of them to 2.
The other wrong readings were of faint modes, and wrong in frequency. The votes' own error told those from right ones better than the whole
standard error did, as loud modes scatter widely and are right.

| Gate on the frequency, for two fits' votes together | Wrong on the traps | Misleading on the grids | Answered |
|---|---|---|---|
| The standard error is under 0.02 Hz | 56 | 12 | 6,501 |
| **1.96 of the shared error is under 0.02 Hz** | 27 | 11 | 6,503 |
| The same, with no widening before the gate on damping | 27 | 18 | 6,506 |

The last row gave the first right damping about 0.4 s sooner. Its extra modes were blends of two true ones, so it was not taken.

## Constants

| Outcome | Constants |
|---|---|
| Gone, with no change beyond noise | A third channel for the pencil; two of three factors for a jump; one of two lengths of forecast; one of three surprises; both shares that timed an onset; the first weights of the slow bins; one of two first floors; the twins' reach by decay; the rough phase; the limit on a mode's fade; the drift's own chi-squared; the factors on a settled step and on the noise's inertia |
| Kept, though the quick score did not miss them | The last pruning at 13: at 10, calm windows invented modes. The lower bar while modes are sought: without it, crowded grids lost answers. Merging twins: a mode split in two. The limit on a vote's error in hertz. |

## What failed

- **A tighter prior on a step,** 0.22 rad/s, answered 0.3 point more. But the prior is part of the stated error, and more outside readings were then wrong.
- **A third channel** took `damped` from 0.84 to 0.80, for 40% more CPU.
- **Keeping a mode's own prior on its decay** gained nothing on `damped`, and read the traps' poorly damped modes worse.
- **The noise before the onset,** as a test for a hidden disturbance. The span's was 3 times larger in the median, but so was it in a quarter of the outside ringdowns.
- **A lower threshold for a hidden disturbance** helped that trap as much as it hurt the other grids.
- **A larger pencil, a wider band and other shapes of the noise floor** changed nothing.

## On new seeds

`bench accuracy core --areas 40 --attack mixed` gave these, with the other changes of that day to the coordinator. Release 0.4.0 is in brackets.

| Further options | Answered | Ranges that hold | Under 10 points | Misleading |
|---|---|---|---|---|
| `--grids 55 --seed 71000` | 94.3% (93.9) | 98.2% (95.8) | 34% (39) | 18 of 4,477 (9) |
| `--grids 44 --seed 70000 --family damped faint` | 80.9% (79.4) | 97.8% (92.9) | 18% (24) | 0 (0) |
| `--grids 16 --seed 72000 --story bad_links` | 98.4% (98.0) | 98.7% (94.1) | | 0 (0) |

Eleven of the 18 were one tone that was taken for a mode, and that case has since been read rightly. The others are a blend of two broad modes
after overlapping disturbances, 0.03 to 0.04 Hz from the truth. Nothing here cures that kind. A fit takes 14.1 Gauss-Newton steps, where it took 16.0.
