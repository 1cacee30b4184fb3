# Each signal's own rate

**The problem.** The readers knew each column's rate, but lost it in resampling. Sizes were then corrected by the area's fastest source (ZT4), a power of one value a second
gave 4 MW for a swing of 40 (ZI3), and five values a second certified a tone of 4.5 Hz at 0.5 Hz (JE14).

**The choice.** A signal's `Readings` carry its rate, and `estimator/area/rates.py` gives each row of detection its own. The beat of its values can only lower that.

- Below half of the rate, a size is divided by what resampling, holding or straight lines left of it.
- Within 0.5 Hz of half the rate, the swing is fitted together with its image. Within 0.04 Hz the two cannot be parted, and the size is a lower bound.
- Above half of the rate, the row gives no size.
- With under 9 values a second, an area gives no vote under 1% of damping. The notice still names both frequencies.

| Option | Outcome |
|---|---|
| A sharper filter, so that no correction is needed | To pass 4.85 Hz at 10 values a second it must be over 10 s long, and a window's newest samples would be spoilt. It was not built. |
| Keep the size of the row in which the swing was found | A held power is often the loudest row. It read 15 MW, and a line-filled one 5, for 40. Now a guessed rate removes a size only if the swing's mirror image is larger. |
| Interpolate slow tags, and correct as if they had been resampled | 40 MW at 1.9 Hz, with 5 values a second, read 28.7. Tags with an even rate now go through the one resampler. |
| No votes at all under 9 values a second | Ringdowns of historians' exports would be lost. A fast mode that decays has an image that is damped several times as much, so only lasting ones are in doubt. |

A square wave looks just like a source that is held at twice its frequency. So a rate that is only guessed corrects nothing at whole multiples of half of it.

## A swing planted in any channel

`bench planted` makes tables of four stations, of which one is dead and one noisy, at 10 to 60 rows a second. One channel has fewer values, with blanks, held values or lines between them.
Of 120 tables, 90 have a swing in it. A result is right if every record from 16 s on has its size within 20%, or if the channel is named and counted as unwatched.

| Code | Seeds | Sized | Named | Wrong size | Alarms of a swing with none planted |
|---|---|---|---|---|---|
| Release 0.8.0 | 1000 to 1119 | 60 | 0 | 30 | 8, and 1 table refused |
| This design, at first | 1000 to 1119 | 68 | 21 | 1 | 0 |
| With the beat sought before resampling | 2000 to 2119 | 61 | 28 | 1 | 0 |
| With held values spared by the mending of spikes | 3000 to 3119 | 64 | 26 | 0 | 0 |

Each row's seeds were new to it. Some of 0.8.0's wrong ones had a warning, but no count in the record. The dead station is an area of its own, so it still raises `unseen`.

Earlier seeds showed four faults, which are now cases of the tests. A slow Mvar beside a full MW was silently unwatched, and one slow frequency had a whole long table refused.
A held signal's fast swing read a quarter low, and five values a second in 25 rows were lost in resampling.

That last row was partly luck. Further seeds, 200 at a time with 150 swings, showed five more faults, which are now cases of the tests too.

| Seeds | Sized | Named | Wrong size | What was wrong, and was then mended |
|---|---|---|---|---|
| 4000 to 4199 | 106 | 41 | 3 | A swing within 0.25 Hz of half its rate passed for a square wave. One at a third of it passed for rounded noise. A slow frequency's corners were mended as spikes. |
| 5000 to 5199 | 115 | 34 | 1 | A frequency's beat, and whether it was held, were judged after resampling had blurred them. |
| 6000 to 6199 | 116 | 33 | 1 | A held swing near half of its rate passed for a train of pulses in two windows. |
| 7000 to 7199 | 127 | 23 | 0 | |

Each read 21 to 34% low at worst, and no table without a swing raised an alarm of one. So expect up to about one such miss in a hundred or two.
For the last fault I first compared the corners with the median bend. That refused 2 more of 240 live sensors with pulses in `bench pace --seed 30000 --trials 60`. Asking for exact rests changed no cell there.

## One search for a beat

The fast band sought a beat of its own twice in each window, and ignored a rate that the map states. The slow band sought it again for powers and voltages.
Now `pace.own_rates` answers them all. It looks at the source's own rows once, keeps the answer with the `Readings`, and never exceeds the stated rate. At 30 frames a second it takes the answer that mending has already found, so a calm window has one search, where it had two.

| What still looks at the values | Why it stays |
|---|---|
| `mend`, on the resampled frequencies | Drafts, refits, the ambient series and audits get only samples, with no `Readings`. |
| `resampled_hz`, at other rates than 30 | It redraws a slow source's lines, or `mend` could not see them. |
| `proven_rates` | It is a bound, for a beat that rounding hides. Without it, [90 of 100 slow sources](pace.md#a-signal-vouches-only-for-what-it-shows) in two decimals claimed too wide a band. |
| A table's first 20 s | It names the slow channels before any window is read. |

The first two would go if every fit took its rates beside its samples. That was not tried.

**A wrong guess.** I first sought the beat of every power and voltage in each window with a swing. That made a third more arrays in a live area. A stream's signals are filled together, so now its frequencies speak for them, and only tables pay.
