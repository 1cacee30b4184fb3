# The analyst's pooled fit

## Problem

The certified estimate needs 20 s, and more areas than may lie that each measure the mode alone. An
analyst with a recording trusts the sensors, and wants one fit of all of them over any span.
On a real trip seen by 95 stations (0.22 Hz, 14 mHz at most, on a 28 mHz fall, with 2 mHz of noise) no
single station shows the mode.

## Options

All fit damped sinusoids on a polynomial trend to the leading principal components, filtered to 7.5
samples a second. A cell gives modes found within 1 point, and then reported modes over 2 points from
every eigenvalue. "Load noise" is 8 simulated events, each over two spans. "Synthetic" is 40 seeded sums
of 2 to 5 modes with a common fall, load noise and sensor noise. The last column is the real trip's
damping over three spans.

| Method | ANDES, no noise | Load noise | Synthetic | Real trip, % |
|---|---|---|---|---|
| Matrix pencil, told the order | 6 of 14; 5 of 18 | 7 of 26; 46 of 62 | 89 of 142; 59 of 168 | |
| PyDMD's BOPDMD, told the order | 10; 5 of 21 | 7; 45 of 71 | 103; 52 of 175 | |
| One fit: pencils, Schwarz's criterion, variable projection | 10; 1 of 19 | 10; 16 of 39 | 93; 7 of 113 | none, 6.5, 4.4 |
| The same, after whitening each component's noise | 10; 0 of 20 | 12; 15 of 40 | 91; 9 of 110 | 5.9, 6.3, none |
| Poles added greedily from a dictionary | 13; 0 of 23 | 10; 17 of 33 | 82; 19 of 112 | 3.8, 7.6, none |
| **Twelve fits, and modes that recur in seven** | 12; 0 of 21 | 11; 13 of 42 | 90; 9 of 116 | 8.3, 5.8, 6.3 |

## Choice

The twelve fits. Each single fit lost the real mode on some span, and which span changed with every
constant. Sensors' own tones at 1 and 2 Hz take up poles, and the criterion treats noise as white. The
twelve differ in components, trend and span, and their spread is an error that no white-noise formula
sees. They cost six times one fit, which is still no more than BOPDMD.

With 0.5 mHz of sensor noise on the ANDES cases it found 7 of 14 modes and reported no wrong one in 8. The pencil found 4, with
15 of 21 wrong, and BOPDMD 6, with 11 of 20 wrong. A fit takes 115 to 160 ms, against 2 to 7 and 120 to 240.

## Wrong guesses

- Greedy search was expected to win, and it does without noise. With load noise it explains one mode's
  wandering phase by two poles, and both get the wrong damping.
- The formal error and the spread together were still too small: twice that error held the truth 70 times
  in 100 on the synthetic set. Noise that rings the mode itself leaves no residual. Doubling it gives 90,
  and 74 on the simulated events, whose modes are crowded.
- A default span of 20 s holds only 4.5 cycles of the real mode. Over 20 spans that start at 18 to 20 s, those
  of 25 s or more gave 5.8 to 7.0%, and shorter ones 6.3 to 9.2% or nothing. So the default became 8 cycles
  where that is longer, which gives 0.226 Hz at 6.6%. That rule was chosen on this recording. It also shows a
  doubtful 0.295 Hz at 1.5 ± 3.4%, which is probably a mode that load noise keeps ringing.

## A blended predictor, which lost narrowly

`bench/blend.py` fits a predictor of order two to the blend of the signals that cancels all other modes. It needs no model
order, and takes a tenth of the time. On 24 new ringdowns from ANDES and TOPS with load noise (modes found within 1 point;
reported modes over 2 points from every eigenvalue):

| | As simulated | With 2 mHz of sensor noise |
|---|---|---|
| **Twelve fits** | 29 of 46; 18 of 75 | 26 of 46; 10 of 53 |
| Blend | 23 of 46; 9 of 58 | 20 of 46; 2 of 36 |

It reads the real trip as 0.215 to 0.221 Hz at 7.5 to 8.4% over four of five spans, and gives nothing on the fifth. The
twelve fits give 5.8 to 8.3% on all five. So the blend is wrong less often, and finds a fifth fewer modes. We kept the twelve
fits because the blend cannot do the rest of an analyst's work. It needs several signals for each mode, so one terminal's
file gives nothing. It also refuses a damping near zero, so it says nothing of a forced or growing swing.

## A wider interval

Two standard errors held the true damping of 15 of 20 modes, on eight ringdowns from ANDES and TOPS. Three hold 19, so the interval is now three. On 60 ringdowns of our own simulator,
whose modes lie further apart, two errors had held 90 to 95% of 171 modes. On 20 of its quiet recordings, the fit reported only two modes.

## The comparison at 0.6.0

Eight ringdowns with load noise, from ANDES and TOPS. The last two methods were told the number of modes. The interval's width was chosen on these cases, where it holds the true damping of 19 of the 20 modes.

| | `--pooled` | Blended predictor | Matrix pencil | PyDMD's BOPDMD |
|---|---|---|---|---|
| True modes found within 0.02 Hz and 1 point, of 13 | 5 | 4 | 4 | 3 |
| Reported modes that are over 0.03 Hz or 2 points from every true mode | 5 of 20 | 0 of 12 | 22 of 31 | 22 of 36 |

## In release 0.7.0: the areas' own fit

The twelve fits took load noise for white, and so for a faint mode's tail ([AD25](bugs/ad25-pooled-fit-gives-wrong-modes.md)). An area's fit already models that noise. So the pooled fit is now that fit, on 3 and on 6 channels, over three parts of the span.
Its own pencil and its Levenberg-Marquardt steps are gone. Each cell gives the figures within 1 point of a true mode, and then those over 2 points or 0.03 Hz off. These cases were not used in tuning.

| Cases | Twelve fits | The areas' fit, six times |
|---|---|---|
| 240 ringdowns of 10 or 14 mHz, damped by 5 to 12% | 65; 23 of 136 | 35; 0 of 40 |
| 40 ringdowns of 50 mHz | 102; 0 of 111 | 112; 0 of 123 |
| 12 from ANDES and TOPS | 7; 0 of 7 | 7; 0 of 8 |
| Intervals that hold the truth, with or without a figure | 760 of 820 | 854 of 884 |

- **One fit was not enough.** With 4 or 8 channels, 4 of about 170 tuning figures were wrong.
- **An area's standard error does not suit it.** That one grows with a mode's faintness in the first channel, and gave errors of 10 to 300 points for modes that the other channels showed well. The curvature's error is used, with the six fits' spread.
- **It costs something.** Faint ringdowns get a figure half as often. The real trip at 95 stations reads 2.7 to 10.9%, for 3.2 to 9.8%. The one at 98 reads −6 to 18%, for −1 to 12%, and only over a span of 40 s, which is now tried when 20 s show nothing.
