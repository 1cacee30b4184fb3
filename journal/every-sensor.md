# Watching every sensor

## The problem

In 0.3.0 detection read what the fit had kept: at most 64 sensors, all with the same gaps. So a 30 mHz swing gave `quiet`
if its sensor was flagged for 0.6 s every 15 s, came 0.65 s late, or was an area's 65th. Our simulator never showed it,
because its link faults strike a whole area at once. Hand-built streams did. Of 200 random mixes of rates, gaps, lateness,
fills and sizes (`bench/detection/streams.py`), 0.3.0 named the swing in every window in about a quarter.

## The design

Every signal is mended once (`mending.py`), and has its own mask of known samples. Detection reads all of them. The fit
chooses from the same mended signals, and only when there is something to fit.

**A late sensor is moved forward.** The filters read only the last three cycles, so they never see a late stream. We
could have waited, and revised each window, but then every first version would say `quiet` and no alarm would rise in
time. Instead each row is shifted to end with its newest well-known 4 s. The same rule steps over a gap that has just
ended. Our first rule charged for each sample of lag, and gave up on a stream that was 10 s late and had a 2 s gap: 4 of
80 mixes missed windows. Charging only for the known samples that are passed over left none of 120. We first shifted only
the fast view. An area that was 3 s late throughout then never learnt its slow floor, and missed swings under 0.14 Hz in 4
of 200 mixes.

Shifting cannot see a swing that came and went during a stall. For that each window with late samples gets one second look
(`nodes/area_late.py`), with no fit. It is sent only if it adds something, so it at most doubles an area's detection.

**The sensors still share one level.** A level for each sensor is simpler to explain. It needs each row's identity, and it
would take an hour to follow a sensor that turns noisy. The shared level is learnt on the loudest sensor, and a poor sensor
adds its own part to it, worked out afresh in each window. We did not build the other.

| A poor sensor | 0.3.0 | Now |
|---|---|---|
| Noisy | Dropped, unless a spectrum showed that it swung | Its bends give its noise. A 5 Hz tone is still 7 times the noise that its own bends imply. |
| Frozen at times, or coarse | Dropped | Its largest change is added to its level |

The second row was an afterthought. Once all sensors were watched, one that froze for 9 s in every 20 was a sustained
swing in 601 of 816 windows, and one with steps of 10 mHz had a swing in 46. No trap or benchmark showed it. Both are now 0.

**Gaps leak.** A line across a gap spreads a swing to other frequencies: 5 of 80 mixes had a second swing of nearly full size,
0.2 Hz away. In a span with gaps, a peak must now reach four times the missing share of the loudest. The lines also stray
from the mean, which the slow view read as 4 to 13 mHz in 8 of 120 mixes, so that error is added to its level. Filtering
the finished list by size did not work, as three cycles cannot tell two near frequencies apart and both read in full.

**Near swings at different sensors** make one peak in the bank. Every 10 s a spectrum of each stirred row looks for more.
Peaks of the rows' maximum missed 30 mHz at 0.15 Hz from 200 mHz, so each row is tested by itself.

**No floor is learnt from under 10 s.** Detection used to start with the fit's 10 s. Starting at 2 s, the calm before
the ISO New England event had 26 false swings when it was played live. `analyze` did not show it, as it starts with 20 s.

## Values that were never measured

The standard's "modified" bit marks both a fill and a station that is scaled for good. Dropping all marked samples would
blind the second kind, so they are dropped only where the station has unmarked ones in the span. Unmarked holds are told by
their repeats. Dropping every repeat of a phasor that seldom stands still took good samples from a real capture and from
integer formats, so a hold must last 0.1 s. Shorter unmarked holds remain.

Regular gaps gave false modes even when they were flagged. The fit's bridges err by up to 5% of the swing, in step with it,
and on a signal without noise that was fitted as modes of 0.03 mHz at 1 to 2%. Taking gaps of 0.3 s for holes stopped it,
but left 21 right readings of 40. So a mode casts no vote if its size, over the loudest's, is under half the share of
samples that were bridged.

## Jumps of the angle

A PMU reports a jump as a burst in frequency, and fast decaying modes fit its tail. On the four mains recordings that have
jumps (ENF-WHU 081, 083, 084 and 086, each read at 25 and 30 a second), 0.3.0 published 40 modes of over 10 mHz, up to 623.

| Tried | Result |
|---|---|
| Cut out what stands 4 times outside the range of the 2 s on each side | Real bursts last 2 s and come in groups, and 10-a-second ones are too smooth to be picked. Votes of over 100 mHz remained. It also erased steps at the window's edge, and with them a slow square wave. |
| Start the fit after a step that dwarfs the next 2 s, by twice | No large vote, but 3.4% of random ringdowns were cut short, where two modes cancel |
| The next 3 s, by three times | 0.08% cut short. 25 large modes remained, where an earlier or later burst passed for usual motion |
| The same, with ranges that leave out a stray step or an earlier burst, by four times | 0.08% cut short, and no mode over 6 mHz |

Eight modes of 4 to 6 mHz remain, all in 086. These recordings were tuned on.

## Fitting less in a calm

[detection.md](detection.md) kept the fit independent of detection, as that has state. But a calm live area spent an eighth of its CPU
on fits of load noise. On the trap `control_faint`:

| A calm area fits | Answered |
|---|---|
| Always | 47 of 68 with 0.3.0's fit, and 61 with the new one |
| Every 10 s, and while it has votes | 45 with 0.3.0's fit |
| The same, and for 10 s after anything moved | 60 with the new one |
| The same, but only a vote with an error under 1 point may end a calm | 54 |

We took the third. The fourth was meant to stop vague votes from load noise. Those that reached a record came from windows
with holes, so such windows are not fitted in a calm.

## Sensor states

A spike was a sample far from the median of its neighbours, in units of the sensor's mean step over 20 s. The fast swings
after a short circuit pass that test: 6.6% of all readings on the default scenario said `spiking`. A spike must now stand
out from its own second, and none do. Noise is the middle of a spectrum, since any measure in time calls a plant that
swings at 4 Hz noisy.

## Cost

This is an area of about 30 sensors and 5 terminals, from frames to swings and without the fit. Both releases ran at once on one core,
with the caches flushed before each window.

| ms a window | 0.3.0 | Now |
|---|---|---|
| Quiet | 2.1 | 1.8 |
| Quiet, with the fit | 2.3 | 1.85 |
| With a short circuit every 36 s | 3.3 | 3.2 |

The first version cost more than 0.3.0. Both views are now one array in single precision, the floor is measured less often once it is learnt, and the search skips
what is already told. Measuring the floor only every 30 s from the start left 3% more of the faint dangers unnamed.
What remains is flat: no function takes over a sixth, and most of it is the first call into numpy after a sleep. We had hoped for 0.6 times.
With 1,000 sensors a quiet window takes 18 ms, and 65 ms with 1,000 terminals as well.

We took out constants in turn, on 25,659 windows of the traps' areas, which had about 25 nuisances.

| Without | Result |
|---|---|
| Holding back blends; its test of decay; a peak's valleys | 241; 41; 121 nuisances |
| Four cycles of trend | 17 false warnings, from 5 |
| The cut at a jump of the phasor | No change there, but 69 nuisances from 25 on two whole grids |
| The floor's 8 bins | 9% more faint dangers unnamed |
| Its own tolerance for the same swing | No change, so it went |
| The least trend and frame in seconds, the least memory, the views' overlap | No change. They guard fast swings, slow levels and the handover, which these cases hardly reach, so they stay. |
